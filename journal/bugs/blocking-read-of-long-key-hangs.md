# A blocking read of a long key hangs

Row C5, script `blocking_read_of_long_key_hangs`. **Found** by a model that tested the limits.

**Symptom.** `XREAD BLOCK` of a paged stream whose key had 2 KiB never replied, and its node then ignored SIGTERM.

**Cause.** A waiter's probe is a stale read, and every stale read with a payload of 2 KiB went to the background reader. That was written for `STALEGET`: it has no
page rows, and reuses one buffer. The evaluation failed, the reply was nil, and the waiter took a nil reply for a missing one.

**Fix.** `ReadInBackground` accepts only a `STALEGET`, which it recognizes without decoding a key. A failed background read is refused, and the waiter has a flag for the reply.
Other stale reads with long keys now run on the partition's loop, like those with short keys.

**Tests.** `statemachine.TestOnlyStaleGetIsReadInBackground` and `server.TestProbeWithNilReplyDoesNotHang`.
