# A subscriber's patterns stall publishers

Row C3, script `subscriber_patterns_stall_publishers`. **Found** by a model that tested the limits.

**Symptom.** With 100 patterns of `*` and 2,000 `?`, four messages on a channel of 4 KiB delayed another user's pipeline beyond 4 s.

**Cause.** Matching takes the product of the two lengths, and nothing bounded that or its sum over the patterns.

**Fix.** Each pattern gets four steps for each byte of it and of the channel, and all patterns share 262,144 more for a message. If a pattern is still undecided,
its subscribers might miss the message, so they are disconnected. A limit on a pattern's length was rejected: it bounds no sum, and refuses patterns that are cheap on short channels.

**Cost.** The time is still linear in the number of candidate patterns, as in Redis. A pattern that needs the shared steps can be disconnected after another has used them up.

**Test.** `server.TestCostlyPatternDisconnectsOnlyItsSubscriber`.
