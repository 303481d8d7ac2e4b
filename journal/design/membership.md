# Changing the nodes of a running cluster

## Problem

Placement was a function of the configuration file: partition p on node p mod n. Any edit of the file moved almost
every replica, and the data directory refused it. Nodes had to be added, removed and replaced under load, with a
crash possible at any step.

## Where the placement lives

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| In the file, reloaded by each node | Needs history to keep replicas in place, and a stale file on one node would delete data |
| A key in the store | Visible to `SCAN`, export and `DEL`, and unreadable exactly when routing needs it |
| A version that the command pushes, highest wins | An interrupted push can be overridden after slots have moved to its new partition |
| One Paxos instance for each version | Chosen. `internal/paxos` existed. Nodes act only on chosen versions, so spreading them needs no care |

The planner is a pure function of the stored membership and the file, and a request runs one step. So there is no job
to resume, the dry run is the same code, and a test can change the file after any step (3,000 random targets).

Partition IDs have gaps. With dense IDs, removing the middle node of five would retire the last partition and also
move the middle one: twice the copying.

## A move is not a wipe

The first idea was that the core handles a move already, as a new incarnation. But a wiped replica is dead, and a
replaced one may be paused or cut off, and return. With three peers hearing the old replica and three the new, both
have a majority, and a read barrier answered by the old one can miss a write that the new one helped to commit. This was
found by reading the proof, not by a test.

Dropping the old replica's messages at a majority is not enough, since a reader that still hears it can complete its
majority with a peer that does not. So each replica message carries its sender's membership version, and a partition has
a minimum. Raising the minimum in the step that stops the old replica would cut every link for as long as the nodes take
to learn of it. It is raised one step later, to a version that all reachable nodes have already.

The old node keeps its store until the successor votes, but drops its log records at once. They would pin the shared log
for the whole catch-up, and the old incarnation must not resume anyway.

## Failures on the way

| Seen | Cause | Fix |
| --- | --- | --- |
| 5 `-NOQUORUM` while a running node was replaced | Presumably that a node without a replica had no peer at another site, so no detour. The drain bug below may have caused them instead | Such a node is a guest of one partition |
| 247 `-NOQUORUM` and 3 s writes while a running site was replaced | Its old nodes changed hosts in mid-move, and meanwhile sent commands to the new, empty replicas | The old node keeps its peers until the move ends: none, and at most 256 ms |
| 2 to 8 `-NOQUORUM` in about half the runs of a drain | The others closed a draining site's streams when they learned of the next epoch, not at its switch time. A stopping node hid that by withdrawing its routes first | It ends its own streams. I first took the passing runs after the guest fix for a cure |
| Steps of 15 s, and a test of 107 s | A fenced replica waited for its request count to reach zero, but a write answered with `-UNKNOWN` never finishes there | Wait at most 3 s: 21 s |
| A model's review found that a node of a lost cluster imposed its higher version on a restored one, which deleted its stores | Versions were compared across foundings. I had left a cluster ID out to keep `init` idempotent | One fixed node draws a founding ID |

## Measured

| Change | Scale | Load average | Time | Mean / p99, floors | Error replies |
| --- | --- | --- | --- | --- | --- |
| 5 to 8 nodes a site | 0.01 | 106 | 63 s | 1.11 / 1.38 | 0 |
| 5 to 8 | 0.01 | 89 | 63 s | 1.12 / 1.53 | 0 |
| 5 to 8 | 0.01 | 195 | 70 s | 1.27 / 1.97 | 0 |
| 5 to 8 | 0.05 | 138 | 83 s | 1.30 / 2.47 | 0 |
| 5 to 8 | 0.05 | 114 | 82 s | 1.30 / 3.09 | 0 |
| 5 to 8 | 0.05 | 232 | 120 s | 2.31 / 8.53 | 4,725 `-OVERLOADED`, 41 `-NOQUORUM`, 4 `-UNKNOWN` |
| None | 0.05 | 229 | | 1.29 / 2.00 | 0 |
| 5 to 4 | 0.01 | 99 | 45 s | 1.11 / 1.28 | 0 |
| Replace a running site | 0.05 | 130 | 8 s of 17 | 1.22 / 1.79 | 0 |

docs/scaling.md has later runs on an idle machine. Growing from 5 to 8 nodes a site took 63 to 70 s at 1% of the on-sale load, nearly all
of it slot handover; adding the nodes and founding the partitions took 3 s. The p99 was 1.38, 1.53 and 1.97 floors, with no
error. At 5% it was 2.47, 3.09 and 8.53 floors, the last with errors. Other jobs held the load average between 89 and 232 on
32 cores, and a run with no change had a p99 of 2.00, so those runs do not separate the change from the machine.
