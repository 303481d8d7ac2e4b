# A cut had only the later of two unrelated writes

Row L13, without a script. **Found by** a model that read the documented limits.

**Symptom.** One client alternately incremented a key of each of two partitions, whose protocol clocks differed by more than a write takes. A cut then had counts that no instant had.

**Cause.** The partitions reach a common timestamp at different times. A write above the cut in the first was acknowledged while the second still issued timestamps below it.

**Fix,** rule X24. A replica that is asked for a pin withholds its replies once it has executed a write above that timestamp. The coordinating node releases them when it has a snapshot of every partition.
No client can thus learn of an excluded write while another partition could still include its next one.
To keep that wait short, a first attempt raises no position by more than 400 ms. Partitions that share transactions are closer than that.

| Option | Why not |
| --- | --- |
| Only check the snapshots, as for transactions | Under load no order of the partitions' passings shows that none was first |
| Only give each partition its own timestamp | It narrows the window, but transactions need a common one |
| Stop the frontier instead of the replies | A stalled frontier causes a seal |
| Hold all replies before the positions are chosen | That takes over a second |

**Cost.** Outside a cut, one comparison for each execution and one for each reply. Once for each backup or export, replies wait for the slowest partition, a checkpoint and the one-way delay from the coordinating node.

## A replica that the request does not reach

A site whose link to the coordinating node is cut still serves, through a relay, and withheld nothing.
Beside each request for pins, the node now asks every replica for its connected peers. If one does not answer, but is connected to one that does, the cut is discarded.
The next sends every replica its request and its release directly and through each of its peers, with twice the lead. With one relay for each unreachable replica, a link that failed between the attempts was missed. A site that is down has no peer, and costs nothing.

| Attempt | Why it was undone |
| --- | --- |
| Find the relays while the positions are chosen, and then delay those | The positions were older when the pins were requested. A clock step passed them, and the cut failed |
| Find the relays first | Every backup took a call longer, and a dial timeout longer while a site is down |
| Repeat until no new relay is needed | By reasoning: under packet loss some call to one of 35 nodes is late in most attempts, so no backup would end |

**Cost.** One more call to each node for each cut. With a cut link, a backup takes one more attempt, and replies wait in both. That attempt makes up to 84 more calls for each partition of seven sites.

## A repeated cut

After a split transaction, the next attempt gave a common timestamp to all partitions whose clocks were within 2 s. One that had no part in that transaction then reached it after the replies' timeout.
Now only the partitions between which a transaction was split are aligned beyond 400 ms, and by at most 1 s. That transaction has stepped their clocks together.
With `max_clock_error` it does so [only beyond 1 s](local-reads-refuse-transactions-after-late-clocks.md).

## What remains

| Case | Why |
| --- | --- |
| A site's clock reaches the cut over 1 s after another partition's | That takes a freeze: of a partition's nodes, which the simulator shows, or by reasoning of one node, with a seal that commits its late write. Replies would otherwise wait without a bound |
| Cluster version 1 | A node of 05be01f4 does not release the replies |
| `restore --until` | See below |

No restore to a time can order unrelated writes without the clocks, unless writes wait for other partitions. Let all clocks of partition 1 be ahead by d, and let its messages to partition 0 take d longer than the others.
One client writes A in partition 1, and another then writes B in partition 0, less than d later. In a second run, everything in partition 1 happens d later, its clocks are right, and the extra delay is in the other direction. B then precedes A.
Every node has the same messages at the same clock readings, so both runs give the same files. A restore that has only one of the writes is wrong in one run.
Under steady load each write has such a neighbor, so no time could be restored. The documents therefore define a write's time by the clocks of the nodes.

A reviewer froze the three nodes of partition 1 for 2.5 s, 400 ms into a cut. Partition 0 released a write's reply after 1 s, and the client's next write, in partition 1, was below the cut. A pause with running clocks gives a prefix.
Repeating each cut with a late snapshot would exclude that, but no backup would then end while a partition executes over 1 s late. It was not built.

**Tests.** Those of `nodesim/backup_order_test.go` and `backup_freeze_test.go`.
`TestBackupCutHasAPrefixOfUnrelatedWritesDuringAFreeze`, `TestBackupCutHasAPrefixOfUnrelatedWritesUnderClusterVersion1` and `TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer` are expected to fail.
