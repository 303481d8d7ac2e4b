# A phpredis subscriber misses the close of its connection

**Found** by a model that tested the clients. It is open: a fix broke programs that had worked, and was undone.

**Symptom.** Another node of the site crashed, so the subscribers' node closed their connections. 4 of 4 phpredis subscribers got none of 10 later messages, and no error.

**Cause.** Before each read, phpredis 5.3.7 tests for the end of the stream. It then reconnects, and reads on without subscribing. It throws only if it is already blocked in the read, and not in its callback.
It does the same after `CLIENT KILL`, as with Redis.

**First attempt: a truncated push,** in commit 035fb210. A subscriber without `HELLO`, a library name or `COMMAND` got an incomplete array with an error as its last output, at a gap and at a planned stop.
phpredis threw that error, and the 4 subscribers recovered. A model that tested the commit found two regressions:

- An idle subscriber used to throw "read error on connection" and disconnect, so that each later call connected anew. Now it threw without disconnecting.
  If its node was down at the next `subscribe`, that `Redis` object failed permanently. After a planned restart, 4 of 4 such subscribers got no message.
- A vanished subscriber never acknowledged the push, so a planned stop took 20.9 s instead of 0.9 s.

**Second attempt: the truncated push only at a gap.** Both scripts then passed, and so did the original one. But the first regression remained if the node stops between a gap and the next `subscribe`.
With a crash of one node and then a restart of the subscribers' node, idle subscribers that reuse their object got these of 10 later messages:

| Delay before the next `subscribe` | Without the push | With the push at a gap |
| --- | --- | --- |
| 0.1 s | 0 in one run, 10 in another | 0 |
| 1 s or 3 s | 10 | 0 |

An idle subscriber needs the stream to end between two pushes, and a busy one inside a push. The node cannot tell the two apart.

**Other attempts,** against a mock server:

| Last output | Result |
| --- | --- |
| An error line | `subscribe` returns without an exception, also where it threw before. Other clients would get a reply without a command |
| A truncated bulk string | `Redis` throws. `RedisCluster` reconnects, and blocks |

**Tests.** `clients.TestPhpredisSubscriberThrowsIfItIsClosedDuringItsCallback` and `clients.TestPhpredisSubscriberThrowsAfterClientKill` are expected failures.
`server.TestSubscriberIsClosedBetweenTwoPushes` fails with either truncated push.
