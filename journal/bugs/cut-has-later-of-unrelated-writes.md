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

**What remains.** The hold ends after 1 s, and a replica that the request does not reach holds nothing. Refusing such a cut would stop backups while a link is cut or a partition lags.
The order is then as before: wrong only if the clocks also differ by more than a write takes. The same holds before `upgrade finalize`, and for a restore to a time, which dates writes by the nodes' clocks.

**Test.** `nodesim.TestBackupCutHasAPrefixOfUnrelatedWritesAlthoughClocksDiffer`. `TestBackupCutHasAPrefixOfWritesAtAnUnreachableSite` shows what remains with one cut link, and is expected to fail. Relaying the request through the other replicas would cover that case, and was not built.
