# `KEYS` listed half of a cart whose keys have one deadline

**Found** by a model that tested the core. 05be01f4 has it less often.

**Symptom.** `MSETEX` gave eight keys in four partitions one deadline. Around that time, about a quarter of the replies to `KEYS` had only some of them.

**Cause.** `KEYS` judges deadlines by a lower end from [before its barrier](keys-omits-renewed-key.md), and reads a later snapshot. A key that was removed in between was missing, while the others still counted as live.
It ignored tombstones, so rule T11 did not apply.

**Fix.** Each part reports the latest tombstone and the earliest deadline of its matching keys, as for `MGET`. If that tombstone expires a listed key, the same snapshots are read again with the time raised past it.
A `KEYS` of one partition does the same. `DBSIZE` still counts an expired key until its removal, and `SCAN` spans several calls.

**Cost.** A `KEYS` scans twice while its keys are expiring. Under cluster version 1, each partition still answers by itself.

**Tests.** `nodesim.TestKeysListsAllOrNoneOfTheKeysWithOneDeadline` and `command.TestKeysOmitsKeysThatTheTombstoneOfAMatchingKeyExpires`.
