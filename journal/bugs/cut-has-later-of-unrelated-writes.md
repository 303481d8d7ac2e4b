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

## A freeze during the cut

A reviewer froze the three nodes of partition 1 for 2.5 s, 400 ms into a cut. Partition 0 released a write's reply after 1 s, and the client's next write, in partition 1, was below the cut. A pause with running clocks gives a prefix.

**Fix.** Each node's answer to the release says whether one of its replicas had already released replies at their timeout. If any had, the cut is chosen once more. If that fails, the first is kept.
The coordinating node does not measure the delay itself, since it may be among the frozen nodes.

**Cost.** A cut of several partitions waits for those answers: one call, or the dial timeout while a node is silent. In the simulator no cut was repeated at round trips up to about 250 ms.
At about 600 ms most were, since the release itself takes over a second. A cut then took 8.6 s instead of 5.2 s, and replies waited twice.

## A restore to a time

A following backup now [dates all partitions by one clock](follower-covers-no-time-under-wrong-clocks.md), to within the call that compares them.

## What remains

| Case | Why |
| --- | --- |
| Replies are released at their timeout in both attempts, and a freeze delays the second | Replies would otherwise wait without a bound, or no backup would end: on the long links above, most attempts have such a timeout without any fault |
| Cluster version 1 | A node of 05be01f4 neither withholds replies nor reports its clock, so any replica may be one whose clients learn of a write above the cut |
| `restore --until`, within the error of the comparison | That error exceeds a write only if a partition's clock is read at another site. See below |

No restore to a time can order unrelated writes more exactly than messages can compare the clocks, unless writes wait for other partitions. Let all clocks of partition 1 be ahead by d, and let its messages to all other machines take d longer than theirs to it.
One client writes A in partition 1, and another then writes B in partition 0, less than d later. In a second run, everything in partition 1 happens d later, its clocks are right, and the extra delay is in the other direction. B then precedes A.
Every node has the same messages at the same clock readings, so both runs give the same files. A restore that has only one of the writes is wrong in one run.
Under steady load each write has such a neighbor, so no time could be restored. The documents therefore define a write's time by the clocks of the nodes.

**Tests.** Those of `nodesim/backup_order_test.go` and `backup_freeze_test.go`, and `TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer`.
`TestBackupCutHasAPrefixOfUnrelatedWritesDuringTwoFreezes`, `TestBackupCutHasAPrefixOfUnrelatedWritesUnderClusterVersion1` and `TestRestoreToATimeHasAPrefixOfUnrelatedWritesUnderClusterVersion1` are expected to fail.

**Later.** From cluster version 3 on, [barriers](../design/restore-barriers.md) close the open cases, and their tests pass.
