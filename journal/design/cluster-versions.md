# Cluster versions

## Problem

Every wire format had to be equal on all nodes, so each upgrade stopped the cluster. A node that had tried a new binary alone could not return to 482090b.

## Decisions

The rejected options were reasoned about, and not built, unless stated.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How encoders learn the version | One atomic value for the process. `replica` gets it as an option | A handle for each node passes through nine packages. Its gain would be real mixed formats in the node simulator, which now only claims ranges. A first attempt read the value inside `replica`, which the architecture test refused |
| What selects rows and commands | The payload's version | The node's version differs between replicas while a finalization spreads, and in a replay |
| A rollback during a finalization | A durable promise at each node, which any successor of the membership ends | Checking and then proposing lets a majority return in between. A permanent promise makes a refused finalization irreversible |
| Leaving 482090b | Open neither log nor store until a majority answers | Writing each released format until the join needs a second mode in every encoder. The cost of the choice is that a large store opens only after the majority has started |
| An outdated binary on an empty disk | Refuse its links but not its calls, so that the membership stops it with the remedy | Exiting on a refused handshake lets a node of a lost cluster stop a good one |

## What failed

- A finalization beside a reconfiguration lost its ballot and left its promises binding. It now tries three times.
- The pieces of a transaction get their time bounds at different replicas, and each ran the program by its own payload version. An input also encoded the active version. Inputs now carry each version, and the highest applies.
- A node that fails while it serves leaves goroutines, which the simulator does not allow. The emptied disk is therefore tested on real processes.

## Measurements

Each is one run of the booking workload that upgrades all nodes, returns half, upgrades those again and finalizes. The load avoids a node while its `/readyz` fails.

| Cluster | Load | Failed commands | Slowest write |
| --- | --- | --- | --- |
| Simulated, 5 sites of ring7 with 2 nodes, `drain_delay` 200 ms | 100 writes/s | 0 | Within 400 ms |
| 35 processes and the load on 3 shared cores, ring7, `drain_delay` 1 s, 0.3% stolen | 300 writes/s, 800 reads/s | 0 | 803 ms; p99 228 ms; 258 ms around the finalization |

The second misses the target of 400 ms. Its 69 restarts took 235 s, of which 15 had a write above 400 ms. So had 8 of the following 124 s, without any restart.
The cores were nearly 90% busy in a sample during the restarts. That points to the processors, but no run on more cores has confirmed it:

```sh
go test ./test/faults -run UpgradeOf35 -v -timeout 20m -upgrade-scale 0.002
```
