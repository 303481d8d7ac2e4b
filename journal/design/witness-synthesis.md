# The witness optimum, and which facts to require

All figures are predictions of the latency model, not measurements of a cluster.

## Problem

Find the requirements with the lowest weighted mean under the KCensus condition, exactly, in under a
second for seven sites. Every `know` fact that a requirement names costs the engine a further fsync and
status interval, so name as few as possible.

## Search

Requiring more facts is never less compatible, so an origin's only choice is a latency: it requires
everything that it knows by then. Compatibility is monotone in both latencies. One table of "lowest
compatible level" per pair and branch and bound give the optimum in 0.2 ms for 7 sites and 0.9 ms for 9.
It equals plain enumeration, with the condition written again from its definition, on 36 generated
topologies of 3 and 5 sites. The condition turned out to be `IsExcluded` applied to the other origin's
early votes, so the search has no second copy of it.

## Pruning

| Option | Required `know` facts: ring7, atlantic7, uniform7 | Mean in ms: ring7, atlantic7 |
| --- | --- | --- |
| Everything known by the optimal latency | 58, 56, 84 | 128.1, 125.2 |
| **Remove what no other origin needs for exclusion by early votes, latest first** | 21, 9, 0 | 128.1, 125.2 |
| Also remove what an advance close with 50 ms to spare makes unnecessary | 16, 6, not run | 125.2, 125.2 |

The third option is faster on ring7 (Canada falls from 122.5 to 102 ms), but it is no longer the KCensus
protocol: it depends on hearing from the other origin, as `advance-close` does. `witness` exists to be
compared with that scheme, so I kept the second. The third was a two-line experiment and is not committed.

## A missed figure

The initial design gave a mean of 125.1 ms on atlantic7, and this model gives 125.2. Oregon to Ireland is 124 ms, but
the cycle through Virginia is 123.5. That figure is reproduced if Oregon can count Ireland's acceptance
when Virginia reports it (a test shows this). A `know` fact is only an index into Ireland's log, so Oregon
needs Ireland's own message. I guessed that the third option would recover the difference, and it did
not. I kept direct links in the model, because assuming relays would mislead `auto` about one slow link.
