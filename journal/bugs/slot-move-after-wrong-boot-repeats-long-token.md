# After a reboot with clocks ahead, a slot move dropped a long token

A model that reviewed the [fix for long tokens](reboot-with-wrong-clocks-shortens-token-ex.md) found it.

Three sites had two partitions and a `token_retention` of 3 s. A transaction with `TOKEN ... EX 3600` paid 30, and all sites booted two hours ahead. 14 s later its repeat got the first reply.
After a resize to one partition and another 14 s, the repeat paid again. That showed with the token in either partition. It did not show without the resize, or with a resize to three or four partitions.

## Cause

Each partition has its own token clock. That of a partition without a long token follows the wrong time after one `token_retention`.

- A long token that moves into such a partition is past its deadline by that clock.
- A slot that moves out of it brings a horizon of the wrong time. `findTokenStartLimit` took the latest horizon of any slot, so the partition with the long token followed too.

## Fix

- The source adds to the dates of each long token the distance from its stored bound, or from the token's creation if that is later, to its lower end. No token clock is ahead of the lower end, so the destination's is irrelevant.
  A token within `token_retention` needs nothing after [a single fault](reboot-with-wrong-clocks-shortens-token-ex.md#a-move-after-the-second-fault), since no token clock follows a jump sooner. The released row format has such a shift, so this needs no cluster version. A row with records of several users lasts as long as each shifted one.
- The token clock continues from the earliest horizon, and only if each of the partition's slots has one.

| Option, by reasoning | Gap |
| --- | --- |
| Only take the earliest horizon | It leaves the first case. A partition's own slots usually have no horizon row |
| Add the difference of both token clocks to moved tokens and horizons | Each site has its own token clock |
| Start the retention of every moved token again, in the destination's execution | It doubles the stored tokens of those slots for one retention |

## Cost

Each move extends a long token by the lag of its source's bound. With right clocks that is a few seconds while tokens are being dropped, and otherwise about one `token_retention` at most.
A long token in the expiry index starts its retention again. A resumed move copies the buckets with long tokens again, since their digests differ.

## Tests

`TestLongTokenSurvivesSlotMoveAfterRebootWithClocksAhead`, `TestMovedLongTokenIsDroppedAfterItsRetention` and `nodesim.TestResizeAfterRebootWithClocksAheadKeepsLongToken`. The first draft of the last one passed without the shift, since the expiry index kept its token, so its destination now has no bound. The run on real processes passes with the token in either partition.

`TestMovedLongTokenDelaysTokensOnlyToItsHorizon` wrote a horizon for one slot, which was not the token's, and expected the clock to follow it. That is the second case, so it now writes one for each slot, as a move does.
