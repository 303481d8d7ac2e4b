# One slow link delayed the holds of a bare majority

**Found by** `test/promises -long -seed 21`, whose `replicas` scenario failed now and then. A hold was present 0.3 to 0.4 s after its duration, counted from its reply, against a limit of 250 ms.

## Trace

A copy of efbce15 logged each node's samples, holdover, interval and margin. All nodes share one machine, so its clock is the true time, and the figures are milliseconds from that.
The first traced run of the scenario failed, with a hold that was 404 ms late. Its round:

```
130.77  jitter, 3% loss and 1.5 times the round trips at mumbai
130.84  the clocks of mumbai and new14 step 2 h ahead
131.82  canada, tokyo (131.94) and ireland (132.31) are killed
135.22  ireland, tokyo (135.42) and canada (135.60) have started
```

Node new14-1, which has that hold's partition:

| Time, s | Sample of mumbai | Holdover | Interval | Margin | |
| --- | --- | --- | --- | --- | --- |
| 130.43 | -115, 116 | -54, 59 | -58, 59 | 76 | No fault |
| 131.08 | None | -54, 59 | No upper end | | The step has discarded the samples |
| 132.08 | -396, 468 | -55, 60 | -59, 60 | | The first new sample over the lossy link |
| 134.93 | -115, 348 | -58, 63 | -61, 63 | 166 | The killed sites' samples still count |
| 135.40 | -116, 344 | -59, 64 | -62, **348** | 168 | Those are 3 s old, so the majority needs mumbai |
| 135.71 | -116, 344 | -59, 64 | -62, **348** | **305** | Returning sites are connected |
| 135.83 | -116, 345 | -59, 64 | -62, 85 | | Their samples count |

The hold of 424 ms was sent at 135.734 to canada-1, which did not serve yet, and was answered at 136.045. Canada's nearest site is new14.
Dated there at about 135.77, it ends at 135.77 + 0.348 + 0.305 + 0.424 = 136.85, and a reader whose lower end is -63 sees it until 136.91. Milan saw it at 136.874.
That run did not log each proposal, so the route is inferred.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| The interval came only from current samples. The widest one of a bare majority set an end, although the node already had a far tighter bound | A closed interval keeps its previous lower end, and takes its holdover's upper end |
| The margin added the highest tail delay of any voter to the quorum's transit | Each voter's tail delay counts for that voter alone. The margin covers the median voter, or the last that a quorum needs |
| The margin's limit is 3/4 of the median round trip, and a connected peer without a sample counts as 500 ms | Only voters count |

No margin affects safety. A lower end that has passed stays passed. A holdover is too low after a freeze, but rule T9 confirms every upper end before it dates a deadline.
The holdover applies only while the newest samples confirm it. Without that condition, a node of a bare majority confirmed nothing in the 4 s after a freeze of 120 ms.

## Results

Each row is one run of the scenario, with about 1,500 observed holds. A hold's lateness is from its reply plus its duration to the start of the last read that saw it.

| Code | Result | Highest lateness, ms | Holds over 100 ms | Over 150 ms | Highest upper end with margin, ms |
| --- | --- | --- | --- | --- | --- |
| Before | Failed | 283 | 64 | 9 | Not traced |
| Before | Failed | 404 | 37 | 7 | 653 |
| Drafts of the first two fixes | Passed | 165 | 18 | 3 | 481 |
| All three, and the compensation of clock steps | Passed | 126 | 12 | 0 | 357 |

The first failure was in another round, with one stalling node and two clocks 2 h behind. It was not traced. In a traced round with a stalling node, the median upper end with margin was 270 ms, against 137 without faults.

## Wrong guesses, and options not taken

- **A provisional deadline.** The failure resembled [a known issue](restart-delays-provisional-deadline.md), but the interval was closed.
- **The wrong clocks.** They matter because a step discarded the narrow samples, and because a corrected clock sat at its holdover's edge. Compensation removes both for steps over 1 s, but not for smaller ones.
- **The median voter alone.** That draft gave a bare majority no allowance for its one voter with jitter, which would have rejected first attempts.
- **The holdover's lower end.** The first draft used it. A holdover can come from a peer or from a stored bound, while the previous lower end was reached by a majority, so keys now expire only by that.
- **Narrowing an open interval.** A holdover from a wrong majority could then close it at a wrong time. Not built.
- **A lower limit of the margin.** Bursts need the 200 ms. Not tried.

## What remains

A holdover widens by 2 ms a second, so after minutes with only slow samples the interval is as wide as they are. Commits over those links are then as slow.
A margin at its limit still makes a hold up to about 200 ms later than its reply and duration.

## Tests

`TestSlowSamplesOfABareMajorityDoNotWidenTheInterval`, `TestHoldoverOfAFrozenNodeDoesNotPreventConfirmation`, `TestTailDelayOfTwoVotersKeepsADeadlineWithinOneRoundTrip`,
`TestTimeBoundsMarginCoversTheTailDelayOfMostVoters`, `TestTimeBoundsMarginCoversEachVoterOfABareMajority` and `TestReturningSitesDoNotRaiseTheTimeBoundsMargin`.
