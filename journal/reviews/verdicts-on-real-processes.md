# Verdicts on real processes

A model that had not written the [verdicts](../design/verdicts.md) read the code of rules V1 to V9, and tested carts on real processes. Unless stated otherwise, the cluster had three sites 20 to 40 ms apart,
two nodes a site and four partitions. Up to four clusters shared four cores. The commits were 0d440190 to a59bbe2f, and each trial ran once.

No trial gave a wrong reply, a partial cart, a repeated token, unequal digests or a stopped replica. The review recommends that verdicts stay on by default.

## Finds

| Find | Repeated by | State |
| --- | --- | --- |
| **With lower ends over 500 ms apart, a pipeline ran one cart a round trip.** A cart that needed rows voided its successors (rule 8), which then tried verdicts again. It takes wrong clocks at a majority of one partition | Offset the clocks of node 1 of each site by 700 ms, and pipeline 100 carts. They took 2.5 s, and 36 got `-OVERLOADED`. Without the offset they took 0.03 s, and at 06045ccd 0.07 s | Fixed by 32e02f70: 0.09 s, and no refusal |
| The limit of 16 MiB on stored values applies to each partition of a separable transaction | `PEXPIRE` of 15 values of 1 MiB in one partition, and 3 in another. A cluster with one partition refuses it | Documented |
| A wrong verdict was reported as `unsupported format version`, with the advice to run another release | A binary with a mutated forecast | Fixed. `TestWrongVerdictIsNotReportedAsAFormatVersion` |

## Trials without a find

| Trial | Faults | Result |
| --- | --- | --- |
| Random pipelines of 20 to 150 requests, replayed on a cluster with one partition up to the first `-UNKNOWN`. They had the separable commands, repeated tokens, `RESOLVE`, overflows, wrong types, long values and commands that exchange rows. One run added scripts with keys outside `KEYS` | None; kills, pauses, isolation and partners without a majority; the rolling upgrade from 06045ccd with `finalize` | 221,776 equal replies |
| The same commands from 40 connections on shared keys, with deadlines from 1 ms and refunds. One run added `WATCH` and those scripts. It checks only for stopped replicas and unequal digests | Kills, wipes, clock offsets up to 300 ms, changes of scheme, resizes | About 300,000 replies. A binary whose forecast omitted the outcomes of undecided carts stopped within 8 s |
| Carts with tokens on six counters, with `GET` and `MGET`. The replies give each counter's order, which must form no cycle with real time. Each counter must equal its committed tokens | Overload that refused over half, resizes, clock offsets of a partition, five schemes with local reads, and wipes or kills during a suspension | 213,922 operations were strictly serializable |
| Three backups and a following one under those carts, restored into two partitions, the latter to three times and to its end | Pauses and a kill | In all seven, the counters equaled the committed tokens |
| Boundaries, on 12 partitions against one: 254 to 1,024 keys, 64 KiB, 21,000 error replies, 15 to 17 refunds, deadlines near 2^50 ms, commands without keys | None | Equal, except for the limit above |
| Keyspace notifications of 1,500 random requests, on the same clusters | None | The 1,795 events were equal, in each key's order |
| Pipelines of 50 carts on ring7 | An idle partition, one or two clocks wrong by 1 to 2 s, three killed nodes | No void piece |
| A search for a linearization of groups of five keys in three slots, with expiry, refunds, tokens and `WATCH`, on ring7 | Clock steps, crash loops, a rolling restart, loss of power | All 3,104 groups, with 103,534 operations |
| Recorded histories of all command families, on ring7 | Kills, pauses, stalls, isolation, slot moves, changes of scheme | Every safety check held. See below for availability |

The model of the search predated bound refunds and recorded failures of tokens, and its groups had one slot. Unchanged, it reported 33 violations.
After a first update it reported two, and left one group undecided. In both, `PERSIST` had replied 1 for a refund whose counter was deleted, which the model had dropped. The figures above are of a new run with that corrected.

## Not settled

- Four of five recorded histories had 15 to 152 `-NOQUORUM` replies at sites without a fault. In one, three nodes failed `/readyz` 30 s after a restart, while their replicas redirected clients.
  Each of the four shared its saturated cores with other clusters. 06045ccd had 7 such replies under the same conditions, and the fifth history, with the least other load, had none. Repeat them on idle cores.
- One of four crash loops of two sites gave about 60 `-NOQUORUM` and over 100 `-OVERLOADED` replies at the other sites, which redirected their clients after the first kill. The other three, and two of 06045ccd, had at most two refusals.
- The authors' simulator found a livelock (688cd73a) and a violated invariant (3c4b04d1) meanwhile. These trials showed neither. Scripts with keys outside `KEYS`, which the second needs, were added only after its fix.
- Not tried: users with key patterns, whose rules were only read; a salvage; `import --follow` under carts; and a snapshot at a running replica with an applied piece (rule V7).
- No strict-serializability trial was shown to detect a mutation of rule V9.
