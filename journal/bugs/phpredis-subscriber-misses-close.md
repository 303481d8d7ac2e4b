# A phpredis subscriber misses the close of its connection

**Found** by a model that tested the clients. Fixed for a gap and for a planned stop.

**Symptom.** Another node of the site crashed, so the subscribers' node closed their connections. 4 of 4 phpredis subscribers got none of 10 later messages, and no error.

**Cause.** Before each read, phpredis 5.3.7 tests for the end of the stream. It then reconnects, and reads on without subscribing. It threw only if it was already blocked in the read, and not in its callback.

**Fix.** A subscriber without `HELLO`, a library name or `COMMAND` gets `truncatedPush` as its last output: an array of three, whose second element is an array of two that has only an error.
phpredis takes the nested header for a string, and so reads a complete `pmessage` without a payload. It throws the error, leaves its loop and has no unread input, so the same object can subscribe again.
For any other parser the stream ends inside a reply, as it can at a crash. ioredis and node-redis without a handshake, and redis-cli, printed the same with and without the fix.

**Failed attempts,** against a mock server:

| Last output | Result |
| --- | --- |
| An error line | `subscribe` returns without an exception, also where it threw before. Other clients would get a reply without a command |
| A truncated bulk string | `Redis` throws. `RedisCluster` reconnects, and blocks |

**Cost.** Such a client reads 93 more bytes at the close. If it has vanished without closing, its node's planned stop waits up to 20 s for their delivery, as for an unsent message.

**What remains.** The node sends nothing if it aborts the connection: for `CLIENT KILL`, a removed user, an idle connection at the limit, or 32 MiB of unread messages. Nor does a node that crashes.
phpredis misses those if its callback is running and its reconnect succeeds, as with Redis.

**Tests.** `clients.TestPhpredisSubscriberThrowsIfItIsClosedDuringItsCallback` and `server.TestOnlyUnidentifiedSubscriberIsClosedInsideAPush`.
`clients.TestPhpredisSubscriberThrowsAfterClientKill` is an expected failure.
