# A pipelined `MGET` sees an earlier state than the command before it

**Found** by the mixed load, in one of 1,008 seeds (2100 at 96b8e373). A model then showed it on real processes.

**Symptom.** One client repeats `MSET c N d N`. Another pipelines a command on `b` and `c`, and then `MGET b d`, where `d` is in another partition.
The two share `b`, so they must take effect in order, yet the `MGET` returned a lower N than the first command.
With local reads and `EVAL_RO` first, that happened in 114 of 638 pairs. Without local reads and with `MGET c b` first, in 1 of 491. Nothing stored is wrong.

**Cause.** A read of several partitions takes effect when its parts are sent. Only the part with the common key waited for the earlier command, which took effect later than that:
as a proposal, after a restart of its local read, or because its own watches started late. The watch of `b` says nothing about `c`.

**Fix.** Rule X17 now orders that instant.

- A later read of several keys is watched too, even in one partition, and its parts are sent only after those of its predecessors. At first `SUNION` and the like made them transactions instead, which [got pipelines refused](exists-before-sunion-is-refused.md).
- If another unfinished command on several keys or slots shares a key with the read, the router first sends that part as an ordinary read, once the watches have started. Its reply shows that the command has taken effect.

No message changes, so it applies at once, also with replicas of 05be01f4.

| Rejected | Reason |
| --- | --- |
| Run such a read as a transaction | Each transaction would convert the next overlapping read, so a busy connection would never return to watches |
| Leave a later read of one partition unwatched, and wait for its reply | Each alternation with a read of several partitions would cost the pipeline a round trip |
| Search the flow for each read | That is quadratic in a pipeline of 8,192. A flow now counts its keys, from its first watched read until it is empty |

**Cost.** An `MGET` or `EXISTS` of several partitions behind such a command takes a second round trip, and reads that part twice. Its keys are watched meanwhile, so it becomes a transaction more often.
Other flows pay two comparisons for each request.

**Tests.** Those of `router/spanning_start_test.go`, with four mutations. The script then showed no such pair in 7,665.
Four tests of `spanning_order_test.go` list each message that the router sends, and so were rewritten for the new ones.
