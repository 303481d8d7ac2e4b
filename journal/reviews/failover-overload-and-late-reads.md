# Review of the fixes for failovers, processor overload and late reads

A model that had not written them read 1895d4e0, 83a6180e, 06c37fa9, e8db037b, f8e7d36a, 891f553a, 7f8b2557, 7bef6b06, 03e60aa0 and 7201110c, and tested them for about 25 minutes on five cores of an overloaded machine.
It found no lost write, wrong answer, crash or regression. It found one older bug: [three failures in a row refuse transactions](../bugs/staggered-failures-refuse-transactions.md).

## Real processes

| Test | Result |
| --- | --- |
| Two recorded histories of seven sites, with 22 rounds of staggered pauses, kills and partitions, cuts and slot moves; the second with local reads and 7201110c | No violation of safety. The first had 26 `-NOQUORUM` and 15 `-UNKNOWN` at healthy sites, in four rounds with two or three failures. Only the first of those rounds is explained, by the bug above |
| Under `leader`, 15 rounds on one counter: the leader and another site fail up to 1 s apart, or a link to the leader is cut in one or both directions, also while two sites pause. Four had three nodes of 05be01f4 | Linearizable, no error at a healthy site, and no reply after over 1.6 s |
| A cut to the leader while three sites are paused, so that no epoch is possible | Only `-NOQUORUM`, within 2.91 s |
| A starved replica stands by, and is then needed for the majority, three times | No error at the three other survivors |
| Four pauses or kills of 6 s under 6,000 writes/s | No returning replica became a learner. Each was ready within 1.7 s, against 1.2 s before these fixes, in one run each |
| 392 random pipelines of overlapping reads against Redis, under 19 faults and resizes | No difference |
| The original script of the processor overload | Passed 3 of 5 runs. The others had 75 and 27,820 `-UNKNOWN`, so that known issue remains. One run before the fixes had 1,128 |

## Simulators

2,000 seeds of the protocol, 200 with transactions, 1,200 with deadlines, 8 of `RandomFaults`, 6 of `MixedLoad` and 8 of each new node scenario passed.
Eight faults at the leader, at 2 or 2.5 times the round trips, gave no error at a healthy site. Before 1895d4e0 both pairs of pauses among them did.

## Tests and formats

The seven new tests of `replica` and `router` that compile at b9afe6a4 fail there. `TestQueuedRefusalIsNotReplacedByUnknownAtTheDeadline`, the two node scenarios and the tests of 7201110c were not run without their fixes.
No existing test is weaker. `runWithoutReplyLimit` only copies the log to a second writer, and `runPieceBacklog` passes its earlier commands to a new helper.
No message, file or execution changes, so nothing needs cluster version 2.

## Not tested

A delegate that `auto` chose for a single site, disks that were rolled back, clock faults on real processes, and a write that waits behind a processor backlog and then starts just before its deadline.
