# An unrefuted clock, an isolated site or a frozen peer could end holds early

[The last review](cluster-time-jumps-after-reboots.md#a-second-reading) left two wrong answers after reboots, and two known issues concerned a frozen peer's holdover.

## A rebooted majority without a right clock

Rule T8 raised the lower end to the earliest clock that the stored bound did not refute. With one clock two hours behind and three as far ahead, the lower end was two hours ahead.
That run has the same disks, clocks and messages as an outage of two hours with one wrong clock. So no rule is both timely in the second run and safe in the first.
Timely expiry is promised only with f+1 right clocks, which neither has.

| Option | Result |
| --- | --- |
| Raise the lower end after `accept-time` | It needs a new stored state, and the operator would vouch for clocks of which one is provably wrong. Repairing that clock is as easy |
| Raise it only to the stored bound | That bound can be from a later cluster time than the majority's |
| Do not raise it (chosen) | The interval stays open until f+1 clocks agree. Writes commit, new holds end by T6, and earlier ones are late |

A power loss with f+1 right clocks is unaffected. The random sequences no longer exclude this case, and pass with `-sequences 1000`.
Two tests required the closed interval. They now require one that contains the true time, and that closes after the repair without an operator.

## A site that missed a step back

A command that needs no upper end was proposed with the site's later lower end, so it could delete a new hold at every replica.

| Option | Result |
| --- | --- |
| Send a probe before any other frame | It misses a site whose only peer has the later time too |
| Propose nothing without an upper end | Plain writes would wait whenever a wall clock steps |
| Acceptors check every lower end | It decodes every proposal's interval once more, at every replica |
| They check it if there is no upper end (chosen, rule S7) | It reuses the flag and the witnesses of T9 and T13 |

A site with an upper end has samples of a majority, which includes a rebooted site. Two gaps remain, and neither is an impossibility. Both need f+1 clocks that step back during a reboot.

- Samples count for 3 s. A majority that reboots, commits a hold and informs the site of its epoch within that time, before any probe lowers its lower end, escapes S7.
- A local read can omit a new hold until such a probe arrives. For `STALEGET` that exceeds its age limit only if a majority has answered a barrier before then.

[Rule S8](../reviews/clock-lower-end.md) has since closed both.

## A frozen peer's holdover

A rebooted right clock took a frozen peer's holdover because that peer had a pending step. The trace of seed 237 showed one compensated site, and a gap of 34 ms between the frozen node's interval and its samples.
So at most f wrong clocks could both refuse absolute deadlines and make a further clock wrong.

I first compared two intervals from the same samples, and 3 of 400 seeds still had a pending step. A step now becomes pending only with f+1 compensated sites, and no seed has one.
The random test now also checks that no right clock is corrected.

A repaired clock that kept such a holdover was within the model, which counts it as wrong. It now reverts to its own holdover when it steps into that. After a repair by a slew it still counts as wrong, by an error that falls by 1 ms a second.

## The wait after a reset

It still matters. Four restarted processes whose stored holdovers are 900 ms ahead have a closed interval at that time, until further sites agree on the true one.
`TestFurtherSitesAreAwaitedAfterAReset` catches its mutation.
