# Review of token scopes, long tokens, `TIME` in scripts and the limits

A model that wrote none of them tested the commits 78fe0e20, f9c655fb, e46c410b, 5e7b3bc9 and 16c31533 on three sites of real processes.

## Finds

| Find | State |
| --- | --- |
| [A restricted observer gets `aborted` for a write that commits](../bugs/restricted-observer-gets-aborted.md), since 5e7b3bc9 | Fixed by 87a10ba5 |
| [A slot move drops a long token after a reboot with clocks ahead](../bugs/slot-move-after-wrong-boot-repeats-long-token.md) | Fixed |
| [A restored script time made replicas of two binaries differ](../bugs/burst-of-scripts-shares-time.md), since e46c410b | Fixed |
| `TestClusterVersionBoundsRowFormats` failed, since it lacked the token row's version 4 | Updated. `TestScopedTokenNeedsClusterVersion2` keeps its earlier bound under cluster version 1 |

## What held

| Run | Result |
| --- | --- |
| Three restricted users and an administrator collided on tokens in 9,248 writes, with retries and `RESOLVE` by the write's own key. Kills, a pause, a partition, a full restart, resizes from 2 to 3 to 2 partitions, and a restore | No write ran twice or after its `aborted`, retries got equal replies, and the digests agreed |
| The same with 6,428 writes during an upgrade from 05be01f4, a rollback of one site, the finalization and a full restart | The same. Each of 1,000 holds from that release was refunded once |
| 9,120 scripts with `TIME` from six nodes, on absent keys, long strings and collections of two partitions | Distinct for each key. Values, deadlines and watches were intact, also after a restore of a followed backup |
| 1,899 random operations on sorted sets with members of up to 70 KB, against a model. A range removal of 40 members of 1 MB, a backup and a resize | No difference or refusal |
| A stream entry of 1 MiB and a sorted set after such a removal, restored into a cluster of both binaries | The digests agreed |
| Tokens of 3 s beside two of a day | They lasted 4 s, 13 s after one outage of 5 s and 20 s after two, which is the recorded cost. A resize added nothing. The long ones survived a restore with clocks two days ahead |

With each commit's tests on its parent, tests of that commit fail. That did not include the node simulator's. The scripts of the aborted foreign write, the reboot, `accept-time`, the rate limiter and the appends pass.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestResolveAbortsWritesOfEveryUser` | Weaker. It now runs only under cluster version 1, and its case "writes of other keys" guarded against the first find |
| `TestTableEncodingIsStable` | As strict. It pins the earlier bytes, and the new ones too |
| `TestUnknownVersionIsRefused` | As strict. It still uses the first unknown version |

## Not tested

Unbound refunds while clocks disagree, `accept-time` after an import, the queue libraries, and token storage under full load.
By reading, four earlier records of 16 KiB beside a reply of nearly 8 MiB could exceed the size of a row that a backup holds.

## Second reading of 87a10ba5

Another model read the commit that lets a restricted user's `RESOLVE` abort for all again. It found no wrong answer.

- The history of the first find passes on real processes: both observers get `aborted`, and the write gets `-ABORTED`.
- Three sites ran 1,284 random histories of one token each, by three restricted users with overlapping patterns and one without. They mixed `ONCE`, transactions, scripts, retries by other users and `RESOLVE`.
  Many began with a restricted user's failed transaction or script. Of 3,147 calls of `RESOLVE`, 986 replied `aborted`. No write took effect in such a history, and none ran twice. The run had no faults.
- `TestResolveAbortsWritesOfEveryUser` has the text of 6a67d0c6, and runs under both cluster versions. The other changed tests are later than 6a67d0c6.
  Two of their cases now expect `-NOPERM`, as the release replies. Two deleted cases asserted the undone design, and `TestRestrictedUserCannotAbortWriteOfOtherKeys` is expected to fail in their place.
- One statement was dead and is removed: `addScope` cleared `AbortedPatterns`, which no scoped record is given now. `overridesAbort` stays for the records of earlier releases.
