# Service resumed late after pauses of a whole partition

The [mixed load](../design/mixed-load-simulation.md#new-finds) found it under `leader`. In 8 of 40 seeds, commands were refused more than 2 s after the last pause.

## Cause

A site gives a piece a timestamp that allows for the tail delay to its delegate. After a pause, that tail was the pause: up to 2.9 s for the next second, from the messages that had waited, and up to 0.9 s for the next 32 s, from the delegate's stalls.
The delegate issues the piece at that timestamp, so every later write of the site waited as long. Pipelines that alternate pieces and other writes paid it repeatedly.

## Fix

The lead counts at most 200 ms of jitter and 20 ms of stalls. All of 60 seeds then passed. I first capped both at 200 ms, and one of 32 seeds still failed: only one of its two partitions kept that lead, and their offers failed for up to 82 rounds.

## Cost

Under a delegate, a piece that meets a longer delay takes another round.

## What remains

Under `auto`, with slow processors at one site between the pauses, 1 of 56 seeds still gave one connection three `-OVERLOADED` for commands that it sent 2.4 s after the faults. No lead was long there.
The protocol clocks of that site's two nodes differed by about 100 ms, and its transactions on hot keys took up to 39 rounds of offers. I did not trace why. `TestServiceResumesAfterPausesAndSlowProcessors` is expected to fail in some seeds.

It also shows without slow processors if one site is over 300 ms away. In seed 56 of the mixed load, under `leaderless`, that site gave `-OVERLOADED` to four commands that were sent 2.1 s after the faults.
They were in pipelines of up to 48 commands on four hot slots, and the site had rejoined its partition's epoch 0.7 s after the faults. The same seed without faults had no error. I did not trace or try to fix it.
That was 1 of 24 such seeds, and later commits changed its schedule. `TestServiceResumesAfterPausesWithADistantSite` is expected to fail in some seeds.

## Tests

`TestPieceAfterPausesOfAllReplicasDelaysNoOtherWrite` has a mutation for each cap. `TestServiceResumesAfterPausesOfAWholePartition` must now pass.
