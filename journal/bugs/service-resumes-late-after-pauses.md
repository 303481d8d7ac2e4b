# Service resumed late after pauses of a whole partition

The [mixed load](../design/mixed-load-simulation.md#new-finds) found it under `leader`. In 8 of 40 seeds, commands were refused more than 2 s after the last pause.

## Cause

A site gives a piece a timestamp that allows for the tail delay to its delegate. After a pause, that tail was the pause: up to 2.9 s for the next second, from the messages that had waited, and up to 0.9 s for the next 32 s, from the delegate's stalls.
The delegate issues the piece at that timestamp, so every later write of the site waited as long. Pipelines that alternate pieces and other writes paid it repeatedly.

## Fix

The lead counts at most 200 ms of jitter and 20 ms of stalls. All of 60 seeds then passed. I first capped both at 200 ms, and one of 32 seeds still failed: only one of its two partitions kept that lead, and their offers failed for up to 82 rounds.

## Cost

Under a delegate, a piece that meets a longer delay takes another round.

## At a distant site

Under `leaderless` and `fixed-quorum`, a site over 200 ms away gave `-OVERLOADED` to transactions and `MGET`s that were sent over 2 s after the faults. They were in pipelines of up to 48 commands on four hot slots.
Seeds 56, 6248 and 6592 of the mixed load showed it, of eight with such a mix. Seed 6592 also had one before its first fault, so the pauses only supplied a burst.

**Cause.** A key's window of pieces shrinks from 512 to 32 while its queue is 100 ms behind, and that was measured from the frontier. Under early votes, the frontier covers a site's own piece after one delay, and its decision takes two.
In a trace at that site, the frontier was 160 ms old and the decided position 315 ms, and no pending piece was older than that. So a key whose pieces executed as soon as they were decided always counted as backlogged.

**Attempt, e3e7b881.** The window used `hasKeyBacklog`, like the other limits, which measures from the decided position. That ended these refusals.

It was undone, because a real backlog then shrank the window a one-way delay later. In [its review](../reviews/piece-window-and-expired-throttle.md), bursts of 5,000 carts a second on one pair of keys
got 2,063 `-UNKNOWN` under `leaderless`, and none without it. A needless refusal is the lesser bug, so this cause is open.

## A throttle from an old timeout

With that attempt, seed 11104 still refused two `MGET`s that were sent 2.0 s after the faults.

**Cause.** Commands from the time of the pause timed out 3 s after their dispatch, with `-OVERLOADED`. Each such reply started the node's throttle. That was dated at the dispatch, and so had already expired,
but it refused commands until the next tick removed it. A pipeline that arrived meanwhile exceeded its credits.

**Fix.** An expired throttle refuses nothing. A replica counts as silent only after a whole tick of the throttle, which is kept for that long.
I first left out that second part. A new throttle had seen no acceptance, so it took the replica for silent at once, and seed 56 had 40 refusals.

**Cost.** If an overload first shows in refusals of commands that are over 500 ms old, the node throttles only from the first refusal of a newer one, or after a tick of silence.

## What remains

Under `auto`, with slow processors at one site between the pauses, 1 of 56 seeds still gave one connection three `-OVERLOADED` for commands that it sent 2.4 s after the faults. No lead was long there.
The protocol clocks of that site's two nodes differed by about 100 ms, and its transactions on hot keys took up to 39 rounds of offers. I did not trace why. `TestServiceResumesAfterPausesAndSlowProcessors` is expected to fail in some seeds.
It did not show in ten further seeds with the attempt on the window, which are too few to tell.

With both later changes, seed 3096 of the mixed load still had one `MGET` refused, 2.2 s after the faults. I did not trace it.
`TestServiceResumesAfterPausesWithADistantSite` is an intermittent expected failure.

## Tests

`TestPieceAfterPausesOfAllReplicasDelaysNoOtherWrite` has a mutation for each cap. `TestServiceResumesAfterPausesOfAWholePartition` must now pass.
`sim.TestUndecidedPiecesAreNoBacklogOfTheirKey` has 62 refusals in 200 transactions without any fault, and is expected to fail.
`router.TestTimeoutOfAnOldCommandThrottlesNoBurst` failed before the fix of the throttle.
