# One hung disk gives carts at its site `-NOQUORUM`

**State.** Fixed: they get `-OVERLOADED`, like the other writes of their connection. They are still refused.

**Finder.** A model that wrote the expected failure for [writes behind a cart on a hung disk](salvage-loses-and-splits-transactions.md#the-last-writes-of-an-intact-partition), in the node simulator.

**Symptom.** The log of partition 0 hung for 4 s at the client's node, and both partitions kept a majority. Of 500 pipelined carts, 8 to 54 got `-NOQUORUM` after 1.7 to 2 s, and over 100 got `-OVERLOADED`.

**Cause.** The hung replica returns requests as overloaded, which the router records in that partition's flow. A cart waits for all its flows, but the piece that expired first chose the refusal from its own flow alone.

**Fix.** `isDelayedByPartner` also holds if any piece of the transaction follows such a return. Only the code of a refusal changes.

**Failed attempt.** Converting only the router's own refusals left one cart in 3 of 40 runs, which a replica had refused for its deadline.

**Tests.** `nodesim.TestHungDiskGivesNoUnknownToWriteBesideACart` and `TestHungDiskGivesNoUnknownToWriteBehindACart` fail if a cart gets `-NOQUORUM`. None does in seeds 1 to 50.
