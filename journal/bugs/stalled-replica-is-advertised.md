# A replica that completed nothing was advertised to routers

A model that reviewed the replication code found a sealed epoch without a successor, with the links of four sites of five in a line.
[The first fix](outage-looks-healthy.md) changed only the health reports. Three sites still showed `cluster_state:ok`, while every write there got `-NOQUORUM`.

The routers used another predicate than the reports. Both now use `Partition.IsServing`, which is false after 5 s without progress.
Such a replica does not return its requests: if no other serves, they still wait there, and run if the stall ends.
The sites in that line still commit nothing, since no majority of them is fully connected.

Test: `partition.TestStalledReplicaDoesNotServe`.
