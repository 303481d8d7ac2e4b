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
The next sends that replica its request and its release through that peer, with twice the lead. A site that is down has no peer, and costs nothing.

| Attempt | Why it was undone |
| --- | --- |
| Find the relays while the positions are chosen, and then delay those | The positions were older when the pins were requested. A clock step passed them, and the cut failed |
| Find the relays first | Every backup took a call longer, and a dial timeout longer while a site is down |
| Repeat until no new relay is needed | By reasoning: under packet loss some call to one of 35 nodes is late in most attempts, so no backup would end |

**Cost.** One more call to each node for each cut. With a cut link, a backup takes one more attempt, and replies wait in both.

## What remains

| Case | Why |
| --- | --- |
| A partition's clock reaches the cut over 1 s after another's | The first attempt raises no position by over 400 ms, so that takes a repeated cut, or a site whose clock is behind its partition's. Slow execution alone does no harm, since a write gets its timestamp when it is issued. Replies would otherwise wait without a bound |
| A link fails during the attempt with relays | See the third attempt above |
| Cluster version 1 | A node of 05be01f4 does not release the replies |
| `restore --until` | Two unrelated writes exchange no message, so only the nodes' clocks can order them afterwards. Each write would have to wait for the clocks' uncertainty, or for every other partition |

**Tests.** `nodesim.TestBackupCutHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer` and `TestBackupCutHasAPrefixOfWritesAtAnUnreachableSite`.
The remaining cases have these expected failures, in the table's order. The first covers the repeated cut, and not a site whose clock is behind.

- `TestRepeatedBackupCutHasAPrefixOfUnrelatedWrites`
- `TestBackupCutHasAPrefixOfWritesIfALinkFailsBetweenAttempts`
- `TestBackupCutHasAPrefixOfUnrelatedWritesUnderClusterVersion1`
- `TestRestoreToATimeHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer`
