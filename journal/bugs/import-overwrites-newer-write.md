# An import replaced a newer acknowledged write

**Symptom.** A model tester exported 20 seats, sold one, and imported the export again. The import exited 0, and the seat was free. That was the documented behaviour, so the fix changes the interface.

**Fix.** Without `--overwrite`, an import scans the source's slots, lists every key that differs, and exits 1 before it writes one. Its row writes also carry the condition `KeepsDifferingKeys`,
which every replica evaluates at execution, because a client can write between the scan and the chunk.

A key also differs if only its deadline does. A sale is often a `PERSIST` of the hold, and importing the old deadline would free the sold seat.

| Question | Options | Choice |
| --- | --- | --- |
| Where the rule goes | A new `RowMode`; the existing `RowModeInsert`; a condition | A condition. The mode is part of a chunk's token fingerprint, so a job could not be resumed with the other setting of the flag, and a restarted job refuses its own live holds. `RowModeInsert` also counts equal keys as kept |
| Keys that an unfinished import stored from an earlier state of the source | Replace them unconditionally; delete them if unchanged, then insert; send their content hashes | The hashes, 16 bytes a key. The first loses a write between the scan and the chunk. The second shows a sold seat as absent for a while |
| A key is kept at execution | Continue; stop after the pass | Stop. The later passes write holds, which would refund to the client's counter, and would then block the import with `--overwrite` |
| `--overwrite` is added after a resumption was refused | Resume; restart | Restart, unless the source has holds. A resumed job skips the keys that it has written, so it would fail once more |

The condition is a trailing field of the encoded conditions, which no logged payload has, so old logs replay unchanged. The data API has version 2, since an older node would ignore the field.

**Limit.** A counter to which the holds of an unfinished import have refunded cannot be told from one that a client changed. A resumed job leaves it to the final comparison, which computes the expected value.
After a change of the source it is listed.

**Cost.** The scan now reads every key in the source's slots, and not only those with refunds. A new import into an empty cluster skips it.

**Tests.** `backup.TestImportReplacesKeysOnlyWithOverwrite`, `TestRedisImportReplacesKeysOnlyWithOverwrite` and `command.TestRowWriteKeepsDifferingKeys`, each with a mutation.
