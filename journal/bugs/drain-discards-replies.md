# A drain, `QUIT` or a protocol error discarded the replies of executed writes

Found at 387382e by three models, which tested the clients, tested draining, and followed unconfirmed leads.

## How it showed

| Client | Result at f111dd3 |
| --- | --- |
| Writes its whole pipeline before it reads, and the node gets SIGTERM | 490 replies and a reset; 24,519 unanswered `SET`s had committed |
| The same, with `QUIT` or a malformed request inside the pipeline | It blocked for a minute, and lost the earlier replies |
| Reads 3 s behind, and the node gets SIGTERM | 221 `INCR`s took effect without a reply |

The manual said that an unanswered command had no effect, so a client would repeat them.

## Causes

- The node stopped reading, and began to discard input only after its last reply. A client that was still writing never read, so both blocked.
- A reply counted as sent once the kernel had it. The node then closed the socket, and the client's next request caused a reset, which destroyed the send queue.

## Fix

The reader discards input while the writer finishes. The socket is closed when the client closes, or when it has acknowledged every reply and has
been silent for 1 s. The silence matters because a library whose write fails does not read the replies that it has received. A drain waits for
that as its last step, after it has left its partitions.

A client that does not read cannot be answered in bounded time. Its connection is now reset, where it could get an ordinary end of the stream before.
So the end of the stream proves that the unanswered commands had no effect, and a reset leaves them unknown, as after a crash.

The first version waited for every client alike, and failed `TestReadTimeoutDisconnectsOnlyStalledClients`: a stalled client kept its connection
for another minute. A client that has timed out or has not logged in now gets 1 s.

## Cost

A drain takes up to 1 s longer if a client stays connected after a recent reply, and up to 20 s longer for one that reads slowly.

## Tests

`server.TestClientThatWritesBeforeReadingGetsRepliesAfterItsLastRequest`, `TestDrainWaitsUntilSlowClientHasItsReplies` and `TestConnectionThatLosesAReplyIsReset`.
