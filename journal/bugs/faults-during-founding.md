# The simulator had no fault during the founding

A review of the tests noted that every seed founded its cluster on healthy sites, so nothing covered an interrupted `init`.

In the seeds from 31,250,000, load and faults start first. `init` is repeated until every site confirms it, and a crash, a wipe, a cut or a stall follows each founding within 300 ms.
6,000 seeds had 6,574 foundings and no violation. `TestFaultyFoundingSeeds` runs the first 60.

The first version reported two configurations of epoch 1 in over 3% of the seeds. The founder had lost the first one before any site learned it, so the fault was in the checker. It now
forgets a founding once all sites have shown that they are empty, and still fails if a replica adopts the earlier one later.

A later run of about 30,000 seeds failed once in that way, at seed 31405075. The founder was wiped 75 ms after its founding, and a stalled link delivered that founding after the peers had told its successor that they were empty.
The successor founded a second cluster alone, while the other two sites formed the first. No `init` had succeeded. It was not tried on real processes.

By the code, a real `init` cannot reach that order. `Found` needs an empty header from every peer that echoes the successor's boot. The transport delivers a node's frames
in order across reconnections, so such a peer has already processed all that it will get from the wiped founder. Only the simulator lets a new run overtake the earlier one.
The argument does not cover an earlier founder that still runs under the same name.

**Fix.** The replica no longer depends on that order. While empty, it takes a cluster only from a message that answers its latest resend request, which each change of the sender's boot raises.
The wiped founder cannot have answered a request that followed its successor's first message. An empty replica can need one more round trip to join. No format changed.

**Tests.** `TestDelayedFoundingOfWipedFounderSplitsNoCluster` delivers the lost founding at 72 instants. Without the fix the founder's site never serves again. Seed 31405075 passes with this fix alone, and still has both foundings.
