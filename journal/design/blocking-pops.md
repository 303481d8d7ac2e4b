# Blocking pops

## Problem

Job queues wait in `BLMOVE` or `BZPOPMIN` for minutes, but a request has a deadline of seconds and a replica cannot wait. A pop must lose no member to a client that has left, and its key may be at another node or move.

## Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| Waiters as replicated rows, served by the push | Fair across sites, and saves a round trip. But a crashed node's waiters would consume members, and slot moves and backups would carry them |
| Repeat the proposal on a timer | Idle workers would write to every site's log |
| Wake all waiters at each change | One push causes a proposal for each waiter |
| A queue for each key, whose first waiter counts the members every 50 ms and at each local execution | 900 waiters on distinct keys raised a node from 10% to 27% of a core |
| The same, but every second if this node has the replica (chosen) | 6%, against 7% without waiters |

## Design

The first attempt is an ordinary proposal, so a non-empty key costs one round trip. Its null reply is withheld, and is the linearization point of a later timeout.
The connection's reader then waits, which keeps later commands behind it. Each attempt and each later command gets a new deadline.

The count is a stale read through the router. It needs no wide-area message, and follows slot moves and fallback routes without further code. It is only a hint: a wrong count costs a proposal or an interval.
A waiter *claims* a member if the count exceeds this node's pops in flight, and then signals the next. So a push of 50 members starts 50 pops in one round trip.
Nodes do not coordinate, so one member can cause an attempt at each node that has a waiter. Without waiters, an execution pays one atomic load.

Before each attempt the reader checks the TCP state of its socket. A read would not do: the end of the stream can be behind pipelined commands or a TLS alert.
Only Linux has that check. An attempt in flight cannot be withdrawn, so a client that leaves during that round trip loses its member; `BLMOVE` is the remedy, as in Redis.

`ONCE BLPOP` does not wait, because the token records the first null. A drain closes the connection without a reply: a null would be wrong for the timeout 0.

## Measurements

Seven local sites with the default delays, on three shared cores. Times are the minimum, median and maximum of 12, in ms.

| `SET` | `BLPOP` of a non-empty list | From the reply to a push until that to the blocked pop, at one site |
| --- | --- | --- |
| 131, 133, 142 | 130, 133, 136 | 129, 132, 143 |

140 clients at all sites received each of 2,740 jobs exactly once, without faults. `BLPOP none 5` took 5 s, and a `SET` pipelined behind it succeeded.

## Wrong guesses

I found these by reasoning about the tests' interleavings, not by a failure.

- I compared the count with the claims at the time of its reply. A pop that finished in between made a member count twice, and a later waiter could overtake an earlier one. The claims are now read before the count.
- With one queue for each key, a `BZPOPMIN` at its front would hide a new list from every `BLPOP`. Queues now have a type.
- A script that pushes to an undeclared key executes with only the slot key. The 50 ms timer had hidden that, so a slot key now signals the slot's queues.
