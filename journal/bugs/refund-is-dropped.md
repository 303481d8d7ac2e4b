# A refund to a fraction, or after BITOP, is dropped

Row L11, scripts `refund_to_fraction_is_dropped` and `bitop_cancels_refunds_of_counter`. Found by models that tested the limits and the commands.

**Symptom.** A wallet of 70.5 never got its refund of 30. A counter that `BITOP` had overwritten got none either.

**Causes.** A refund skipped every value but an integer. `BITOP` overwrote by a deletion and a creation, which ends the counter's incarnation.

**Fix,** under cluster version 2. A refund is added exactly to any decimal number, which keeps its decimal places, so the sum is the same in every order. `BITOP` uses the overwrite of `SET`.
`ONEXPIRE` refuses a counter that is no such number of up to 128 bytes, and `INCRBYFLOAT` refuses to make a counter longer. A `STORE` command refuses to replace a counter by a collection, as `RENAME` does.

The proposal was to refuse every write that makes a counter a non-integer. But the right sum exists for a fraction, and a counter stays marked after its last hold, so `SET` of a text would have been refused for good.
A client that overwrites a counter with a text still gets no refund while the text is there, as the manual says.

**Tests.** `TestRefundIsAddedToAFraction`, `TestRefundThatCannotBeAddedIsRefused`, `TestStoreCommandsDoNotReplaceACounter`, `TestBitOperationKeepsTheRefundsThatNameItsDestination`.

**By a restore.** A model that tested the operator's tools restored a backup of cluster version 2 under cluster version 1, and a wallet of 10.5 lost its refund. The restore compared only the rows' formats.
It now refuses, before it writes, a backup in which a refund names a fraction, until the cluster is finalized. A backup of 05be01f4 or earlier is restored as before, since its source dropped that refund too.
The test is `nodesim.TestRestoreRefusesRefundToFractionUnderClusterVersion1`.

That refusal took the tool's version for the source's. A model that tested the operator's tools backed up a cluster of 05be01f4 with the new binary, as after a rollback, and no cluster at version 1 accepted the backup.
The manifest now has the source's cluster version, which is read after the last row, and a backup of version 1 is not refused. A following backup raises it within about a second of a finalization.
The test is `nodesim.TestBackupOfClusterVersion1WithRefundToFractionIsRestoredThere`.
