# Review of rolling upgrades

Each run used real processes, once, on 32 cores with a load average of 55 to 85. No latency was measured.

## Found

- **A restore stopped the earlier binaries of a mixed cluster.** A node with the next binary accepted the rows of a finalized cluster's backup, and proposed them under cluster version 1. Both other replicas exited with "cannot decode the write". Rows had no entry in the table of formats. Now they have, and the node refuses them (rule U5). A version in the manifest would not do, since a finalization can overlap a backup. Slot moves are exempt, since their source may learn of a finalization first.
- **The test of the runbook could not pass.** It restarted the nodes before it had installed their binaries.
- **A bare majority does not always leave 482090b.** With the runtime directory on a disk, three of five sites converted their data and then refused service, as after a reboot. The changelog says so, and the runbook now links to it. With the directory on a `tmpfs` they served.

## Checked

Three sites with two nodes each ran transactions over two partitions (two counters, a stream, a set and an expiring key), with a subscriber at each node. The steps were:

1. Upgrade half the nodes, and wipe one node of each binary.
2. Take a backup with each binary, kill the upgraded nodes, and roll them back. The earlier binary restored the later one's backup.
3. Finalize with a node down, and with a node paused. Both were refused.
4. Kill the finalizing node once another has stored a promise. Roll it back, wipe it, repeat the command, and roll back the node with the promise.
5. Finalize during a growth to three nodes a site, and wipe another node.

Of 2,833 transactions, 2,691 were acknowledged, 139 had no connection or lost it, and 3 were refused. None was lost, repeated or partial. No subscription had a gap, and the digests agreed. The checker rejects a lost, a partial and a refused but applied write.

Two canaries of five on the data of 482090b were killed, and returned to that release with every key. Two sites that missed the upgrade refused commands under 482090b, and caught up under the new binary.

113 of the 119 earlier reproduction scripts passed at 90e4b7f6. Three of the others had failed before. `static_cuts_refuse_majority` and `sweep_overloads_partition` failed within 5 s of each other, with `-OVERLOADED`, and each passed one comparison beside 04962e75. `refund_tree_stalls_node` could not load its keys in time with either binary.

## Not checked

- The upgrade of 35 nodes, whose slowest write took 803 ms against a target of 400.
- Sorted runs, collection pages, pieces and their inputs have no row in the table. `StoreState`, `RecordRow` and `Payload` must stand for them, and the test build changes none of their encodings.
