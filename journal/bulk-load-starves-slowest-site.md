# A bulk load made the slowest site refuse all of its commands

**Found by** a model that checked a record of clients' requests. It is open.

**Symptom.** Three sites had a cache of 32 MiB and 172 MiB of rows. Three connections overwrote them in pipelines of 3,000 `SET`s.
At one site, a connection with a single `INCR` in flight got only `-OVERLOADED` for 2 to 8 s. At 387382e no such series lasted over 1 s.

**Cause**, from reading and from the model of the limiter. A replica that lags by over 600 ms admits nothing, since its writes would time out as `-UNKNOWN`.
The other sites never lower their limits below 512 units, which can keep it that far behind. Its commands take no detour.

**Not built**, for lack of time. A lower minimum at the other sites would let one slow site stop the healthy ones. Admitting at the slow site would bring back `-UNKNOWN`.
The likeliest fix is to return the refused commands to the router, as an impaired replica does.

**Test.** `TestBulkLoadLeavesTheSlowestReplicaAShare` is expected to fail.
