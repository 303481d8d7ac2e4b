# An outage looked healthy

## Symptom

Found by a model that tested the operator's tools. With four of seven sites dead, `status` showed "7 of 7" and exited 0, and Prometheus had no critical alert.
With one of two partitions dead, the status page said "Serving". `CLUSTER INFO` always said `ok`. At 358d835 the page had also been seen green with 95% of
the commands refused, and with a round trip for a cut link.

## Cause

Each report repeated the last thing that it knew. Live sites came from the latest epoch, which cannot change without a majority. The delay matrix keeps old values for the
planner. The verdict skipped a partition without a report, and ignored refusals. Both alerts on quorums needed a ready node or a connected client.

## Fix

- A replica that does not serve counts only the voters that it hears. One that serves keeps the epoch's list, since a site behind a cut link still votes through a relay.
- `status` exits 1 unless every partition serves clients. That includes a cluster before `init`, which a node cannot tell from a partition that has lost its disks.
- A probe names the sites that its sender hears (format 4), so a third site also learns of a cut. Operators see a round trip only for a link that carries probes.
- The page is red for a partition without a report once every node has been polled, and grey before. Refusals and restores count too.
- `OnetripClusterDown` fires on the absence of a ready node. `OnetripPartitionDown` compares the number of coordinators with that of partitions.
- `CLUSTER INFO` counts the slots without a route, and then says `degraded`.
- A replica that claims to serve, but whose stable position stands still for 5 s, counts as not serving in `/readyz`, `status`, the page and the metrics. A model that reviewed the replication code
  found such a state: with the remaining links in a line, an epoch was sealed and got no successor. Routing and `CLUSTER INFO` [use this rule too](stalled-replica-is-advertised.md).

## Rejected

- `cluster_state:fail`. By its source, ioredis then disconnects and keeps its commands queued, also those for healthy partitions. It accepts every other value.
- A metric of the router's unreachable slots for the alert. In a large site, links are opened on demand, so an idle node knows nothing of a dead partition.
  For the same reason, `CLUSTER INFO` there covers only the node's own partitions and those that its clients used in the last 10 s.

## Cost

One or two bytes a probe, and two series a node.

## Tests

`TestReportsShowDeadPartitionAndDeadMajority`, `TestCutLinkHasNoRoundTripAtAnyNode`, `TestPageVerdict`, `TestServingReplicaWithoutProgressIsStalled`, `TestStatusCheckFailsUnlessEveryPartitionServesClients` and `TestAlertRules`.
