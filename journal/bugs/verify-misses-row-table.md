# `verify` passes while a replica serves a wrong row

**Found** by a model that read the storage code. No fault of the product is known to trigger it.

**Symptom.** A row that a test changes or removes in the row table alone, as a memory error would, is what reads return. The digests stayed equal.

**Cause.** A digest scanned the runs and Pebble, while point reads use the row table.

**Fix.** The scan looks each row up in the table, without marking it as used. A row that differs may just be newer, so it is compared with its latest
stored version, and then once more under the writer's mutex. One that still differs changes the digest, so the replica halts like any other with wrong rows.
Marking the store as damaged was rejected: a bug that all replicas share would quarantine every copy at once.

That first fix missed a row that is only in the table, as after a lost deletion. Reading each of the table's rows from Pebble would be exact, but costs a point read a row.
So the scan marks the index slot of each row that it matches, and the last range of a pass reads only the unmarked rows. A slot that changes its row loses its mark.
`verify` reads all of them. The periodic comparison reads as many as its last range has budget for, from a random page.

The overlay's cache of up to 32 MiB belongs to the partition's loop, where a comparison would stall clients. `verify` empties it instead, so a wrong row there is read again from the store.

**Cost.** A table lookup for each compared row, a point read for each that changed during the pass, and a bit for each index slot. It was not measured.

**Tests.** `store.TestSnapshotFindsRowThatIsOnlyInTheRowTable`, `machine.TestDigestCoversRowThatIsOnlyInTheRowTable`, `machine.TestEvictCachedRowsRemovesUnstoredRow`,
`store.TestSnapshotFindsRowsThatDifferInTheRowTable`, `store.TestConcurrentWritesAndInstallationsAreNoMismatch` and `machine.TestDigestCoversTheRowTable`.
