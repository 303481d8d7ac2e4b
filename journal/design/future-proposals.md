# Proposals far ahead of the clock

## Problem

In seed 4707851, site 2 kept three requests for 40 s after all faults had ended. Its delegate's clock had been 53 s ahead when it issued them.
They committed, but could not execute before the frontier reached their timestamps. The stable position kept moving, so nothing counted as a stall.
Their timeouts sealed nothing either, because the requests were older than the epoch.

## Options

| Option | Outcome |
| --- | --- |
| Every timeout seals the epoch | Not built. A request may have spent its timeout on the previous seal, so seals would follow each other |
| A timeout seals if the timestamp is then far ahead of the clock (b76b3f9) | The seed passes. Counterexample: the site's own clock is still ahead at the timeout, and is corrected later. A read of the key at another site then times out |
| Each flush looks for such a proposal in the site's own streams | Chosen. `TestClockCorrectionAfterTimeoutUnblocksKey` is the counterexample. The usual cost is one comparison for each of two streams |

The proposal must also be ahead of the frontier, and no client may still wait for it. Otherwise a site whose clock is behind its delegate's would seal at each write.
