# A replica that could not serve kept its requests

Found by a model that reviewed concurrency. After the fourth pause of 0.4 s in a minute, a node's writes in flight waited 2.5 s and got `-NOQUORUM`.
A new client of that node committed through another site in 0.23 s.

## Cause

Aborted attempts waited for their replica to vote again, and its hold-down soon exceeded their timeout. The router never took a write back.
The new test showed a second cause: a pause of 1 s counted as 1 s without a majority, after which a replica refuses requests at once.

## Fix

While its driver does not serve, a replica answers each request that has no attempt with `OutcomeReturned`. That is the proof which rule 7 already
demands for a refusal, so no timeout is evidence. The router waits until nothing else of the connection is outstanding there, and sends the request to a replica
that serves. It refuses one that a later command on its key has passed. A replica's own pause no longer counts as time without a majority.

I first meant to use the hold of moved slots. It awaits the commands that have not been sent yet, too, and those would have passed the returned ones.

## Cost

Router messages have format 4. If no replica serves, a command waits 1.9 s for one instead of 2.5 s, and notices it up to 100 ms later.
A write whose attempt is still undecided stays, and can get `-UNKNOWN`.

## Tests

`nodesim.TestRepeatedShortPausesRefuseNoCommand`, and `router/reroute_test.go` for the order. The finder's script already passed before this fix,
probably because equal pauses now extend the silence timeout. The test therefore makes each pause longer than the last.
