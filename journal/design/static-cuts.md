# Epochs under static cuts

## Problem

An independent check of 358d835 cut four links of ring7 in one direction. It saw 44 epochs in 33 s, and refusals inside a fully connected majority.

A replica judged a peer by the peer's own count of connections, but any other site by how many of its own peers were connected to that site. The second count is only a lower bound.
So one replica dropped a site that another admitted, for as long as the cuts lasted.

## Options

| Option | Outcome |
| --- | --- |
| A longer hold-down | Not built. It only slows the cycle |
| Exchange the whole matrix of links, and keep a largest clique live | Not built. It drops sites that relays serve well, and needs versions for rows that travel several hops |
| Each header lists the sender's peers that have a majority | Chosen |

Only a replica with a majority starts a ballot. Two majorities intersect, so that replica is connected to any other site with a majority, or shares a peer with it. All proposers thus compute the same live sites,
and those include every fully connected majority.

With that rule alone, a crash would show only after the farthest peer had reported it. So a site also counts as failed once too few links remain possible. That bound is never below the true count, so it causes no disagreement.

## A cut to a delegate

The remaining failures were all under `leader`, in the first moments after the cut: commands that were forwarded to an unreachable delegate timed out. [Earlier work](../reviews/liveness-findings.md) had left that.
The partition now switches to the fallback at once, and `RequestSwitch` refuses a new delegate without a known link to it, so the planner cannot switch back. A new policy is recorded with its fallback.
Relaying forwarded proposals would keep the scheme, but needs a second path for data; it was not built.

Two tests expected the cut-off site to stop serving. Their replacements expect it to serve, and the scheme to return after the cut.

## Measurements

`TestRandomStaticCutsSettle` draws a scheme, a majority and cuts outside it, for 3, 5 and 7 sites in equal numbers. From the cut on no command of the majority may fail, and no epoch may start after 4 s.

| Version | Patterns | With later epochs | With failed commands |
| --- | --- | --- | --- |
| Before | 600 | 116 | 27 |
| Common rule for the live sites | 600 | 0 | 8 |
| And the fallback for a cut delegate | 1,800 | 0 | 0 |
| The same, with writes outside the majority too | 1,200 | 0 | 0 |

On real processes the four cuts now cause no new epoch. All 6,000 writes succeeded in each of two runs, the slowest in 0.2 s.

There is a cost with two crashes, probably because the links of each dead site count as possible for the other. `BenchmarkCrashLatency` gives the slowest write in simulated milliseconds,
with all changes of this entry and of [the coordinator](coordinator.md) together:

| Scheme | One crash, before | After | Two crashes, before | After |
| --- | --- | --- | --- | --- |
| `auto` | 358 | 358 | 593 | 618 |
| `fixed-quorum` | 804 | 804 | 854 | 875 |
| `leader` | 939 | 916 | 1,071 | 1,157 |

## Wrong guess

I expected a relay without a majority to miss some origin's data, fall below the floor, and starve the site that relies on it. The pattern that I built for this passed without a change: a replica that finds no relay
asks all of its peers, so data takes several hops. I discarded the change to the choice of relays, and kept the pattern as a test.

## Counterexample

Under `auto`, the synthesizer does not know of cuts. If its best scheme needs a cut delegate, the partition keeps its present scheme instead of the second best.
