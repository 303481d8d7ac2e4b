# The first upgraded node makes other nodes refuse pipelined MGETs

Script `rolling_upgrade_refuses_mget`. Found by a model that tested the operator's tools. Open.

**Symptom.** In 15 of 20 clusters of 05be01f4 that had run no transaction across slots, up to 11 pipelined `MGET`s got `-NOQUORUM` at nodes that did not restart. It happens once, and no answer is wrong.

**Cause.** It is [the released binary's refusal at the first transaction](reads-across-partitions-were-no-snapshot.md). The new router tells its peers to watch their reads.
They then run contended ones as transactions, and the first piece makes a partition refuse the unwatched parts in flight. The released router cannot repeat a read that a later command has overtaken.

**Why it stays.** The refusing code is in the released binary. Without the flag, its routers would keep returning `MGET`s that are no snapshot,
and the refusal would only move to the first contended `MGET` at an upgraded node, which must become a transaction.

**Workaround.** One `DEL` of two absent keys in different slots, sent before the clients started, left 0 of 8 clusters with an error. [Upgrades](../../docs/upgrades.md) has the step.

**Test.** `TestFirstUpgradedNodeRefusesNoReadElsewhere` is expected to fail.
