# phpredis mishandles an error reply to `EXEC`

**Symptoms,** with phpredis 5.3.7 and a transaction that gets `-CHECKFAILED`. A trace of the system calls showed two separate bugs.

| Class | What it does | Result |
| --- | --- | --- |
| `RedisCluster` | Sends `DISCARD`, and leaves `-ERR DISCARD without MULTI` in its buffer | Each later reply is shifted by one, so `SET NX` of a sold seat returned true |
| `Redis` | Takes the error for an array header, and waits for an element for each queued command | `exec()` took twice the read timeout, 10 s |

Redis rarely replies to `EXEC` with an error. Here `-CHECKFAILED`, `-OVERLOADED` and `-UNKNOWN` are ordinary. The library sends no name, so all that a node can see is a RESP2
client that waits for each `+QUEUED`.

## The shifted replies

A `DISCARD` directly after such a failed `EXEC` gets `+OK`, which the library consumes. It needs no reconnect. A pipelined transaction keeps the reply of Redis.

## The wait

| Option | Result |
| --- | --- |
| A null array, as for a failed `WATCH` | Not built. It hides the failed check from every such client, and is false for `-UNKNOWN` |
| Close at once | Not built. It would disconnect redis-cli and any simple client at each failed check |
| Close after 1 s of silence | Built. phpredis marks a connection that ends inside `MULTI` as failed, and the next command threw `Redis server went away`. I had expected a reconnect |
| After 1 s of silence, an error for each queued command, then close | Chosen. `exec()` throws after 1.03 s with the text of the original error, and the next command reconnects |

The added errors have the new code `CLOSED`. From my knowledge of the library it returns `false` elements for codes such as `ERR`, and a non-empty array would pass `if ($redis->exec())`.

The timer decides nothing about safety. The node stops reading before it sends those errors, so another client can only take one for the reply to a command that did not run.
A client is exempt once it has sent a library name, `HELLO 3`, `COMMAND`, or any request after a failed `EXEC`. A shorter timeout would help PHP, but disconnect more of the
other clients. PHP programs avoid the wait with `onetrip_exec`.

**Not changed.** Inside `pipeline()`, the plain client [returns an empty array](phpredis-pipeline-hides-exec-error.md) for the failed transaction.

**Tests.** `clients.TestPhpredisReportsFailedCheckAndKeepsLaterReplies`, and `server/stepwise_exec_test.go`.

**Since then.** A [review](../reviews/clients-and-onetrip-exec.md) found that the added errors were not safe for redis-cli, and changed their framing.
