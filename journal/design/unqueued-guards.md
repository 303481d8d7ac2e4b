# CHECK or TOKEN without MULTI, and refusals of resent writes

## A guard outside a transaction

redis-py's cluster pipeline sends no `MULTI` by default. `CHECK seat ABSENT` got an error, and the `SET` behind it overwrote a
sold seat. RESP does not mark the end of a pipeline, so the question is when writes may run again.

| Option | Counterexample |
| --- | --- |
| Once the connection has no unread input, as after `-UNKNOWN` | The `SET` arrives in a later TCP segment. |
| After a timeout | That segment is retransmitted. |
| Close the connection | redis-py's cluster pipeline retries each command alone after a connection error, and ioredis resends the unanswered ones. The `SET` then runs on a new connection. |
| After the next `EXEC`, as for a failed `WATCH` | The pipeline has a write behind that `EXEC`. |
| Refuse only the guard's slot | A plain client checks `stock` and sets `seat`. |
| After `DISCARD` outside `MULTI`, or `RESET` (chosen) | See below. |

The price is that a pooled connection keeps refusing unrelated writes, with an error that names the cause. The faulty pipeline
fails every time, so it is found in development. A transaction that queues the same guard command still runs, so that correct
booking code on a shared connection keeps working.

What the rule cannot stop:

- A pipeline with one `CHECK` outside its transaction and a different one inside.
- A write on another connection: a cluster client sends a key of another slot to another node, or ioredis loses the
  connection between the two replies and resends only the `SET`.
- A write that precedes the guard.

## A refusal of a resend

go-redis resent `ONCE t DECRBY` after a lost reply, into a partition, and returned "the command did not take effect" although
the first attempt had committed. The refusing site cannot know: it has no majority, and its own copy of the token may be missing.
So the message now describes one attempt and names `RESOLVE`.

The example believed that it saw every attempt, and `OpenSale` reported failure for an open sale. It could have turned off the
library's retries, but it takes a stock client from its caller. It now returns `ErrUnknown` for every write without an executed
answer. It still trusts a first `-CHECKFAILED` of a hold, because go-redis 9.24 resends a transaction only after a failed write
to the socket. Resolving each one would add a round trip and a token to every refused hold of a sold-out show. redis-py 7.4 does
resend transactions, which `test/clients` shows.
