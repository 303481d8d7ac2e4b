# Review of the fix for times across partitions, and of two repairs

A model that had not written 55ceca42, f1840df8 and 8381937f tested them on real processes for about 15 minutes, on a busy machine. It found no regression with right clocks.

## What did not hold

| Case | Result |
| --- | --- |
| An open interval contains the wrong time of another partition | [Reproduced](../bugs/time-of-one-partition-ends-keys-of-another.md#an-open-interval-that-contains-the-wrong-time). `RENAME` is fixed. Transactions, `KEYS` and slot moves have expected failures |
| The first transaction across partitions in an open interval | Its new wait can outlast the request. It got `-NOQUORUM` in 2 of 7 runs with two wrong clocks of five and one site down |

## What held

Twelve clients at all nodes of three sites and two partitions ran `MSET`, `MSETEX`, `RENAME`, `KEYS`, and `PTTL` and `TIME` in transactions and scripts.
They checked for partial carts, for early, late or reverted expiry, and for times that are wrong by over 2 s.

| Commit | Test |
| --- | --- |
| 55ceca42, right clocks | No violation and no refusal for the time after a start, a kill, a restart with a site down, pauses, a reboot, an isolation, round trips of 540 ms, a restart of all nodes or a resize. `verify` passed. The resize took 46 s, and 43 s without the commit |
| | A site that reached only one of four others, in either or both directions, still ran `MSET` and `DEL` across partitions |
| Beside 05be01f4 | No request was refused during the upgrade, its finalization and a restart of all nodes. `verify` passed in the mixed cluster. `KEYS` twice showed a part of an expiring cart there, as it did 16 times on 05be01f4 alone |
| One partition two hours ahead | The three original scripts pass. `RENAME` had no effect in either direction: alone, with a token, in a transaction or under `pcall`. The replicas agreed after a replay. A resize waited for `accept-time`, and then kept all holds |
| f1840df8 | The original script passes. Without an earlier node, valkey-glide ran 100 pipelines with a bare `ONCE` in order, and none was refused |
| 8381937f | The original script passes. Of 24,000 members, jobs in ActiveJob's format were kept, and three kinds of chat message were removed. `verify` passed after a replay |

The changes of execution depend on cluster version 2. `KEYS` and the check before a slot move change no row, message or file.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestShardAddressRefusesOwnCommandsInEveryTopology` | Stricter. It only adds a case |
| The jobs in `test/cost/probe` | As strict. Without the new fields they would no longer reach the simulated reinsertion |
| Three mutations of rules S5, S10 and T4 | As strict. They quote the changed lines, and name the same tests |

## Leads

- A transaction whose pieces are proposed over 2 s apart counts as conflicting with right clocks, and then ignores tombstones. No run showed that.
- With three partitions, a wrong latest tombstone makes `KEYS` ignore the right ones of the other two.
- No resize was run after the upgrade from 05be01f4, since `local` starts new nodes with its own binary.
