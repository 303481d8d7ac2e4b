# Concurrent calls share one random result or one TIME

Row W12. Found by models that compared collections and scripts with Redis.

| Script | Symptom and cause | Fix |
| --- | --- | --- |
| `concurrent_random_reads_return_one_member` | 200 pipelined `SRANDMEMBER`s returned one member. A replica reused the reply of an equal read, whose seed is not in the payload | It asks the state machine once for each run of equal reads whether they are random. Scripts count as random |
| `read_only_scripts_repeat_random_numbers` | A read-only script was seeded by the millisecond | Each has a random seed |
| `script_time_defeats_rate_limiter` | A limiter that names requests by `TIME` admitted 200 of 200, since that had only milliseconds | Under cluster version 2 the microseconds are those of the position. An origin issues a script at least 1 µs after its previous proposal |

The position alone was not enough: the proposals of one step are 32 ns apart. Counting those steps instead of microseconds would have collided between steps, once in a thousand pairs.

**Cost.** A run of equal reads decodes its payload once more, and equal read-only scripts are each evaluated.

Scripts of two sites in one millisecond still shared a time once in a thousand pairs, and scripts across partitions more often. That needed [a stored time](burst-of-scripts-shares-time.md).

**Tests.** `TestRandomReadsShareNoEvaluation`, `TestEveryReadWithVaryingRepliesIsRandom`, `TestTimeOfAWriteHasTheMicrosecondsOfItsPosition`, `TestScriptsOfOneStepHaveDistinctMicroseconds`.
