# A connection's reads went backwards, or missed its earlier write

Row W2. Models that tested pipelines found its three cases.

| Script | How it showed | Cause |
| --- | --- | --- |
| `resent_read_is_overtaken_by_mget` | After a crash of another node of the site, a `GET` returned a later value than the `MGET` behind it | The `MGET` ran as a transaction. Its lost piece was queued again, and so did not count as having run, but the other piece still answered it. The `GET` was sent again |
| `pipelined_keys_ignores_order` | `KEYS`, `SCAN` and `DBSIZE` missed the preceding `SET`, or saw the following `DEL` | They declare no key, and only common keys ordered a pipeline |
| `pipelined_read_misses_refund` | `GET available` missed the refund of the preceding `EXPIRE seat 0` | The release finds its counter only when it executes |

## Fix

- A piece that was sent on a failed link counts as a later operation that may have run, so the earlier read gets `-NOQUORUM`.
- A connection starts no listing while one of its writes is in flight, and no write while a listing is. Each change between the two costs a pipeline a round trip.
- A command that may refund at once keeps its order with all of its connection's commands in its slot, as a script does. The compiler reads no clock,
  so that includes every absolute deadline of `EXPIREAT`, `GETEX` and `INCREX`. Reads behind such a command in its slot run as proposals.

The dry run usually adds the counter to the release's keys, but not before the local replica has executed the hold, so it cannot give that order.
The release reuses the flag `HasScript`, which 05be01f4 honours too, so nothing is gated. It needs a cost class for that:
a partition assumes a script's cost for the class of such an operation, and class 0 is that of all small commands.

## Tests

`router.TestReadBeforeALostPieceIsNotSentAgain`, `server.TestListingsAndWritesOfAPipelineAreNeverInFlightTogether` and `command.TestCommandThatMayRefundAtOnceIsOrderedInItsSlot`.

## The second hop of a fallback route

**Found** by a model that tested the router's fixes.

**Symptom.** A node was down, so its site reached that partition through another site, whose node passed the requests on. After a pause or crash of the last node, a pipeline read `GET 182, MGET 189, GET 285, MGET 190`.
Five pauses gave 10 such reads on four connections.

**Cause.** The router recognized a piece by its transaction, which only the first node has. The node in the middle took the lost piece for a plain read, and returned it with the `GET` before it.
The first node sent the `GET` to a third site, while the other piece answered the `MGET` at its first position.

**Fix.** A piece is recognized by its `Participation`, which every hop has. The node in the middle refuses the reads before a lost or refused piece.
It also refuses a lost piece that was pipelined, instead of returning it, so that the first node repeats no earlier read that it has already got back. No message changes.

**Cost.** When a second hop fails, the pipelined read-only transactions that are in flight on it, and the reads of their keys before them, can get `-NOQUORUM` instead of being repeated.

**Tests.** `router.TestForwardedReadBeforeALostPieceIsNotSentAgain` and `TestForwardedReadBeforeARefusedPieceIsNotSentAgain`, each with a mutation.
