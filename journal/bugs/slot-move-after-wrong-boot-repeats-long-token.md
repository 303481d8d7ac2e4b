# After a reboot with clocks ahead, a slot move drops a long token

Open. A model that reviewed the [fix for long tokens](reboot-with-wrong-clocks-shortens-token-ex.md) found it.

Three sites had two partitions and a `token_retention` of 3 s. A transaction with `TOKEN ... EX 3600` paid 30, and all sites booted two hours ahead. 14 s later its repeat got the first reply.
After a resize to one partition and another 14 s, the repeat paid again. That showed with the token in either partition. It did not show without the resize, or with a resize to three or four partitions.

## Cause

Each partition has its own token clock. That of a partition without a long token follows the wrong time after one `token_retention`.

- A long token that moves into such a partition is past its deadline by that clock.
- A slot that moves out of it brings a horizon of the wrong time. `findTokenStartLimit` takes the latest horizon of any slot, so the partition with the long token follows too.

## Options, by reasoning

| Option | Gap |
| --- | --- |
| Take the earliest horizon | It leaves the first case. A partition's own slots usually have no horizon row |
| Add the difference of both token clocks to moved tokens and horizons | It changes the rows of a slot move, and each site has its own token clock |

None was built. Test: `TestLongTokenSurvivesSlotMoveAfterRebootWithClocksAhead`, expected to fail in both directions.
