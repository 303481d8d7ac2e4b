# A full disk repeats a snapshot transfer

**Found** by a model that tested disk faults.

**Symptom.** A node whose disk could not take a snapshot fetched it 6 to 26 times, until a write to its log failed too.

**Cause.** The partition retried the loader's errors like those of the network.

**Fix.** They wrap `machine.ErrStaging`, which stops the node with the cause. The receiver checks the order of the keys itself, so an invalid stream is still only retried.

**Tests.** `machine.TestOnlyErrorsOfTheLocalDiskAreStagingErrors` and `partition.TestStagingErrorStopsTheNode`.
