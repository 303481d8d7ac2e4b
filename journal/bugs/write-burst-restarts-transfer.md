# A burst of writes restarts a snapshot transfer

**Found** by a model that [compared the manual with the code](bounds-that-the-code-exceeds.md).

**Symptom.** A transfer failed whenever it fell 64 MiB behind the writes. Recurring bursts could prevent a repair on a link that was faster on average.

**Cause.** The unsent batches were only in memory.

**Fix.** Each 16 MiB of them go to a checksummed file, which the transfer sends and deletes in order. The stream's format is unchanged.
The files are limited to the size of the store, and at least 128 MiB. A link that can send a larger backlog between two bursts can send the whole store instead, so the restart then succeeds.
They also take at most half of the free space, since a full disk would stop the log. Any error of such a file fails only its transfer.

With three nodes, a receiver was paused during 150 MiB of writes. The transfer of 387382e failed and restarted; the fixed one finished, and `verify` passed.

**Rejected.** Keeping only each row's last write would have passed the test, whose burst has 2,000 keys, but not a burst of new keys.

**Cost.** The sender's writer writes the backlog once more, without a sync. A transfer holds less memory than before.

**Tests.** `machine.TestTransferSurvivesWriteBurst`, which now compares digests too, and the others in its file.
`TestStalledTransferFailsInsteadOfBlockingTheWriter` demanded a failure after the same burst. It now gets that from a disk with 64 MiB free, and `TestSpillIsLimitedToTheSizeOfTheStore` from the other limit.
