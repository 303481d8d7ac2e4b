# Stolen time at every site

**This is not in the product.** It is commit f6eeb225, which 295170f5 removes: no whole node simulation has passed with it, no second engineer has tested it, and its own test is marginal. Revert that commit to continue.

## Problem

[Seven shared machines](../reviews/seven-machines.md) refused 12 to 35% of one share while processors idled.
The node simulator reproduces refusals at every site. Each site stalls for the fraction that was measured there, in exponentially distributed stalls with a mean of 20 ms.
A simulated node has one core, so the load is a fifth of a share at twice the processor costs. At 0.08 shares most sites refuse nothing, because their work fits the minimum limit of 512.

## Causes

1. **The slowest voter lowered every site's limit.** Within about 250 ms of Ireland's saturation, Tokyo's limit fell to 512, and stayed there until Ireland had left 2 s later.
   A voter that is leaving now lowers no limit. Nor does the slowest one, if it can leave and most voters are half idle.
2. **One saturated voter made all report that they were busy,** because the pacer counts a saturated window as fully used. That also kept its backlog from making it a learner. A serving replica now reports its own utilization.
3. **A learner starved its node's clients.** Its loop overtook the connections after 2 ms, and then ran for 5 ms or more. It now queues with them while they wait over 10 ms, once it has no request left.

## Results

Seed 1, 14 s and about 308,000 commands, one run each, before the last two restrictions below. Latencies are mean / p99 in floors from second 4 on, and omit refused writes.

| Variant | Failed at Ireland | Failed elsewhere | Writes at Ireland | All writes |
| --- | --- | --- | --- | --- |
| Before | 35,267 | 19,154 | 14.6 / 25.0 | 1.55 / 3.7 |
| 2 | 12,041 | 20,593 | 10.3 / 19.4 | 2.67 / 16.5 |
| 1 and 2 | 18,141 | 0 | 14.1 / 24.4 | 2.73 / 19.0 |
| All three | 176 | 0 | 4.1 / 7.7 | 2.11 / 6.2 |
| All three, seed 2 | 0 | 0 | 4.1 / 8.0 | 1.88 / 6.6 |

The latency of all writes rises: Ireland's are now answered, and Milan carries them. None of this was measured on real machines, where other cores make cause 3 smaller.

## Not kept

- Lowering only the executor's priority gained nothing: 8.8 against 9.0 floors at Ireland, at 0.08 shares. With the loop's too, it was 5.0.
- Lowering them while the learner still had requests raised the refusals from 3,745 to 5,807.
- Milan sometimes becomes a second learner under Ireland's clients, which lengthens most majorities. Tripling the stall threshold and ignoring backlogs for a second learner gave 1.87 instead of 2.11 floors in seed 1, and nothing in seed 2. The threshold should instead derive from the round trips that its absence adds.
- Lowering the priority of a returning replica blocked its loop for over 1.25 s.
- Applying changes 1 and 2 at a replica that catches up delayed its vote from 10.5 to 15.3 s, with timeouts at its site. I did not find which one, or why; that scenario may be sensitive to any change.

## What remains

- With five voters none is spare, so the slowest still limits all. That was the state of the real run. In the simulator, its own clients are then refused while its lag is under 600 ms, instead of being served elsewhere.
- Milan can still refuse commands while it takes over from Ireland. The scenario of 9 s failed on 330 of those before 337cf739 and 52b4523e were reverted. It passes since, with 45 failed commands at Ireland and 1.89 / 5.35 floors; only seed 1 was run.
- Without Milan and Ireland, writes take 1.57 floors at a light load.
- A replica that executes more slowly than the load arrives never votes again. The snapshot that never finished was not reproduced.

## A second attempt

It is not in the product either. While a majority was unsaturated, only that majority and one spare voter limited admission, and a replica that other sites' writes saturated rerouted its clients.
Simulated refusals at the six healthy sites fell from 19,449 to 0 in four seeds. But `TestSiteReturnsAtPeakWithoutAffectingOtherSites` failed, with a vote after 15.4 s and 918 timeouts, for an unknown cause.
It also showed why a starved node no longer becomes a learner: e80eb269 exempts every lagging non-voter from the speed check, and the node leaves the voters first.
And the step delay misses a slowly growing lag: it kept resetting to about 30 ms while the lag rose from 150 to 900 ms.

