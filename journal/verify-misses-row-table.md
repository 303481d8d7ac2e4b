# `verify` passes while a replica serves a wrong row

**Found** by a model that read the storage code. No fault of the product is known to trigger it.

**Symptom.** A row that a test changes or removes in the row table alone, as a memory error would, is what reads return. The digests stayed equal.

**Cause.** A digest scanned the runs and Pebble, while point reads use the row table.

**Fix.** The scan looks each row up in the table, without marking it as used. A row that differs may just be newer, so it is compared with its latest
stored version, and then once more under the writer's mutex. One that still differs changes the digest, so the replica halts like any other with wrong rows.
Marking the store as damaged was rejected: a bug that all replicas share would quarantine every copy at once.

**Not covered.** A row that is only in the table, and the overlay's cache of up to 32 MiB. A corrupted key is found, since its original is then missing.

**Cost.** A table lookup for each compared row, and a point read for each that changed during the scan. It was not measured.

**Tests.** `store.TestSnapshotFindsRowsThatDifferInTheRowTable`, `store.TestConcurrentWritesAndInstallationsAreNoMismatch` and `machine.TestDigestCoversTheRowTable`.
