# Journal

Each entry records a problem, the options that were tried with their numbers, and what failed. It describes the code of its time, in the terms of its time.
[Targets](targets.md) has each target's measured value. `scripts/index-journal.sh` writes this page.

## Design decisions

- [Admission under overload](design/admission.md)
- [A check of backups under the mixed load](design/backup-check.md)
- [A backup is one consistent cut](design/backup-cut.md)
- [The baseline](design/baseline.md)
- [The batching interval](design/batching-interval.md)
- [How the benchmark checks answers](design/benchmark-checks.md)
- [The benchmark's load generator](design/benchmark-generator.md)
- [The benchmark's tests on a stalled machine](design/benchmark-test-clock.md)
- [Blocking pops](design/blocking-pops.md)
- [Executing a booking write](design/booking-execution.md)
- [Where a booking write's latency goes](design/booking-latency.md)
- [The booking workload against its targets](design/booking-measurements.md)
- [Booking recipes](design/booking-recipes.md)
- [The roofline of the booking workload](design/booking-roofline.md)
- [The booking workload and its checker](design/booking-workload.md)
- [Overlapping cache misses](design/cache-misses.md)
- [The CPU of a cart](design/cart-cpu.md)
- [The memory of a replica that catches up, and of long values](design/catch-up-memory.md)
- [The change feed](design/change-feed.md)
- [Each checkpoint carries its slots, restore phase and time](design/checkpoint-summary.md)
- [Which steps of CI overlap](design/ci-step-overlap.md)
- [Client connections: pipelining, memory bounds and CPU](design/client-connections.md)
- [A holdover for each node](design/clock-holdover.md)
- [A cluster time that follows no fast slew](design/clock-slews.md)
- [A cluster time that follows no step of the wall clocks](design/clock-steps.md)
- [DBSIZE and SCAN through cluster clients](design/cluster-key-counts.md)
- [What grows with the cluster](design/cluster-size.md)
- [Cluster version 3](design/cluster-version-3.md)
- [Cluster versions](design/cluster-versions.md)
- [Reads of rows that are only on disk](design/cold-reads.md)
- [The commands of collections](design/collection-commands.md)
- [Collections in the executor, the sweep and transfers](design/collection-rows.md)
- [Collections as counted B+trees of rows](design/collections.md)
- [The command executor: payloads and working copies](design/command-executor.md)
- [A registry of commands, with typed replies](design/command-registry.md)
- [Compaction under the full load](design/compaction-pacing.md)
- [Congestion control on peer connections](design/congestion-control.md)
- [Continued forecasts](design/continued-forecasts.md)
- [One coordinator, named by the epoch](design/coordinator.md)
- [The protocol core](design/core-design.md)
- [Overload on slow nodes](design/credit-throttle.md)
- [Backup, restore, export and import](design/data-transfers.md)
- [Audit log, slow log and statistics by command](design/diagnosis.md)
- [One generator a site](design/distributed-benchmark.md)
- [Draining a node](design/drain.md)
- [Comparing with etcd on the same delays](design/etcd-comparison.md)
- [Scripts carry their source, and access only declared keys](design/eval.md)
- [Evicted rows, and the store's share of a booking](design/evicted-rows.md)
- [An import that succeeds equals its source](design/exact-imports.md)
- [Executing in batches, beside the loop](design/execution-batches.md)
- [Expiry and refunds](design/expiry-and-refunds.md)
- [Expiry by an interval](design/expiry-interval.md)
- [When to seal](design/failure-policy.md)
- [A faster resize](design/fast-resize.md)
- [Fault tests on real processes](design/fault-tests.md)
- [Stacks, threads and locks under load](design/fiber-stacks.md)
- [One window at the pace of a majority](design/flow-control.md)
- [The cost of a client's request](design/front-end.md)
- [Deadlines from a node whose clocks all stood still](design/frozen-clocks.md)
- [Proposals far ahead of the clock](design/future-proposals.md)
- [A Go client](design/go-client.md)
- [Guards for sold-out holds](design/guards.md)
- [Separating the guides from the reference](design/guides-and-reference.md)
- [Hot and cold rows](design/hot-and-cold-rows.md)
- [Reads of hot keys](design/hot-reads.md)
- [Other shows beside an overloaded one](design/hot-slot-isolation.md)
- [Huge pages for the Go heap](design/huge-pages.md)
- [Idle connections at the limit](design/idle-connections.md)
- [The cost of an idle node](design/idle-cost.md)
- [Rows in place](design/in-place-rows.md)
- [The cost of ordering a proposal](design/key-owners.md)
- [Key patterns are checked at the client's node, and travel with scripts and tokens](design/key-permissions.md)
- [Large payloads on slow links](design/large-payloads.md)
- [Live migration from Redis](design/live-migration.md)
- [The local cluster's supervisor](design/local-cluster.md)
- [Local reads](design/local-reads.md)
- [The log's layout](design/log-layout.md)
- [Small commands on long values](design/long-values.md)
- [A lost write with a token is sent again](design/lost-writes.md)
- [The Lua runtime is our own interpreter](design/lua-runtime.md)
- [Small commands on many long values](design/many-long-values.md)
- [A million keys expire or are deleted](design/mass-deletions.md)
- [Measured costs and credits](design/measured-costs.md)
- [Changing the nodes of a running cluster](design/membership.md)
- [The memory-resident row table](design/memory-table.md)
- [Message cadence](design/message-cadence.md)
- [All features and faults in one simulation](design/mixed-load-simulation.md)
- [Monitoring without slowing the event loop or the cluster](design/monitoring.md)
- [Moving slots between partitions](design/moving-slots.md)
- [Mutation checks and bounded exploration](design/mutation-checks.md)
- [One demanding client](design/neighbours.md)
- [Package node is only assembly](design/node-is-only-assembly.md)
- [Simulating whole nodes](design/node-simulation.md)
- [Offsets, and the `auto` optimizer](design/offsets-and-auto.md)
- [One computation of health](design/one-health-computation.md)
- [One command for a whole transaction](design/onetrip-exec.md)
- [Lag as the limiter's signal, and two faults of slow links](design/overload-lag.md)
- [Packages](design/packages.md)
- [Frequent packet loss](design/packet-loss.md)
- [Parallel backup tests](design/parallel-backup-tests.md)
- [The peak of one partition, and the CPU outside storage](design/peak-throughput.md)
- [One estimate of each peer's delay](design/peer-delay.md)
- [Pinned slots](design/pinned-slots.md)
- [Building the next batch while one runs](design/pipelined-batches.md)
- [Point-in-time recovery](design/point-in-time-recovery.md)
- [Prefetch bursts, and other changes to today's layers](design/prefetch-bursts.md)
- [The limits of a process](design/process-limits.md)
- [Batching under processor contention](design/processor-contention.md)
- [An archive for stable proposals](design/proposal-archive.md)
- [Probes and the protocol clock](design/protocol-clock.md)
- [Pub/sub and keyspace notifications](design/pubsub.md)
- [Reads and the partition's loop](design/reads-and-the-loop.md)
- [Runs on real machines](design/real-machines.md)
- [A refund is bound to one incarnation of its counter](design/refunds-are-bound-to-an-incarnation.md)
- [`trust-disk` refuses a copy](design/refusing-copies.md)
- [Verdicts from another site](design/relayed-verdicts.md)
- [The structure of the replica](design/replica-structure.md)
- [The allocations of replication](design/replication-allocations.md)
- [One deadline for each request](design/request-deadline.md)
- [The CPU of a request's path](design/request-path-cpu.md)
- [Restarting with 12 million keys](design/restart-time.md)
- [Restarted replicas](design/restarted-replicas.md)
- [Barriers for a restore to a time](design/restore-barriers.md)
- [Refusing clients during a restore](design/restore-phase.md)
- [A site that fails and returns at peak](design/return-at-peak.md)
- [A site that returns, and a sale that opens](design/returning-site.md)
- [The roofline of the full load](design/roofline.md)
- [Forwarding commands](design/router.md)
- [Threads that wait beside idle processors](design/run-queue-waits.md)
- [A replica and a copy of its disk run at once](design/running-disk-copies.md)
- [Saturation](design/saturation.md)
- [The scheduler and the transactions as packages](design/scheduler-and-transaction-packages.md)
- [Witnesses, advance closes, early votes and mixtures](design/scheme-trade-offs.md)
- [A second path against packet loss](design/second-path.md)
- [TLS and logins](design/security.md)
- [Shard addresses that show the owners](design/shard-topology.md)
- [One test binary for many mutants](design/shared-mutant-binaries.md)
- [The deterministic simulator](design/simulator.md)
- [Links that carry less than the load](design/slow-links.md)
- [A slow replica stands by](design/slow-replica.md)
- [A slow replica keeps voting, and redirects its clients](design/slow-replicas-keep-voting.md)
- [RENAME, INCRBYFLOAT, KEYS, TIME, ROLE and WAIT](design/small-commands.md)
- [Sorted layers instead of Pebble](design/sorted-layers.md)
- [An overload that ends with its cause](design/stable-overload.md)
- [Epochs under static cuts](design/static-cuts.md)
- [Steady routes and epochs beside slow replicas](design/steady-routes.md)
- [Stolen time at every site](design/stolen-time.md)
- [The store and the overlay](design/store-and-overlay.md)
- [The store with a full cache](design/store-steady-state.md)
- [Streams](design/streams.md)
- [The expiry sweep](design/sweep.md)
- [Threads and wake-ups on shared machines](design/threads-on-shared-machines.md)
- [The token table and the token bound](design/token-table.md)
- [Exact WATCH, and a RESOLVE that does not guess](design/tokens-and-watch.md)
- [Executing a transaction across partitions](design/transaction-execution.md)
- [Routing transactions and reads across partitions](design/transaction-routing.md)
- [Transactions across partitions: the protocol](design/transactions-across-partitions.md)
- [Transfer by difference](design/transfer-by-difference.md)
- [Transport and injected delay](design/transport-and-injected-delay.md)
- [A script with undeclared keys conflicts with its whole slot](design/undeclared-script-keys.md)
- [The restore phase of an earlier release is unknown until it is confirmed](design/unknown-restore-phase.md)
- [CHECK or TOKEN without MULTI, and refusals of resent writes](design/unqueued-guards.md)
- [Unreadable data](design/unreadable-data.md)
- [Flushes without a sync](design/unsynced-flushes.md)
- [Verdicts of separable transactions](design/verdicts.md)
- [The version table](design/version-table.md)
- [Thread wake-ups](design/wakeups.md)
- [The witness optimum, and which facts to require](design/witness-synthesis.md)

## Reviews and independent checks

- [Review of the fixes of access control, diagnostics and listings](reviews/access-and-diagnostics-fixes.md)
- [Review of the barriers, the change feed and the pause of writes](reviews/barriers-feed-and-pause.md)
- [Cases on an idle machine](reviews/cases-on-an-idle-machine.md)
- [Audit of the documented limits](reviews/caveat-audit.md)
- [Review of chained reads, lost pieces, `KEYS` and malformed pages](reviews/chained-reads-and-lost-pieces.md)
- [Review of the fixes for clients, listings and the order of reads](reviews/client-fixes-and-read-order.md)
- [Review of `onetrip_exec`, the routing refusals and the phpredis workaround](reviews/clients-and-onetrip-exec.md)
- [Clients, connectors and the forms of commands](reviews/clients-at-05be01f4.md)
- [Review of seven fixes for clock faults](reviews/clock-fault-fixes.md)
- [The lower end of a site that missed a step back, and three impossibility arguments](reviews/clock-lower-end.md)
- [Independent test of clock steps, refunds and tokens](reviews/clock-steps-refunds-and-tokens.md)
- [Reading the code as a newcomer](reviews/code-audit.md)
- [Review of collections and blocking pops](reviews/collections.md)
- [Replication and storage at 05be01f4](reviews/core-at-05be01f4.md)
- [What the fixes after 05be01f4 cost together](reviews/cost-of-the-fixes-after-05be01f4.md)
- [What the fixes cost on the booking workload](reviews/cost-of-the-fixes.md)
- [Review of the sweep's conversion of deadlines, and of the test for phpredis's prefix](reviews/deadline-conversion-pass-and-prefix-guard.md)
- [Review of the fixes of deadlines and clocks](reviews/deadlines-and-clocks.md)
- [Review of deltas in slot moves, timed scripts and transactions of 8,192 keys](reviews/deltas-sampling-and-wide-transactions.md)
- [Review of unknown writes, restored disks, the narrower interval and `INFO`](reviews/disks-and-unknown-writes.md)
- [Review of four fixes for clock faults](reviews/distant-lower-ends-moved-tokens-and-cart-starts.md)
- [The documents contradicted one another](reviews/documents-contradict-one-another.md)
- [Review of duplicates, early offers and relayed verdicts](reviews/duplicates-offers-and-relayed-verdicts.md)
- [Review of EVAL](reviews/eval.md)
- [Review of the fixes in execution and storage](reviews/execution-and-storage-fixes.md)
- [Review of the executor's batches, priority and fingerprints](reviews/executor-priority.md)
- [Review of the seal conditions and the varying request timeout](reviews/failover-and-request-timeout.md)
- [Review of the fixes for failovers, processor overload and late reads](reviews/failover-overload-and-late-reads.md)
- [Review of the fast resize, pins, guards and duplicates](reviews/fast-resize-pins-and-guards.md)
- [Independent check of credits, slot pacing and slow syncs](reviews/flow-control.md)
- [Review of the fixes in the front end](reviews/front-end-fixes.md)
- [The independent check of the booking flow](reviews/independent-check-booking.md)
- [The independent check of the commands added after 482090b](reviews/independent-check-new-commands.md)
- [The independent check of the promises](reviews/independent-check.md)
- [Review of five fixes for backups and salvages](reviews/last-pieces-follower-clocks-and-stopped-stores.md)
- [Review of the step to a partner's clock, and of two refusals](reviews/late-clock-and-token-fixes.md)
- [Review of the fixes for libraries, and of five earlier commits](reviews/library-fixes.md)
- [Review of the listings at a cut, and of rows O3 to O7](reviews/listings-and-outages.md)
- [Review of `import --follow`](reviews/live-migration.md)
- [Four open liveness findings](reviews/liveness-findings.md)
- [Review of local reads](reviews/local-reads.md)
- [Review of the master of ioredis without its library name](reviews/master-of-unnamed-ioredis.md)
- [Test of the fixes for missing pages, restore versions, digest ties and mappings](reviews/missing-pages-and-restore-versions.md)
- [The full load on separate machines](reviews/mission-load-on-machines.md)
- [Following the operations guide](reviews/operations-walk-through.md)
- [Review of the fixes of salvage, change logs, import and disk proofs](reviews/operator-tool-fixes.md)
- [Test of the operator's tools at 05be01f4](reviews/operator-tools-at-05be01f4.md)
- [Review of the order after `-UNKNOWN`](reviews/order-after-unknown.md)
- [Review of the fixes of outages](reviews/outage-fixes.md)
- [Owners, the Go client, `slots top` and cluster version 3](reviews/owners-go-client-and-version-3.md)
- [Review of key patterns, the role monitor and diagnosis](reviews/permissions-and-diagnosis.md)
- [Review of two fixes for late refusals](reviews/piece-window-and-expired-throttle.md)
- [Review of `backup --follow` and `restore --until`](reviews/point-in-time-recovery.md)
- [Raised bounds and weak tests](reviews/raised-bounds.md)
- [Review of the command registry, the range commands and the Lua runtime](reviews/registry-and-lua-runtime.md)
- [Review of three repairs: partner clocks, go-redis and ioredis](reviews/repairs-of-partner-clocks-and-clients.md)
- [Review of restarted transactions, and of the readers of absolute deadlines](reviews/restarted-transactions-and-absolute-deadlines.md)
- [Review of delayed execution](reviews/review-of-delayed-execution.md)
- [Review of the tests that were replaced after 358d835](reviews/review-of-replaced-tests.md)
- [Review of the rollback rules](reviews/review-of-rollback-rules.md)
- [Review of the storage and execution changes](reviews/review-of-storage-changes.md)
- [Review of rolling upgrades](reviews/rolling-upgrades.md)
- [The tests that CI leaves out](reviews/runs-outside-ci.md)
- [Safety review of handover, membership, transfers and the new fast paths](reviews/safety-review.md)
- [Review of a salvage's dates and of returning replicas](reviews/salvage-dates-and-returning-replicas.md)
- [Review of logged inputs, proofs across releases, relayed cuts and three fixes of transfers](reviews/salvage-proofs-and-cut-relays.md)
- [Salvage, token and audit fixes](reviews/salvage-token-and-audit-fixes.md)
- [Review of scripts behind pipelined reads, BullMQ's retries and phpredis's prefix](reviews/script-order-and-library-refusals.md)
- [Review of undeclared script keys and the layout of Lua tables](reviews/scripts-with-undeclared-keys.md)
- [One share on seven machines](reviews/seven-machines.md)
- [Review of the topology at shard addresses, refused slots, and two fixes of commands](reviews/shard-handshakes-and-refused-slots.md)
- [Review of the fixes of slot moves and of the order of reads](reviews/slot-moves-and-read-order.md)
- [Review of the sorted layers and of transfers by difference](reviews/sorted-layers.md)
- [Review of the status page and the health](reviews/status-page-and-health.md)
- [Review of the compaction fix, change files and object reuse](reviews/storage-and-reuse.md)
- [Review of streams, pub/sub and keyspace notifications](reviews/streams-and-pubsub.md)
- [Suspected wrong answers that were none](reviews/suspected-wrong-answers.md)
- [Review of the step to a suspended timestamp, offer timeouts and a late resumption](reviews/suspended-step-offer-timeouts-and-late-resumption.md)
- [Targets, misses and earlier runs up to the third release](reviews/targets-and-earlier-runs.md)
- [Review of the fix for times across partitions, and of two repairs](reviews/time-across-partitions.md)
- [Review of token scopes, long tokens, `TIME` in scripts and the limits](reviews/token-scopes-and-script-time.md)
- [Review of transactions across partitions](reviews/transactions.md)
- [Review of upgrades, imports, salvage and packages](reviews/upgrades-imports-and-salvage.md)
- [Verdicts on real processes](reviews/verdicts-on-real-processes.md)
- [Version gating and changed tests, from bce75fd3 to 351318ec](reviews/version-gating-and-changed-tests.md)
- [Review of watched reads of one slot, moved tokens and replaced tests](reviews/watched-reads-and-moved-tokens.md)
- [Where the time goes at full size](reviews/where-the-time-goes.md)
- [The window, redirection and reads from disk](reviews/window-and-redirection.md)
- [The phases of a write at full size](reviews/write-phases-at-full-size.md)

## Bugs

- [After `accept-time` moves a partition back, RESOLVE settles no new token](bugs/accept-time-back-makes-resolve-forget.md)
- [`accept-time` moved an absolute deadline](bugs/accept-time-moves-absolute-deadline.md)
- [`redis.acl_check_cmd` panicked in the compilation of `EVAL`](bugs/acl-check-in-token-probe.md)
- [`scheme set` and `verify` failed when a partition was deleted](bugs/admin-commands-fail-during-shrink.md)
- [Admission refused after 333 ms, and its throttle outlasted an overload](bugs/admission-sheds-early.md)
- [redis-py's asyncio cluster client does not fail over](bugs/asyncio-client-keeps-replica-role.md)
- [A returning replica took a snapshot although its peers had the log](bugs/backlog-starves-later-streams.md)
- [A restore or a slot move after a jump of the time lost tokens](bugs/backup-after-jump-loses-tokens.md)
- [A backup during a restore was empty, with exit status 0](bugs/backup-during-restore-is-empty.md)
- [A backup without its change log counted as intact, and none had the notification setting](bugs/backup-lacks-change-log-or-setting.md)
- [A finished backup was gone after a power loss](bugs/backup-lost-after-power-loss.md)
- [A backup's manifest was readable by everyone](bugs/backup-manifest-is-readable.md)
- [A backup at a restarted node reorders a hold and its counter](bugs/backup-reorders-deadlines.md)
- [A backup test asked one node for a deadline that another had set](bugs/backup-test-reads-deadline-of-another-node.md)
- [The booking checks miss lost orders, half holds and wrong counter replies](bugs/bench-misses-lost-orders.md)
- [Writes to a large bitmap ended a following backup](bugs/bitmap-writes-end-following-backup.md)
- [A blocked coordinator was never replaced, and a panic could hang](bugs/blocked-coordinator-is-never-replaced.md)
- [Blocked clients are in no memory budget](bugs/blocked-readers-exceed-memory.md)
- [`reconfigure` counted a blocked replica as redundancy](bugs/blocked-replica-counts-as-redundancy.md)
- [A node with a blocked disk stayed ready and failed its clients](bugs/blocked-replica-stays-ready.md)
- [`XREAD BLOCK` with the ID `+` skips entries](bugs/blocking-read-of-last-entry-skips-entries.md)
- [A blocking read of a long key hangs](bugs/blocking-read-of-long-key-hangs.md)
- [Promised bounds that the code exceeds](bugs/bounds-that-the-code-exceeds.md)
- [A log write without direct I/O blocks the fibers](bugs/buffered-log-write-blocks-fibers.md)
- [A bulk load made the slowest site refuse all of its commands](bugs/bulk-load-starves-slowest-site.md)
- [BullMQ records successful jobs as failed after a brief refusal](bugs/bullmq-fails-successful-job-after-refusal.md)
- [A burst of scripts that had become long stalled a partition](bugs/burst-of-long-scripts-stalls-partition.md)
- [Scripts of a long burst shared results of TIME](bugs/burst-of-scripts-shares-time.md)
- [A burst on a large value is sometimes refused on a busy host](bugs/burst-on-large-value-evicts-origin.md)
- [The last holds of a burst took three round trips](bugs/burst-outdates-its-stamps.md)
- [A cache of about 64 GiB would exhaust `vm.max_map_count`](bugs/cache-exhausts-map-count.md)
- [Cached scripts exceed a node's memory](bugs/cached-scripts-exceed-memory.md)
- [`onetrip_exec` published a notification about another user's key](bugs/call-publishes-forbidden-notification.md)
- [A pipelined cart is reordered at shard addresses](bugs/cart-is-reordered-at-shard-addresses.md)
- [The seats of one cart got different deadlines](bugs/cart-seats-get-different-deadlines.md)
- [Carts get -NOQUORUM although every partition has a majority](bugs/carts-get-noquorum-with-a-majority.md)
- [A census stops all writes for seconds](bugs/census-stalls-writes.md)
- [A pipeline of chained reads and writes is slow, or refused](bugs/chained-reads-are-refused.md)
- [A `CHECK` of a key that is a suffix of the written key is refused](bugs/check-of-a-suffix-key-is-refused.md)
- [Clients held memory that no budget counted](bugs/clients-exceed-node-memory.md)
- [Cliffs of certificates, subscribers and streams](bugs/cliffs-of-certificates-subscribers-and-streams.md)
- [`OnetripClockSkew` missed skews above its threshold](bugs/clock-skew-alert-is-late.md)
- [With an asymmetric link, one wrong clock misdated writes](bugs/clock-skew-enters-protocol-lag.md)
- [A waiter that has closed still pops](bugs/closed-waiter-pops-member.md)
- [Cluster clients kept using a dead node](bugs/cluster-client-keeps-dead-node.md)
- [Cluster clients stay with a silent node](bugs/cluster-client-keeps-silent-node.md)
- [At shard addresses, a library sends one key's `ONCE` writes to different nodes](bugs/cluster-client-reorders-once.md)
- [The cluster time jumped ahead after most sites rebooted](bugs/cluster-time-jumps-after-reboots.md)
- [`reconfigure` and `trust-disk` never timed out](bugs/commands-never-time-out.md)
- [Two different commands shared a token's reply](bugs/commands-share-token-reply.md)
- [Concurrent calls share one random result or one TIME](bugs/concurrent-calls-share-results.md)
- [Two exports that appended to one file lost lines](bugs/concurrent-exports-lose-lines.md)
- [Concurrent `KEYS` got `-NOQUORUM` while one node was down](bugs/concurrent-listings-were-refused.md)
- [Concurrent `scheme set` commands did not return](bugs/concurrent-scheme-sets-do-not-return.md)
- [Wrong deadlines while the sites disagreed on the time](bugs/conditional-expire-in-open-interval.md)
- [`CONFIG GET` with a long pattern blocked a node](bugs/config-get-blocks-node.md)
- [Connection commands accept arguments that Redis refuses](bugs/connection-commands-differ-from-redis.md)
- [Many connections on a slow detour got unknown outcomes](bugs/connections-exceed-detour-lease.md)
- [Two unfinished imports each demanded `--continues` of the other](bugs/continued-imports-demand-each-other.md)
- [The conversion of an earlier store needs more space than documented](bugs/conversion-needs-more-space.md)
- [A longer route refused costly operations of light connections](bugs/costly-operation-is-shed.md)
- [A crash directly after a reply hid a lost write](bugs/crash-after-reply-hides-lost-write.md)
- [A crash during the transfer of a log counted as a lost disk](bugs/crash-during-log-transfer.md)
- [A crash lost audit records](bugs/crash-loses-audit-records.md)
- [A script that replies `-CROSSSLOT` keeps its earlier writes](bugs/crossslot-script-keeps-writes.md)
- [A cut had only the later of two unrelated writes](bugs/cut-has-later-of-unrelated-writes.md)
- [One cut link blocked a reconfiguration](bugs/cut-link-blocks-reconfiguration.md)
- [A resumed move chose a damaged copy of the log](bugs/damaged-log-copy-is-chosen.md)
- [A site with a delegate was limited to about 2,200 writes a second](bugs/delegate-limits-its-site.md)
- [Keys whose long values were deleted keep slowing pipelines](bugs/deleted-long-values-slow-pipelines.md)
- [Deleted values keep their disk space](bugs/deleted-values-keep-disk-space.md)
- [A short stall refused a command while a majority served](bugs/detour-refused-after-short-stall.md)
- [An idle cluster refused a pipeline that went through another site](bugs/detour-refuses-pipeline.md)
- [A busy site's detour took up to three round trips](bugs/detour-takes-three-round-trips.md)
- [A healthy site sent writes to the site that had just failed](bugs/detour-to-silent-site.md)
- [Diagnostics showed secrets, omitted patterns, and needed too high a role](bugs/diagnostics-show-secrets.md)
- [Without a most common digest, `status` named the intact site](bugs/digest-tie-names-intact-site.md)
- [Reads of several slots fall behind on an idle cluster](bugs/disjoint-reads-fall-behind.md)
- [Distant sites kept the rows of every expired key](bugs/distant-sites-keep-tombstones.md)
- [A read that a slot move divided crashed its node, or saw a later write](bugs/divided-read-crashes-router.md)
- [The documented restart and upgrade failed](bugs/documented-procedures-fail.md)
- [Five documented recipes went wrong](bugs/documented-recipes-go-wrong.md)
- [A drain, `QUIT` or a protocol error discarded the replies of executed writes](bugs/drain-discards-replies.md)
- [No binary could finish a restore that 05be01f4 had tried to resume](bugs/earlier-binary-breaks-restore.md)
- [Around a change of scheme, the earlier epoch's writes were dated by the new scheme](bugs/earlier-epoch-is-dated-by-latest-scheme.md)
- [A node that restarts with an earlier file dials an old peer address](bugs/earlier-file-overrides-peer-address.md)
- [An ended counter returned while the sites disagreed on the time](bugs/elapsed-counter-is-recreated.md)
- [An overdue counter took a later hold's refund with it](bugs/elapsed-counter-loses-later-refund.md)
- [Empty elements evade the limit on a reply](bugs/empty-elements-evade-reply-limit.md)
- [`reconfigure` made an empty node join a lost cluster](bugs/empty-node-joins-lost-cluster.md)
- [An empty node did not join after another node's address changed](bugs/empty-node-misses-address-change.md)
- [The cached inputs of transactions exceeded a small node's memory](bugs/exchange-caches-exceed-memory.md)
- [A replica that could not serve kept its requests](bugs/excluded-replica-keeps-requests.md)
- [A pipeline that alternates `EXISTS` and `SUNION` is refused](bugs/exists-before-sunion-is-refused.md)
- [An expired counter returned, and keys with one deadline expired in part](bugs/expired-counter-returns.md)
- [An export and its import revived an ended sale's counter](bugs/export-revives-ended-counter.md)
- [An export of a first-release cluster shortened holds](bugs/export-shortens-holds.md)
- [A failed backup left its manifest](bugs/failed-backup-leaves-manifest.md)
- [A transaction that got -CHECKFAILED committed later](bugs/failed-check-commits-later.md)
- [A failed sync of a store's directory panics](bugs/failed-directory-sync-panics.md)
- [One node's failure during a vote blocked every later change](bugs/failed-vote-blocks-repair.md)
- [A failed write of a membership vote was silent](bugs/failed-vote-write-is-silent.md)
- [A refused `WATCH` aborted an unrelated later transaction](bugs/failed-watch-aborts-next-transaction.md)
- [Writes took over a second when two sites were cut off](bugs/failover-from-two-silent-sites-takes-a-second.md)
- [A failover on long links fails commands at other sites](bugs/failover-on-long-links-fails-commands.md)
- [Three failures during a planned switch refused commands elsewhere](bugs/failure-during-switch-refuses-commands.md)
- [A short pause at the fallback site stalled transactions until they were refused](bugs/fallback-pause-stalls-transactions.md)
- [A coordinator that restarted during a cut kept the fallback scheme](bugs/fallback-stays-after-restart-with-cut-link.md)
- [The cause of a failed start was not a log record](bugs/fatal-error-is-not-a-log-record.md)
- [The simulator had no fault during the founding](bugs/faults-during-founding.md)
- [`upgrade finalize` succeeds while a node still has cluster version 1](bugs/finalization-succeeds-without-a-node.md)
- [The first commands of a TLS connection failed at once](bugs/first-tls-commands-fail.md)
- [The first upgraded node makes other nodes refuse pipelined MGETs](bugs/first-upgraded-node-refuses-reads.md)
- [One wrong clock at the followed site shifted a partition's times](bugs/follower-corrects-clock-skew-twice.md)
- [A followed backup covers no time while one partition's clocks are far ahead](bugs/follower-covers-no-time-under-wrong-clocks.md)
- [`backup --follow` waited indefinitely for nodes that were gone](bugs/follower-keeps-outdated-addresses.md)
- [`backup --follow` needed a majority of the nodes](bugs/follower-needs-majority-of-nodes.md)
- [A node without a replica passed `/readyz` while cut off](bugs/forwarding-node-stays-ready.md)
- [The delegate of a frozen epoch looks delayed for good](bugs/frozen-delegate-looks-delayed.md)
- [A full disk repeats a snapshot transfer](bugs/full-disk-repeats-snapshot.md)
- [valkey-glide and node-redis lose the guard of a transaction](bugs/glide-and-node-redis-lose-guards.md)
- [A library can separate a write from its guard, or send it twice](bugs/guard-on-another-connection.md)
- [Headers grow with every epoch while a site is down](bugs/headers-grow-with-epochs.md)
- [Healthy sites fail commands when two other sites fail](bugs/healthy-sites-fail-commands-after-two-failures.md)
- [`/healthz` was silent while a node opened its data](bugs/healthz-silent-during-start.md)
- [A hold lasted two round trips too long, or took two to commit](bugs/hold-lasts-two-round-trips-too-long.md)
- [Two clock faults that still end holds early](bugs/holds-end-early-after-clock-faults.md)
- [One hung disk gives carts at its site `-NOQUORUM`](bugs/hung-disk-gives-carts-noquorum.md)
- [A hung disk stalled an import for 38 s](bugs/hung-disk-stalls-transfer.md)
- [A node whose disk hung could not be replaced](bugs/hung-node-cannot-be-replaced.md)
- [An idle cluster answered `-OVERLOADED` after a fault](bugs/idle-cluster-answers-overloaded.md)
- [An idle node refused the rest of a pipeline that it was answering steadily](bugs/idle-node-refuses-steady-pipeline.md)
- [An idle partition refused a burst that the second release served](bugs/idle-partition-refuses-burst.md)
- [The first reads after an idle time waited for a far site](bugs/idle-read-waits-for-far-site.md)
- [An unreachable TLS client delayed a drain](bugs/idle-tls-client-delays-drain.md)
- [Releases by `EXPIRE seat 0` make pipelines time out](bugs/immediate-expiries-stall-pipelines.md)
- [A resumed import stored collections without their pages, and one write stopped every replica](bugs/import-adopts-freed-pages.md)
- [An import merged keys with invalid UTF-16](bugs/import-alters-invalid-utf16.md)
- [An import reset a held counter, and changed what it could not copy](bugs/import-copies-inexactly.md)
- [An import deleted the keys of another source](bugs/import-deletes-keys-of-another-source.md)
- [An import failed if a hold of a counter with a fraction was due](bugs/import-fails-on-fractional-counter.md)
- [An import from a stalled Redis replica exited 0 with an old value](bugs/import-from-stalled-replica.md)
- [An import missed a change of the file on standard input](bugs/import-misses-change-on-standard-input.md)
- [An import overwrote a hold's decrement, and exited 0](bugs/import-misses-ended-hold.md)
- [An import replaced a newer acknowledged write](bugs/import-overwrites-newer-write.md)
- [An import revived the refund of an ended sale](bugs/import-revives-ended-refund.md)
- [An import sent the Redis password in clear text](bugs/import-sends-password-in-clear-text.md)
- [An interrupted import stopped refunds](bugs/import-stops-refunds.md)
- [Imported slots got no refunds while their source had no majority](bugs/imported-slots-are-not-swept.md)
- [A partition's inbox has no bound on its bytes](bugs/inbox-exceeds-memory.md)
- [`redis-cli --stat` shows no keys](bugs/info-lacks-key-count.md)
- [A repeated `init` turned a lost partition into an empty one](bugs/init-empties-lost-partition.md)
- [Inputs of transactions filled the healthy disks while a site was down](bugs/inputs-fill-disks.md)
- [A mutation survives now and then](bugs/intermittent-mutation.md)
- [At shard addresses, ioredis ran `EXEC` without its `WATCH` on a healthy site](bugs/ioredis-exec-misses-watch.md)
- [ioredis loses its subscriptions after an outage](bugs/ioredis-loses-subscription-after-outage.md)
- [A node that has not joined applies the limits of cluster version 1](bugs/joining-node-applies-version-1-limits.md)
- [A joining node panicked](bugs/joining-node-panics.md)
- [A joining node reopened a completed restore](bugs/joining-node-reopens-restore.md)
- [ioredis's `keyPrefix` makes `CHECK` guard another key](bugs/key-prefix-disables-check.md)
- [ioredis's `keyPrefix` skips `XBACKLOG` and `DELIFEQ`](bugs/key-prefix-skips-xbacklog-and-delifeq.md)
- [A connection's key stays refused after one fault](bugs/key-stays-refused-after-fault.md)
- [`KEYS` omits live keys after a `WATCH` of an absent key](bugs/keys-omits-live-keys-after-watch.md)
- [`KEYS` omitted a key that was renewed in time](bugs/keys-omits-renewed-key.md)
- [A connection released its keys before it had sent the `-UNKNOWN`](bugs/keys-released-before-unknown-is-sent.md)
- [`KEYS` listed half of a cart whose keys have one deadline](bugs/keys-shows-half-of-expired-cart.md)
- [`KEYS` and `DBSIZE` showed half of a transaction](bugs/keys-shows-half-of-transaction.md)
- [A restarted replica reported a lag of 146 years](bugs/lag-of-146-years.md)
- [A repeated large `EXISTS` panics the node](bugs/large-read-panics.md)
- [Nodes of a large site named different masters](bugs/large-site-keeps-old-topology.md)
- [A node of a large site named a dead master](bugs/large-site-names-dead-master.md)
- [One token made every backup fail](bugs/large-token-blocks-backups.md)
- [Commands that arrive late make a healthy replica refuse new ones](bugs/late-arrivals-start-shedding.md)
- [One late command made an idle node refuse other clients](bugs/late-command-throttles-idle-node.md)
- [A write that was returned late throttled an idle node](bugs/late-returned-write-throttles-idle-node.md)
- [A pipelined `MGET` sees an earlier state than the command before it](bugs/later-mget-sees-earlier-state.md)
- [A lexical range selects the wrong members if scores differ](bugs/lexical-range-selects-wrong-members.md)
- [Libraries do not know the keys of Onetrip's own commands](bugs/libraries-miss-keys-of-own-commands.md)
- [Libraries reorder bare commands, or run them unguarded](bugs/libraries-reorder-or-unguard-bare-commands.md)
- [Default scripts of queue libraries exceed the limits](bugs/library-scripts-exceed-limits.md)
- [A write's duplicate got another result than its first attempt](bugs/limit-error-leaves-token-open.md)
- [Three commands within the documented limits were refused](bugs/limits-refuse-documented-commands.md)
- [Listings were refused at a site with a node down](bugs/listing-cut-takes-two-attempts.md)
- [`KEYS` and `DBSIZE` got `-NOQUORUM` during a short failover](bugs/listing-is-refused-during-failover.md)
- [`KEYS` and `DBSIZE` are refused when a partition is retired](bugs/listings-are-refused-at-retirement.md)
- [Listings between writes stall a shared connection](bugs/listings-stall-shared-connection.md)
- [With local reads, transactions were refused after a reboot with late clocks](bugs/local-reads-refuse-transactions-after-late-clocks.md)
- [Two machines of one name continued the same log](bugs/log-copy-runs-twice.md)
- [The queue of log lines loses audit records](bugs/log-queue-loses-audit-records.md)
- [A deadline on a key of about 4 KiB halts the replicas](bugs/long-key-deadline-halts-replicas.md)
- [A pipeline on long values was refused by the node that had just written them](bugs/long-values-lose-their-recorded-size.md)
- [A pipeline of writes on another node's long values was refused](bugs/long-values-of-another-node.md)
- [A long value in an `MSET` slows a counter's later writes](bugs/long-write-slows-counter.md)
- [The length of a Lua table with nil differed from Redis](bugs/lua-table-length.md)
- [A malformed page of a collection restarts its node indefinitely](bugs/malformed-page-restarts-node.md)
- [A mass expiry failed unrelated writes](bugs/mass-expiry-fails-writes.md)
- [A deadline near 2^63-1 ms is lowered by an accepted step](bugs/maximum-deadline-is-lowered.md)
- [One rolled-back disk forked the membership](bugs/membership-forks.md)
- [A transaction's message is overtaken](bugs/message-is-overtaken.md)
- [`MGET` and `STALEGET` return a state that never existed](bugs/mget-returns-impossible-state.md)
- [A slot move let a misrouted `ONCE` lose its order](bugs/misrouted-once-during-slot-move.md)
- [A missing file of the token index discards an intact store](bugs/missing-index-file-discards-store.md)
- [Moving a slot whose long values keep changing fails commands](bugs/moving-long-values-fails-commands.md)
- [Slot moves refused commands and delayed refunds](bugs/moving-slots-refuse-commands.md)
- [Three mutants survived a new schedule](bugs/mutants-survive-a-new-schedule.md)
- [A hold lost its refund when an open interval narrowed](bugs/narrowing-interval-drops-refund.md)
- [`reconfigure` with wrong addresses stopped every site](bugs/new-addresses-stop-cluster.md)
- [A new cluster answered as an empty one until its restore began](bugs/new-cluster-answers-before-restore.md)
- [New nodes did not count the members that they replace](bugs/new-nodes-ignore-removed-members.md)
- [A new partition ignored `scheme set`](bugs/new-partition-ignores-scheme.md)
- [Earlier releases called an intact backup damaged](bugs/newer-backup-is-called-damaged.md)
- [A node refuses the keys of a partition that serves](bugs/no-route-to-serving-partition.md)
- [A node was ready during a restore](bugs/node-is-ready-during-restore.md)
- [node-redis's cluster client loses a shard channel after an outage](bugs/node-redis-cluster-loses-shard-channel.md)
- [A notification is missed silently around `CONFIG SET`](bugs/notification-missed-after-config-set.md)
- [A node's earlier data directory counted as verified](bugs/old-data-directory-counts-as-verified.md)
- [An older tombstone dropped a new hold's refund](bugs/old-tombstone-drops-refund.md)
- [One wrong clock made holds last hours, or delayed all refunds](bugs/one-wrong-clock-delays-holds.md)
- [A node that hung while opening its stores could not be replaced](bugs/opening-node-blocks-replacement.md)
- [A node that was opening its stores neither drained nor followed the membership](bugs/opening-node-is-half-started.md)
- [Three steps of an operator left a node unreachable](bugs/operator-steps-leave-wrong-addresses.md)
- [Some reads of collections are refused at every call](bugs/ordinary-commands-are-always-refused.md)
- [An outage looked healthy](bugs/outage-looks-healthy.md)
- [A severe overload of the processors gave `-UNKNOWN` more often](bugs/overload-gives-more-unknown-outcomes.md)
- [Overwritten long values keep their disk space](bugs/overwritten-values-keep-disk-space.md)
- [A backlog on a saturated detour got `-NOQUORUM`](bugs/paced-backlog-gets-noquorum.md)
- [The page sweep prolonged the pause of a moving slot](bugs/page-sweep-prolongs-slot-pause.md)
- [A write committed after a restricted user's RESOLVE had replied "aborted"](bugs/partial-abort.md)
- [Partial requests exceeded a small node's memory](bugs/partial-requests-exceed-memory.md)
- [A partly connected site runs out of memory](bugs/partly-connected-site-runs-out-of-memory.md)
- [A partner's clock lead got carts on a hot key refused](bugs/partner-clock-lead-refuses-carts.md)
- [A partner's outage spreads to unrelated keys](bugs/partner-outage-spreads.md)
- [Parts of the listed libraries fail](bugs/parts-of-libraries-fail.md)
- [A hold lost its refund after a pause of the coordinator](bugs/paused-coordinator-drops-refund.md)
- [One paused partner node gives carts at its site `-NOQUORUM`](bugs/paused-partner-node-gives-noquorum.md)
- [phpredis's `RedisCluster` runs part of a `MULTI` at shard addresses](bugs/phpredis-cluster-splits-multi.md)
- [phpredis mishandles an error reply to `EXEC`](bugs/phpredis-mishandles-exec-errors.md)
- [phpredis reports no error of an `EXEC` inside `pipeline()`](bugs/phpredis-pipeline-hides-exec-error.md)
- [With phpredis's key prefix, a false `CHECK` passes](bugs/phpredis-prefix-disables-check.md)
- [phpredis reads a refusal as a missing key](bugs/phpredis-reads-refusal-as-missing-key.md)
- [A phpredis subscriber misses the close of its connection](bugs/phpredis-subscriber-misses-close.md)
- [`redis-cli --pipe` exits during a long load](bugs/pipe-mode-exits-silently.md)
- [A long pipeline across partitions on common keys is mostly refused](bugs/pipeline-on-hot-keys-is-refused.md)
- [A pipelined `EXEC` runs behind a failed `WATCH`](bugs/pipelined-exec-ignores-failed-watch.md)
- [Pipelined transactions that only publish are refused](bugs/pipelined-publications-are-refused.md)
- [A connection's reads went backwards, or missed its earlier write](bugs/pipelined-reads-out-of-order.md)
- [One write made a pipeline of reads time out](bugs/pipelined-reads-retry-one-at-a-time.md)
- [The test of the predicted latency failed on a busy machine](bugs/prediction-test-measures-host-delay.md)
- [The processor count ignored a resize](bugs/processor-count-ignores-resize.md)
- [One delay or repaired clock stopped carts and local reads for hours](bugs/protocol-clocks-return-slowly.md)
- [A slow reader that kept sending after `QUIT` lost replies](bugs/quit-resets-slow-reader.md)
- [A command is refused for an unknown write that its connection never had](bugs/read-is-refused-without-unknown-write.md)
- [A read missed the predecessor of a write that had timed out](bugs/read-misses-predecessor-of-unknown-write.md)
- [A read-only transaction across partitions is not local](bugs/read-only-transaction-is-not-local.md)
- [A read-only user stored data through `WATCH`](bugs/read-only-user-stores-data.md)
- [An MGET across partitions was no snapshot](bugs/reads-across-partitions-were-no-snapshot.md)
- [Seat maps, `SCAN` and `DBSIZE` stall a partition](bugs/reads-stall-the-loop.md)
- [A snapshot's receiver loses its log when it becomes ready](bugs/ready-receiver-loses-its-log.md)
- [A reboot with wrong clocks repeated a token, and ended a cart's hold](bugs/reboot-with-wrong-clocks-repeats-token.md)
- [A reboot with wrong clocks shortened `TOKEN ... EX` to the retention](bugs/reboot-with-wrong-clocks-shortens-token-ex.md)
- [A rebooted majority refuses writes, and a wrong `trust-disk` loses them](bugs/rebooted-majority-refuses-writes.md)
- [`redis-cli --cluster info` reported 499 keys of 300](bugs/redis-cli-miscounts-keys.md)
- [At shard addresses, redis-py reordered a pipeline with `ONCE token MSETEX`](bugs/redis-py-reorders-once-msetex.md)
- [An import test failed when Redis restarted slowly](bugs/redis-restart-outlasts-retries-in-test.md)
- [A test failed with "Background save already in progress"](bugs/redis-save-refused-in-test.md)
- [A refund to a fraction, or after BITOP, is dropped](bugs/refund-is-dropped.md)
- [One command on a tree of refunds stalled its partition](bugs/refund-tree-stalls-partition.md)
- [Refunds stay late after a spike](bugs/refunds-do-not-recover.md)
- [After an oversized request, an idle connection counted as stalled](bugs/refused-request-counts-as-stall.md)
- [Importing a corrected counter lost a refund](bugs/rejected-counter-loses-refunds.md)
- [A returning node stopped a site behind a cut link](bugs/relay-without-data.md)
- [Waiters at another node time out after their data](bugs/remote-waiters-time-out.md)
- [Connections under a removed CA stayed open](bugs/removed-authority-keeps-connections.md)
- [A node that was to be removed could not restart](bugs/removed-node-cannot-restart.md)
- [A removed node kept keys and values in its log](bugs/removed-node-keeps-log.md)
- [One cut link made a removed node refuse its clients for good](bugs/removed-node-stops-forwarding.md)
- [A removed user kept its access, and a renewed certificate was never loaded](bugs/removed-user-keeps-access.md)
- [A removed user kept a stream, and access to a node that opened its stores](bugs/removed-user-keeps-open-access.md)
- [A repaired node installs one snapshot after another](bugs/repair-repeats-snapshots.md)
- [A right clock was corrected backwards after a suspend](bugs/repaired-clock-is-corrected-after-suspend.md)
- [A repeat replaced the record of its committed transaction](bugs/repeat-aborts-committed-token.md)
- [One connection's repeated `MGET` made its node refuse other clients' writes](bugs/repeated-mget-stalls-node.md)
- [A replaced machine displaced a successor with the same peer address](bugs/replaced-machine-shares-peer-address.md)
- [A replaced machine displaced a later node of its name](bugs/replaced-node-displaces-successor.md)
- [One disk loss during a planned replacement ended a partition](bugs/replacement-ends-partition.md)
- [A returning replica does not catch up while its processor is overloaded](bugs/replica-lags-under-overload.md)
- [A replica was made a voter while it was seconds behind](bugs/replica-serves-while-far-behind.md)
- [Replies came after more than 4 s](bugs/reply-later-than-four-seconds.md)
- [A resend of a partly refused pipeline reorders one key's writes](bugs/resent-pipeline-is-reordered.md)
- [The test of a CPU resize misses a new thread](bugs/resize-test-misses-a-thread.md)
- [A pipeline of `RESOLVE`s with long recorded replies failed other clients' writes](bugs/resolve-pipeline-stalls-partition.md)
- [A node's restart delayed the holds that it had placed while the clocks disagreed](bugs/restart-delays-provisional-deadline.md)
- [A restore could not finish after 24 hours](bugs/restore-cannot-resume-after-a-day.md)
- [A restore kept the tokens of writes that the backup lacks](bugs/restore-keeps-tokens-of-absent-writes.md)
- [A restored copy of a log counts as verified](bugs/restored-log-counts-as-verified.md)
- [A restored runtime directory hid an old disk](bugs/restored-runtime-directory.md)
- [A user with key patterns gets "aborted" for a write that then commits](bugs/restricted-observer-gets-aborted.md)
- [A user with key patterns can abort another user's write](bugs/restricted-user-aborts-foreign-write.md)
- [A user with key patterns could use any channel](bugs/restricted-user-accesses-any-channel.md)
- [A resumed import exited 0 without some keys](bugs/resumed-import-omits-keys.md)
- [A resumed import repeated the refund of another import](bugs/resumed-import-repeats-refund.md)
- [Retransmissions on long links fail commands](bugs/retransmissions-exclude-distant-sites.md)
- [A replica that served again returned a request without end](bugs/returned-request-loops.md)
- [A stale read was refused behind a returned write](bugs/returned-write-refuses-stale-read.md)
- [A returning site retires a replica that has recovered](bugs/returning-site-retires-recovered-replicas.md)
- [A node whose disk is from before `upgrade finalize` lets a restricted user abort another user's write](bugs/rolled-back-node-applies-version-1.md)
- [rq's transactions exceed the limits](bugs/rq-exceeds-transaction-limits.md)
- [rq fails a successful job that has about 75 dependents or more](bugs/rq-restarts-enqueueing-dependents.md)
- [`safe-to-stop` approved a needed voter](bugs/safe-to-stop-approves-needed-voter.md)
- [`safe-to-stop --wait` did not wait for a reconfiguration](bugs/safe-to-stop-ignores-reconfiguration.md)
- [`safe-to-stop` overstated the margin with cut links](bugs/safe-to-stop-overstates-margin.md)
- [After a salvage at a wrong clock, RESOLVE settled no token](bugs/salvage-at-wrong-clock-makes-resolve-forget.md)
- [A salvage failed while slots moved](bugs/salvage-fails-while-slots-move.md)
- [A salvage could not read the store of a node that was being replaced](bugs/salvage-ignores-moving-replica.md)
- [A salvage ignores an intact store whose log is damaged](bugs/salvage-ignores-store-without-log.md)
- [A salvage lacks the write that caused a halt](bugs/salvage-lacks-last-answered-write.md)
- [A salvage lost acknowledged writes, and split transactions](bugs/salvage-loses-and-splits-transactions.md)
- [A salvage of a healthy cluster missed moving slots](bugs/salvage-misses-moving-slots.md)
- [A salvage still passed two kinds of partial restore](bugs/salvage-misses-unfinished-restore.md)
- [A salvage passed a half-restored cluster as complete](bugs/salvage-of-unfinished-restore.md)
- [A salvage printed a time that was wrong by an hour](bugs/salvage-prints-wrong-time.md)
- [A salvage retried a node of the earlier release for a minute](bugs/salvage-retries-earlier-release.md)
- [A salvage skipped a survivor that was opening its data](bugs/salvage-skips-opening-survivor.md)
- [A salvage takes an unfinished restore from a store whose log is damaged](bugs/salvage-without-slot-zero.md)
- [Refunds that saturate a counter depend on the order of removal](bugs/saturating-refunds-depend-on-order.md)
- [Gigabytes of long values exceed a small node's memory](bugs/scan-of-long-values-exceeds-memory.md)
- [`scheme set` skipped a partition that was being added](bugs/scheme-set-skips-new-partition.md)
- [A script that reaches a command's limit keeps its earlier writes](bugs/script-above-size-limit-is-half-applied.md)
- [A script's own error counted as a refusal](bugs/script-error-counts-as-refusal.md)
- [A script's reply is taken for the node's own](bugs/script-reply-becomes-refusal.md)
- [A seal committed the outdated stamp of a frozen node](bugs/seal-commits-outdated-stamp.md)
- [A seal that contradicts every site names no cause](bugs/seal-contradicts-every-site.md)
- [A seat map's read and a pipeline of expiries timed out](bugs/seat-map-read-times-out.md)
- [A test expected `STALEGET` to show its own write](bugs/seat-map-test-reads-own-write.md)
- [Service resumed late after pauses of a whole partition](bugs/service-resumes-late-after-pauses.md)
- [A settlement during a restore dropped a refund](bugs/settlement-during-restore-drops-refund.md)
- [A silent site stayed live for up to 1.25 s](bugs/silent-site-stays-live.md)
- [`make simulation` did not replay every seed](bugs/simulation-does-not-replay.md)
- [Two imports that started together both refunded a hold](bugs/simultaneous-imports-repeat-refund.md)
- [After a reboot with clocks ahead, a slot move dropped a long token](bugs/slot-move-after-wrong-boot-repeats-long-token.md)
- [Pipelined commands across slots failed while slots moved](bugs/slot-move-fails-pipelined-transactions.md)
- [A slot move on long links refused DBSIZE and SCAN](bugs/slot-move-refuses-key-count.md)
- [A slot move refuses a read of several partitions](bugs/slot-move-refuses-preliminary-read.md)
- [A backlog of scripts took quadratic time to order](bugs/slot-queues-take-quadratic-time.md)
- [A coordinator with slow links delayed refunds](bugs/slow-coordinator-delays-refunds.md)
- [Slow disks at all sites gave `-NOQUORUM`](bugs/slow-disks-give-noquorum.md)
- [One site's slow inbound links give `-UNKNOWN` at the other sites](bugs/slow-inbound-links-stall-other-sites.md)
- [One slow link delayed the holds of a bare majority](bugs/slow-link-delays-holds-of-bare-majority.md)
- [Slow name lookups stopped every call between nodes](bugs/slow-name-lookup-stops-calls.md)
- [One slow replica gets every site's commands refused](bugs/slow-replica-refuses-healthy-sites.md)
- [A site with heavy jitter stopped the other two](bugs/slow-site-freezes-the-others.md)
- [Syncs of about 240 ms give -UNKNOWN for as long as they last](bugs/slow-syncs-are-measured-short.md)
- [A small idle node refuses half of a bulk load](bugs/small-node-refuses-bulk-load.md)
- [The filters of short rows exceeded `cache_bytes`](bugs/small-rows-exceed-cache.md)
- [Pipelines of small `STALEGET`s got `-OVERLOADED`](bugs/small-stale-reads-are-refused.md)
- [A node never catches up beside small writes to long values](bugs/small-writes-to-long-values-block-repair.md)
- [A snapshot replaced a contradicting history](bugs/snapshot-replaces-contradicting-history.md)
- [The recipe said "sold out" while seats were left](bugs/sold-out-with-seats-left.md)
- [A staged snapshot keeps a removed replica's store locked](bugs/staged-snapshot-locks-store.md)
- [Three failures in a row refuse transactions at healthy sites](bugs/staggered-failures-refuse-transactions.md)
- [Stale keys survived two interrupted imports](bugs/stale-keys-survive-two-interruptions.md)
- [A `STALEGET` made the write before it fail](bugs/stale-read-refuses-returned-write.md)
- [Two tests of queued stale reads assume a single step](bugs/stale-read-tests-assume-one-step.md)
- [`STALEGET` exceeds its limit on age](bugs/staleget-exceeds-age-limit.md)
- [A starved node answered after more than 4 s](bugs/stall-is-not-counted-toward-deadline.md)
- [Two kinds of connection outlived their timeouts](bugs/stalled-connections-outlive-timeouts.md)
- [A stalled partition fills its node's disk](bugs/stalled-partition-fills-the-disk.md)
- [A replica that completed nothing was advertised to routers](bugs/stalled-replica-is-advertised.md)
- [A stalling replica kept serving under `auto`](bugs/stalling-replica-keeps-serving.md)
- [`KEYS` and `DBSIZE` showed half of a transaction at a node that had just started](bugs/starting-node-divides-listing.md)
- [A node rewrote its whole store without end](bugs/starved-manual-compaction.md)
- [The round `starved-overload` could end without a refusal before compilation](bugs/starved-overload-refuses-no-malformed-write.md)
- [The state of every bug known at 05be01f4, and of later finds](bugs/states.md)
- [`status` exited 0 while a replica was halted](bugs/status-hides-halted-replica.md)
- [`status` succeeded although replicas differed, and called lost disks "catching up"](bugs/status-misreports-replicas.md)
- [`status` and the log named a site that had been replaced](bugs/status-names-replaced-site.md)
- [The status page is untrue during some faults](bugs/status-page-is-untrue.md)
- [A client that reads slowly is reset](bugs/steady-reader-is-reset.md)
- [`XADD` refuses an entry of exactly 1 MiB](bugs/stream-entry-at-its-limit-is-refused.md)
- [A subscriber's patterns stall publishers](bugs/subscriber-patterns-stall-publishers.md)
- [A script's check of a subscription made old and new replicas differ](bugs/subscription-check-in-script-split-replicas.md)
- [A command overtook a returned transaction when its replica served again](bugs/successor-overtakes-returned-piece.md)
- [A superseded restore or import overwrote later data](bugs/superseded-transfer-overwrites-data.md)
- [A suspended piece made its partition refuse all writes, after a reboot with late clocks](bugs/suspended-piece-refuses-writes-after-late-clocks.md)
- [A suspended piece waits for itself after a snapshot](bugs/suspended-piece-waits-for-itself.md)
- [The systemd unit disabled local reads](bugs/systemd-unit-disables-local-reads.md)
- [Concurrent takeovers of one hold timed out](bugs/takeovers-of-a-hold-time-out.md)
- [The in-memory test disk deadlocks in `Clone`](bugs/test-disk-deadlocks-in-clone.md)
- [A test failed with "none of 100 port blocks is free"](bugs/tests-exhaust-port-blocks.md)
- [One site with throttled links stopped the other six](bugs/throttled-site-stops-majority.md)
- [The wrong time of one partition ended keys of another](bugs/time-of-one-partition-ends-keys-of-another.md)
- [A token horizon keeps its date when the time jumps](bugs/token-horizon-across-wrong-clocks.md)
- [The token index exceeds `cache_bytes`](bugs/token-index-exceeds-cache.md)
- [A token outlives its retention after reboots with wrong clocks](bugs/token-outlives-its-retention.md)
- [`ONCE` recorded a refusal](bugs/token-records-refusal.md)
- [Tokens deduplicated nothing after clocks that were ahead were repaired](bugs/tokens-void-after-clock-repair.md)
- [One expired key got pipelined MGETs refused](bugs/tombstone-made-reads-transactions.md)
- [Tombstones make each flush rewrite the store](bugs/tombstones-rewrite-the-store.md)
- [A topology reload made ioredis run `EXEC` without its `WATCH`](bugs/topology-reload-loses-watch.md)
- [A transfer continued in another cluster](bugs/transfer-continues-in-another-cluster.md)
- [A truncated export imported with exit status 0](bugs/truncated-export-imports.md)
- [`trust-disk` accepted files that were overwritten in place](bugs/trust-disk-accepts-overwritten-files.md)
- [`trust-disk` skipped a replica that a move had stopped](bugs/trust-disk-skips-moving-replica.md)
- [A trusted majority could not start a stopped replica](bugs/trusted-majority-cannot-start-stopped-replica.md)
- [TTL was hours too low while the sites disagreed on the time](bugs/ttl-is-wrong-in-open-interval.md)
- [Two old disks and two late sites lose a sale](bugs/two-old-disks-lose-a-sale.md)
- [Unbound refunds miscount while clocks disagree](bugs/unbound-refunds-miscount.md)
- [One script within all limits stalls its partition](bugs/uncharged-work-stalls-partition.md)
- [A committed payload that could not be decoded was skipped](bugs/undecodable-payload-is-skipped.md)
- [The undo of a move blocked the replacement of a dead node](bugs/undone-move-blocks-repair.md)
- [A halted replica served its wrong rows after an undone replacement](bugs/undone-move-serves-wrong-rows.md)
- [An import refunded a hold that a damaged line had sold](bugs/unidentified-line-refunds-hold.md)
- [An `-UNKNOWN` write followed later commands of an earlier epoch](bugs/unknown-write-follows-earlier-epoch.md)
- [An `-UNKNOWN` write followed later commands, with right clocks](bugs/unknown-write-follows-later-commands.md)
- [An `-UNKNOWN` write overwrote the acknowledged write pipelined behind it](bugs/unknown-write-overwrites-pipelined-write.md)
- [An `-UNKNOWN` write can take effect after a later command](bugs/unknown-write-takes-effect-late.md)
- [A sudden loss of bandwidth gave many writes `-UNKNOWN`](bugs/unknown-writes-after-bandwidth-loss.md)
- [Severe CPU overload gives `-UNKNOWN`, and then no commits](bugs/unknown-writes-under-cpu-overload.md)
- [A parent directory with the mode 0711 stopped a node](bugs/unreadable-parent-stops-node.md)
- [An unrefuted clock, an isolated site or a frozen peer could end holds early](bugs/unrefuted-clock-ends-holds.md)
- [A script on an unrelated key gets the `MGET`s of its pipeline refused](bugs/unrelated-script-refuses-pipelined-mgets.md)
- [After an upgrade, a running cluster client cannot use `SCAN` or `DBSIZE`](bugs/upgrade-breaks-cluster-client-scan.md)
- [A transfer that was interrupted before an upgrade never finished](bugs/upgrade-breaks-unfinished-transfer.md)
- [An upgrade makes a cluster with an abandoned restore unreadable](bugs/upgrade-locks-abandoned-restore.md)
- [An upgrade stalled after a restore was refused for its cluster version](bugs/upgrade-stalls-after-refused-restore.md)
- [A restore or import never finished over 20 Mbit/s](bugs/upload-fails-on-slow-link.md)
- [Tokens with many retentions made memory grow without bound](bugs/varied-token-retention-exceeds-memory.md)
- [With a varying source address, ioredis lost its `WATCH` at shard addresses too](bugs/varying-source-address-loses-watch.md)
- [`verify` kept failing on a healthy cluster](bugs/verify-fails-after-wrong-clock.md)
- [`verify` failed just after an epoch had ended](bugs/verify-fails-during-epoch-switch.md)
- [`verify` passes while a replica serves a wrong row](bugs/verify-misses-row-table.md)
- [verify waited a minute for halted replicas](bugs/verify-waits-for-halted-replicas.md)
- [Waiters are overtaken, wake late or saturate their node](bugs/waiters-are-overtaken-or-late.md)
- [A `WATCH` behind a full pipeline aborted an unrelated transaction](bugs/watch-behind-full-pipeline-aborts-transaction.md)
- [Pipelined WATCHes had plain commands refused](bugs/watches-refuse-later-commands.md)
- [A blocking read of many streams stalls its replica](bugs/wide-blocking-read-stalls-replica.md)
- [The wider margin of rule 7 refuses retries on long, lossy links](bugs/wider-margin-refuses-retries.md)
- [A write behind a long chain of reads is refused on long links](bugs/write-behind-long-chain-is-refused.md)
- [A burst of writes restarts a snapshot transfer](bugs/write-burst-restarts-transfer.md)
- [Writes in transit overtook a returned write, which was then refused](bugs/write-in-transit-overtakes-returned-write.md)
- [A restore to a time had a write that was sent after that time](bugs/write-is-dated-before-its-request.md)
- [Writes overtook the steps that copy a collection's pages](bugs/writes-overtake-copied-pages.md)
- [One wrong clock made a restore lose all later writes](bugs/wrong-clock-dates-followed-changes.md)
- [A node with a faulty clock failed writes that another site could serve](bugs/wrong-clock-fails-own-writes.md)
