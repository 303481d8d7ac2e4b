# A replica was made a voter while it was seconds behind

A model that read the code suspected this, and the simulator confirmed it with 3 s of delay on a site's inbound links.
A replica called itself caught up when no peer had unsent data for it. Data in the network, or not yet executed, did not count.

My first fix had the replica compare its stable position with its peers' headers. It failed, because those headers are as old as the data.
Now the voters compare its position with their own, and admit it only within 1.25 s. A site that the majority needs is admitted as before.

Test: `sim.TestReplicaThatIsFarBehindIsNotMadeAVoter`.
