# Writes to a large bitmap ended a following backup

Script `bitmap_writes_end_following_backup`. **Found by** a model that tested the operator's tools.

**Symptom.** One pipeline of 1,000 `SETBIT`s on 1 MB made `backup --follow` exit 1, without a fault.

**Cause.** A replica's history had the whole value for each write of a long string, except an append. That was 1 GB, so every history dropped changes before they were read.

**Fix.** Under cluster version 2 it omits the first and last bytes that the previous version has too. It finds that version in the journal or the row table, and never reads the disk.
A batch with such a change has version 2. Any other stays at version 1, so a follower of 05be01f4 works until `upgrade finalize`.

**Cost.** While a backup follows, a checkpoint compares each long string with its previous version instead of copying it.

**Limits.** One write that changes both ends of a value still records all between them, and so does the first overwrite after an append.

**Tests.** `statemachine.TestHistoryRecordsOnlyTheChangedBytesOfALongValue` and `backup.TestFollowedOverwritesOfALongStringRestoreWhole`.
