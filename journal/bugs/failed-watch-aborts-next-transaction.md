# A refused `WATCH` aborted an unrelated later transaction

Found at 387382e by a model that tested the clients.

## How it showed

redis-py sent `WATCH profile:1` during a partition, and got `-NOQUORUM`. After the heal, a hold on other keys got `-EXECABORT`, which no recipe retries.

## Cause

A failed `WATCH` failed the connection's next `EXEC`, so that a pipelined transaction cannot run unguarded. In Redis it leaves no state, so
libraries return the connection to their pool without `UNWATCH`.

## Fix

Forgetting the failure once its reply is sent is not safe: the rest of the pipeline may still be in the network. But a `WATCH` can guard only a
transaction in its own slot, since any other gets `-CROSSSLOT`. So if the error was sent before the `MULTI` was read:

- A transaction in another slot runs.
- A new `WATCH` of the key replaces the failed one. Before, it answered `OK` and did nothing, so the library's own retry failed too.
- Otherwise `EXEC` runs nothing, as before, but replies `-OVERLOADED`, which the recipes retry.

A transaction whose `MULTI` was read before the error was sent still gets `-EXECABORT`.

A model that tested the clients at c147650 then showed that the failed keys accumulated. After 1,024 of them a `WATCH` exceeded its limit, which aborted an unrelated hold again.
They no longer count toward that limit, and from 16 KiB on only their slots are kept.

## Cost

An unrelated transaction in the same slot still needs one retry, because it cannot be told from a guarded one.

## Test

`server.TestReportedWatchFailureRefusesOnlyTransactionsThatItCouldGuard`.

## Since then

Transactions may now cover any slots, so [the slot no longer matters](pipelined-exec-ignores-failed-watch.md), and that test is `TestReportedWatchFailureRefusesTheNextTransaction`.
