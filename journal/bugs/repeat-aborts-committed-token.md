# A repeat replaced the record of its committed transaction

Found by a model that reviewed the fix of [row W3](limit-error-leaves-token-open.md), by reading and then on real processes.

**Symptom.** A transaction across partitions with a token committed, and its reply had four values of 1 MiB. Its repeat got the error of the limit on inputs, and `RESOLVE` then replied `aborted`.
Release 05be01f4 gives the repeat that error too, but keeps the record.

**Cause.** The first round of the token's participant had the record twice: as its token, and as a row that it had read. Above 4,064 KiB the two exceeded `MaxInputBytes`, so the round lost both.
`refuseProgram` then saw no record, and stored a failure over the committed one.

**Fix.** Under cluster version 2 a round with a decisive token has no rows, and is never marked as oversized. With the largest recorded reply it exceeds `MaxInputBytes` by its header.
Each repeat across partitions now also exchanges one copy of its reply less. Before the finalization such a repeat still gets the error, and `RESOLVE` is right.

**Test.** `TestRepeatAcrossPartitionsKeepsATokenWithALargeReply`.
