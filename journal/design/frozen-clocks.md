# Deadlines from a node whose clocks all stood still

## Problem

A paused virtual machine can resume with its monotonic, boot and wall clocks all behind by the pause. That is one wrong clock, which the
promise covers, but the node's interval looks current until probes arrive. If its peers were suspended too, their closes have not passed
its proposal either. `TestFrozenOriginSetsNoEarlyDeadline` reproduces it: after a freeze of 2 h, a hold of 1 h was acknowledged and already gone.

No reading from before a request bounds the time at which it was sent. The evidence must come from f+1 clocks that are read afterwards.

## Choice

The acceptors are f+1 such clocks, so each rejects a proposal whose upper end its clock has passed (rule T9 in
[safety](../../docs/safety.md#expiry-time)). The origin adds a margin for the transit. A retry instead waits for replies to probes that were sent after
the request arrived, and is then exempt. So no margin affects safety, and no clock, disk or link can have a request rejected twice in one epoch for this.

| Option, not built | Why not |
| --- | --- |
| `CLOCK_BOOTTIME` | Linux derives the wall clock from the same source, so both stand still |
| Reject only what is later than any delay explains | A shorter freeze passes, and tolerated delays reach 3.5 s on slow links |
| Step the protocol clock after a suspend | The same, and it misses a node that froze alone while its partition was dormant |
| Probe before every proposal | A second round trip for each hold |
| The origin corrects the deadline later | A hold that is shorter than the freeze has expired by then, and the origin may crash |
| A margin that grows with each retry | A margin that overshoots is a late deadline, and an acceptor that is 2 h ahead never accepts |

A delegate applies the rule too, since it may be the only right clock among the acceptors. It is the first case of an origin that rejects its own
proposal. With every eleventh such vote turned into a rejection, the simulator passed seeds 0 to 1,999.

A settlement also turns an upper end into a deadline. The sweep now reads its rows, and then bounds their starts by new samples.

## Wrong guesses

**That a sample's `notBefore` shows that it was taken after a request.** It adds the peer's hold time to the echoed time, and that hold can span the freeze.
After a freeze of 100 ms a settlement was 19 ms early. Only the echoed time orders the two events.

**That the close slack is a good margin.** At 50 ms it causes few retries, but with round trips of 10 ms a recipe test failed, because a hold of 1 ms
outlasted a sleep of 20 ms. The margin is now a round trip. Only a site with over 64 unfinished requests extends it to their age, since a rejection there
would add load.

## Cost

A relative deadline is later by the margin, at most 200 ms. A retry of a command with one, or with a token, takes up to a round trip longer.

`workloads/booking.json` at 300 writes/s on ring7, in alternating runs of 12 s on a 32-core machine with a load average of 45 to 165:

| | Mean write, ms | Rejecting votes on about 4,150 proposals | Aborted proposals |
| --- | --- | --- | --- |
| Before | 133.2, 143.3, 138.3 | 12, 19, 36 | 0 |
| After | 147.9, 138.7, 141.6 | 17, 15, 55 | 0 |

The other load hides any smaller difference in latency. The effect at saturation was not measured.

## Counterexample that remains

A census commits a proposal that the f sites outside it may have accepted, even if every member but the origin rejected it. Take two runs in which
those f sites are unreachable afterwards. In the first, the origin proposes, they accept and execute, and then the origin freezes while its other messages are
delayed. In the second, it freezes, and then proposes. The members see the same messages and clocks. They must commit the same payload in both runs,
and in the second its deadline is early. [Rule T13](../bugs/seal-commits-outdated-stamp.md) later removed this case, unless a second clock is wrong.

A second write after such a seal could extend the deadline. It would have to precede every other access to the key, and would delay the holds
in flight at every failover. It was not built.
