# The seats of one cart got different deadlines

**Found by** a model that tested the clients.

**Symptom.** Four of five sites returned from a reboot, two of them with clocks 60 s ahead. A cart held a seat in each of two partitions, and the clocks were repaired 6 s later.
The two deadlines then differed by 7 s, during which every `MGET` showed one seat held and one free. The difference was the rest of the clock fault. No hold ended early.

**Cause.** The interval was open, so both deadlines were provisional, and both started on the clock of the first participant's node. The other partition's nodes do not probe that node.
Its sweep therefore counted the whole duration from the settlement. A key that was renamed or moved to another partition had the same delay.

**Fix.** A sweep that cannot date a start asks the other nodes of its site for the monotonic clocks that they have probed. It does so before it confirms its own upper end, so an age is never too high, even after a freeze.
The call needs cluster version 2. No execution or row changes.

| Option, by reasoning | Gap |
| --- | --- |
| Each piece stores a start on its own node | The participants must compute the same reply, and `GT` compares starts. It does not cover a rename or a slot move |
| Refuse such a transaction under an open interval | It stops all carts of a bare majority with one wrong clock |

**Cost.** One call to each node of the site and one more round of probes, for each sweep that finds such a start. A paused node delays that sweep by 500 ms.

**Limits.** Each partition still settles by its own interval, so the deadlines can differ by about a round trip.

**Test.** `nodesim.TestProvisionalDeadlinesOfACartAreSettledTogether`.

## A node of the coordinating site is down

**Found by** a model that reviewed that fix. It paused one node of the coordinating site on real processes, and four carts then had one seat for 7.4 s.

**Cause.** Only that node of the site had probed the start's process. A restart of it since the origin's had the same effect.

**Fix.** If no node of the site knows the process, the replica asks all nodes of the other sites. The sweep leaves that start unsettled until one reports the process, or all calls have ended.
Each report advances by the monotonic clock from its arrival, so an age is never too high. The calls run in the background, because a silent node would otherwise hold the sweep beyond its watchdog's 2 s.

**Cost.** One call to each of those nodes, at most once in 10 s for each partition. If no node knows the process, as after a restart of all, the settlement and so the deadline are later by those calls, up to 2.9 s while a node is silent.

**Tests.** `nodesim.TestProvisionalDeadlinesOfACartAreSettledTogetherWhileANodeIsDown` and `TestProvisionalDeadlinesWithUnknownStartAreSettledWhileANodeIsSilent`.
