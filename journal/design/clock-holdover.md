# A holdover for each node

## Problem

The long promises check failed "no late expiry" with seeds 21 and 31, by up to 2.3 s. Four sites could talk, one had a wrong clock, and one had just
restarted. Each node kept the known errors of its peers' clocks in their samples, so a restart of either side lost them. The same loss was behind
an exemption of that check after a crash of all nodes, and a fault test that accepted a `PTTL` of 0.

## Choice

Each node keeps only its own knowledge: the agreed interval, advanced by the boot clock. Its probes carry that *holdover*, and a peer moves the
sample into it. The boot clock outlasts the process, so the holdover does too, in a mapped file beside the disk proof. A rebooted node that was last
seen with a wrong clock takes its peers' holdovers.

| Option, not built | Why not |
| --- | --- |
| Keep a peer's error across its restart if the new sample overlaps the old | A repair by less than a round trip goes unseen, and a right clock is then corrected |
| Store the error on disk | The clock may have been repaired while the node was down |
| Every node takes its peers' intervals | One [frozen](frozen-clocks.md) node then makes right clocks wrong. As a mutation, a right clock was moved by 4.9 s |
| Keep judging peers' clocks | A frozen node's old samples agree with each other, so it would take each right clock for one that is ahead |

The boot clock also tells a suspend from a step. A forward step in a bare majority therefore no longer opens the interval.

Both seeds now pass without the exemption, with 418,283 and 226,356 operations.

## Wrong guesses

**That each agreement may replace the holdover.** Seed 31 then had one late hold in 206,208 operations. Singapore was 400 ms behind in a bare majority,
which is within the width that counts as agreement, so it forgot its error. An agreement now only narrows the holdover, unless the two are disjoint.

**That four restarted sites cannot tell three clocks ahead from an outage with one clock behind.** That earlier argument overlooked the boot clock,
which measures the outage. The exemption is removed, and the fault test has its first bounds again.

## What remains impossible

After a reboot the argument holds. Let five sites start with two clocks at B and three at B + 2 h, where B is about the time of the power loss. Either three
are ahead, or the outage took 2 h and two are behind. Both runs have at most f wrong clocks, and equal disks and messages. A hold that ends at B + 1 h must
stay, because of the first run. No time certainly remains of it, because of the second. `TestFault14RebootedMajorityRefusesAnUnknownRemainingTime`
asserts that it stays, and that its `PTTL` [is refused](../bugs/ttl-is-wrong-in-open-interval.md).

A holdover widens by 0.1% of its age at each end, so a bare majority with a wrong clock expires keys later by 1 ms for each second that it lasts.
