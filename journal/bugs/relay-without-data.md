# A returning node stopped a site behind a cut link

Found by a model that tested the replication core. With one link cut, every write at one of its ends got `-UNKNOWN` for the 9 s in which its nearest peer fetched a snapshot.

That peer was connected to the far end, and so became the only relay. But a replica below the floor is sent no data.

A relay is now a voter if there is one that is connected to the source, and never a replica below the floor. The finder's script then showed 0.2 s without a commit.
The relay can be farther away while the nearest peer catches up.

Test: `sim.TestReplicaThatFetchesASnapshotIsNoRelay`.
