# Clients held memory that no budget counted

Found at 387382e by a model that reviewed concurrency and memory, and the second case by one that tested the clients. Each ran on a node with the
heap limit of a 256 MiB machine.

| Trigger | Memory | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A client leaves 5,000 small forwarded replies unread, while another reads large values | 750 MiB | Each reply referred to its whole frame, and was charged its own length | A reply is copied unless it is seven eighths of its frame | `router.TestSmallReplyDoesNotRetainItsFrame` |
| 1,000 clients leave a `COMMAND INFO` of over 1 MB unread | 680 MiB | Only a replica's replies were replaced at the limit | So are the server's own | `server.TestLargeLocalReplyIsDiscardedAtFullNode` |
| 5,700 TLS connections are idle after one request of 60 kB | 281 MiB | `crypto/tls` keeps its grown buffer, and only descriptors limited the connections | Connections may hold half of the heap limit, at 56 KiB each with TLS and 8 KiB without | `server.TestHeapLimitBoundsTheConnections` |

The costs are one allocation for each forwarded reply, and fewer connections on a small node: 1,334 with TLS in 256 MiB, and about 43,000 in 8 GiB.

The second fix passed on 4 cores, but on 32 the node still reached 269 to 303 MiB: growing each reply allocated five times its size before it was discarded.
It is now allocated once, and four runs peaked at 163 to 173 MiB. `server.TestLargeCommandInfoAllocatesItsReplyOnce` shows that.
