# An import reset a held counter, and changed what it could not copy

Row W10. **Found by** models that tested the backups, the runbooks and the assumptions about other software.

| Script | Symptom and cause | Fix | Test in package `backup` |
| --- | --- | --- | --- |
| `resumed_import_replaces_counter_of_held_seat` | A resumed import reset a counter below a client's hold, so the refund counted twice. Its check skipped every key of the source, which might be its own hold | It compares such a key's refunds with the source's, and writes nothing if one is new | `TestResumedImportKeepsCounterOfSeatThatAClientHolds` |
| `import_drops_valkey_field_expiry` | An expiring field of Valkey became permanent. Fields were checked only if `INFO` had Redis's `subexpiry` | They are checked unless `INFO` reports none under either name, or the server lacks `HPEXPIRETIME` | `TestFieldDeadlinesAreCheckedWhateverInfoCallsThem` |
| None | The records of `IDMP` were dropped | Such a stream is rejected | `TestStreamWithIdempotencyRecordsIsRejected` |
| `import_misreads_stream_group` | An absent or null field of a group was read as 0 | `entries_read` and `active_at_ms` are then unknown, and any other is an error | `TestAbsentFieldOfGroupIsUnknownOrRejected` |
| `import_keeps_key_with_cancelled_refund` | `--overwrite` failed on a hold whose counter was deleted, after it had written other keys. The check ignored that refund, and the write did not | Under cluster version 2 the write ignores it too | `TestImportReplacesHoldWhoseRefundIsCancelled` |

**Cost.** One more round trip for each hash of a server that has field expiry and reports it under a third name. A row write that replaces a hold may be proposed twice, to declare its counters.

**Limit.** Until `upgrade finalize`, the last case still exits 1 after other keys are written. Deleting the hold first avoids it.
