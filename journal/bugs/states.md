# The state of every bug known at 05be01f4, and of later finds

The rows are those of the list at 05be01f4. *Partly* and *open* rows have entries in the [known issues](../../docs/known-issues.md), which name their expected-failure tests. † needs cluster version 2, wholly or in part.
The reviews of the fixes are in [reviews](../README.md#reviews-and-independent-checks).

| Row | State | Entries | What remains |
| --- | --- | --- | --- |
| L1 | Fixed | [writes-overtake-copied-pages](writes-overtake-copied-pages.md) |  |
| L2 | Partly | [unknown-write-follows-later-commands](unknown-write-follows-later-commands.md), [unknown-write-follows-earlier-epoch](unknown-write-follows-earlier-epoch.md) | A later write whose protocol clock is behind |
| L3 | Partly | [old-data-directory-counts-as-verified](old-data-directory-counts-as-verified.md) | If 05be01f4 runs on both directories |
| L4 | Partly † | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) | A crash of the intact partition before its sync that the client's node outlives, and cluster version 1 |
| L5 | Fixed † | [reboot-with-wrong-clocks-repeats-token](reboot-with-wrong-clocks-repeats-token.md), [reboot-with-wrong-clocks-shortens-token-ex](reboot-with-wrong-clocks-shortens-token-ex.md) |  |
| L6 | Partly | [resent-pipeline-is-reordered](resent-pipeline-is-reordered.md), [libraries-reorder-or-unguard-bare-commands](libraries-reorder-or-unguard-bare-commands.md) | Both scripts pass. A resend at another node, or without a token. Two prototypes and two variants of replicated marks failed or cost too much |
| L7 | Fixed | [closed-waiter-pops-member](closed-waiter-pops-member.md) |  |
| L8 | Fixed † | [backup-lacks-change-log-or-setting](backup-lacks-change-log-or-setting.md) |  |
| L9 | Fixed | [trust-disk-accepts-overwritten-files](trust-disk-accepts-overwritten-files.md) |  |
| L10 | Fixed † | [lexical-range-selects-wrong-members](lexical-range-selects-wrong-members.md) |  |
| L11 | Fixed † | [refund-is-dropped](refund-is-dropped.md) |  |
| L12 | Partly † | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) | Deadlines from before the finalization, for which no fix exists |
| L13 | Partly † | [unbound-refunds-miscount](unbound-refunds-miscount.md), [cut-has-later-of-unrelated-writes](cut-has-later-of-unrelated-writes.md), [holds-end-early-after-clock-faults](holds-end-early-after-clock-faults.md) | A hold after a second wrong clock; a freeze during a repeated cut, and cluster version 1 |
| C1 | Fixed † | [long-key-deadline-halts-replicas](long-key-deadline-halts-replicas.md) | The runbook was not tried on a replica that had halted |
| C2 | Fixed | [divided-read-crashes-router](divided-read-crashes-router.md) |  |
| C3 | Fixed † | [uncharged-work-stalls-partition](uncharged-work-stalls-partition.md), [wide-blocking-read-stalls-replica](wide-blocking-read-stalls-replica.md), [subscriber-patterns-stall-publishers](subscriber-patterns-stall-publishers.md) |  |
| C4 | Fixed | [slot-queues-take-quadratic-time](slot-queues-take-quadratic-time.md) |  |
| C5 | Fixed | [blocking-read-of-long-key-hangs](blocking-read-of-long-key-hangs.md) |  |
| C6 | Fixed | [inputs-fill-disks](inputs-fill-disks.md) |  |
| C7 | Fixed † | [cached-scripts-exceed-memory](cached-scripts-exceed-memory.md), [blocked-readers-exceed-memory](blocked-readers-exceed-memory.md), [exchange-caches-exceed-memory](exchange-caches-exceed-memory.md), [empty-elements-evade-reply-limit](empty-elements-evade-reply-limit.md), [varied-token-retention-exceeds-memory](varied-token-retention-exceeds-memory.md), [small-rows-exceed-cache](small-rows-exceed-cache.md) |  |
| W1 | Fixed | [reads-across-partitions-were-no-snapshot](reads-across-partitions-were-no-snapshot.md) | One script now gets refusals, and no verdict: see the last finds |
| W2 | Fixed | [pipelined-reads-out-of-order](pipelined-reads-out-of-order.md) | It caused a new delay, below |
| W3 | Fixed † | [limit-error-leaves-token-open](limit-error-leaves-token-open.md), [restore-keeps-tokens-of-absent-writes](restore-keeps-tokens-of-absent-writes.md) |  |
| W4 | Fixed | [documented-recipes-go-wrong](documented-recipes-go-wrong.md) |  |
| W5 | Fixed † | [script-above-size-limit-is-half-applied](script-above-size-limit-is-half-applied.md) |  |
| W6 | Fixed † | [message-is-overtaken](message-is-overtaken.md) |  |
| W7 | Fixed | [ioredis-loses-subscription-after-outage](ioredis-loses-subscription-after-outage.md) |  |
| W8 | Partly † | [library-scripts-exceed-limits](library-scripts-exceed-limits.md) | The scripts pass. Backlogs above about 30,000, or 3,000 in BullMQ |
| W9 | Fixed | [libraries-reorder-or-unguard-bare-commands](libraries-reorder-or-unguard-bare-commands.md) |  |
| W10 | Fixed † | [import-copies-inexactly](import-copies-inexactly.md) |  |
| W11 | Fixed | [blocking-read-of-last-entry-skips-entries](blocking-read-of-last-entry-skips-entries.md) |  |
| W12 | Fixed † | [concurrent-calls-share-results](concurrent-calls-share-results.md), [burst-of-scripts-shares-time](burst-of-scripts-shares-time.md) | `TIME` ascends among scripts that share their first key |
| W13 | Fixed | [one-wrong-clock-delays-holds](one-wrong-clock-delays-holds.md) |  |
| W14 | Fixed † | [keys-shows-half-of-transaction](keys-shows-half-of-transaction.md) | `STALEGET` stays the weak read |
| S1 | Fixed | [removed-user-keeps-open-access](removed-user-keeps-open-access.md), [removed-authority-keeps-connections](removed-authority-keeps-connections.md) |  |
| S2 | Fixed † | [call-publishes-forbidden-notification](call-publishes-forbidden-notification.md), [restricted-user-accesses-any-channel](restricted-user-accesses-any-channel.md), [restricted-user-aborts-foreign-write](restricted-user-aborts-foreign-write.md) |  |
| S3 | Fixed | [diagnostics-show-secrets](diagnostics-show-secrets.md), [removed-node-keeps-log](removed-node-keeps-log.md) |  |
| S4 | Fixed | [crash-loses-audit-records](crash-loses-audit-records.md), [diagnostics-show-secrets](diagnostics-show-secrets.md), [log-queue-loses-audit-records](log-queue-loses-audit-records.md) |  |
| O1 | Fixed | [protocol-clocks-return-slowly](protocol-clocks-return-slowly.md) |  |
| O2 | Fixed | [key-stays-refused-after-fault](key-stays-refused-after-fault.md) |  |
| O3 | Partly | [partner-outage-spreads](partner-outage-spreads.md) | Reads of several keys, and a blocked key in a fenced batch |
| O4 | Partly | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) | An overload of carts on saturated processors, and failovers at 600 ms |
| O5 | Partly | [slow-replica-refuses-healthy-sites](slow-replica-refuses-healthy-sites.md), [late-arrivals-start-shedding](late-arrivals-start-shedding.md) | Three sites, and the site that takes over |
| O6 | Partly | [slow-syncs-are-measured-short](slow-syncs-are-measured-short.md) | The onset of slow syncs, and late replies after a full restart |
| O7 | Fixed | [small-writes-to-long-values-block-repair](small-writes-to-long-values-block-repair.md) |  |
| O8 | Partly | [operator-steps-leave-wrong-addresses](operator-steps-leave-wrong-addresses.md), [follower-keeps-outdated-addresses](follower-keeps-outdated-addresses.md), [trusted-majority-cannot-start-stopped-replica](trusted-majority-cannot-start-stopped-replica.md), [page-sweep-prolongs-slot-pause](page-sweep-prolongs-slot-pause.md), [conversion-needs-more-space](conversion-needs-more-space.md) | The space for a conversion |
| O9 | Fixed † | [ordinary-commands-are-always-refused](ordinary-commands-are-always-refused.md) |  |
| O10 | Partly † | [immediate-expiries-stall-pipelines](immediate-expiries-stall-pipelines.md), [burst-of-long-scripts-stalls-partition](burst-of-long-scripts-stalls-partition.md), [moving-long-values-fails-commands](moving-long-values-fails-commands.md), [connections-exceed-detour-lease](connections-exceed-detour-lease.md), [processor-count-ignores-resize](processor-count-ignores-resize.md), [limits-refuse-documented-commands](limits-refuse-documented-commands.md) | Some cases of the first three, and the entries on long links, removed nodes, routes, overload and seat maps |
| R1 | Fixed | [node-is-ready-during-restore](node-is-ready-during-restore.md), [status-misreports-replicas](status-misreports-replicas.md), [script-error-counts-as-refusal](script-error-counts-as-refusal.md) |  |
| R2 | Partly | [systemd-unit-disables-local-reads](systemd-unit-disables-local-reads.md), [read-only-transaction-is-not-local](read-only-transaction-is-not-local.md) | Read-only transactions across partitions |
| R3 | Partly | [waiters-are-overtaken-or-late](waiters-are-overtaken-or-late.md) | The scripts pass. Wake-ups beyond 1,000 remote keys |
| R4 | Partly † | [parts-of-libraries-fail](parts-of-libraries-fail.md) | Three calls need a new feature or a change of their library, and workers exit during an outage |
| R5 | Fixed † | [documented-recipes-go-wrong](documented-recipes-go-wrong.md), [stream-entry-at-its-limit-is-refused](stream-entry-at-its-limit-is-refused.md), [limits-refuse-documented-commands](limits-refuse-documented-commands.md) |  |
| R6 | Fixed † | [status-page-is-untrue](status-page-is-untrue.md) |  |
| T1 | Partly | [slow-replica-refuses-healthy-sites](slow-replica-refuses-healthy-sites.md), [slot-move-refuses-preliminary-read](slot-move-refuses-preliminary-read.md) | Seed 21 passes whole at 8e6ee16e. Seed 31 has [no whole pass](starved-overload-refuses-no-malformed-write.md). The 41 closed connections of an earlier run did not recur, and their cause is unknown |
| T2 | Fixed | [raised-bounds](../reviews/raised-bounds.md), [front-end-fixes](../reviews/front-end-fixes.md) | The retries are gone. The error that they hid did not recur |
| T3 | Fixed | [raised-bounds](../reviews/raised-bounds.md) | The bounds were confirmed by reading |
| T4 | Fixed | [front-end-fixes](../reviews/front-end-fixes.md), [deadlines-and-clocks](../reviews/deadlines-and-clocks.md) |  |
| T5 | Partly | [raised-bounds](../reviews/raised-bounds.md) | `TestSiteReturnsAtPeakWithoutAffectingOtherSites` |

## Later finds

*Regression* means that one of the fixes above caused it.

| Bug | State | Entry |
| --- | --- | --- |
| One wrong clock made a restore lose later writes | Fixed | [wrong-clock-dates-followed-changes](wrong-clock-dates-followed-changes.md) |
| A restore dropped refunds | Fixed | [settlement-during-restore-drops-refund](settlement-during-restore-drops-refund.md) |
| Imported slots got no refunds | Fixed | [imported-slots-are-not-swept](imported-slots-are-not-swept.md) |
| `EXEC` ran behind a failed `WATCH` | Fixed | [pipelined-exec-ignores-failed-watch](pipelined-exec-ignores-failed-watch.md) |
| A script's reply became a refusal | Fixed | [script-reply-becomes-refusal](script-reply-becomes-refusal.md) |
| Resent scripts with a token were reordered | Fixed as far as L6 is | [resent-pipeline-is-reordered](resent-pipeline-is-reordered.md) |
| A transaction compiled or carried unbounded scripts | Fixed | [uncharged-work-stalls-partition](uncharged-work-stalls-partition.md) |
| Bitmap writes ended a following backup | Fixed † | [bitmap-writes-end-following-backup](bitmap-writes-end-following-backup.md) |
| A follower hung after a replacement of the CA | Fixed | [follower-keeps-outdated-addresses](follower-keeps-outdated-addresses.md) |
| A script could not intersect unlisted sets | Fixed † | [ordinary-commands-are-always-refused](ordinary-commands-are-always-refused.md) |
| A suspended piece waited for itself | Fixed | [suspended-piece-waits-for-itself](suspended-piece-waits-for-itself.md) |
| Regression: a repeat replaced its committed token | Fixed † | [repeat-aborts-committed-token](repeat-aborts-committed-token.md) |
| Regression: a script's check of a subscription split the replicas | Fixed | [subscription-check-in-script-split-replicas](subscription-check-in-script-split-replicas.md) |
| Regression: an expired key got `MGET` refused | Fixed † | [tombstone-made-reads-transactions](tombstone-made-reads-transactions.md) |
| Regression: a salvage retried an earlier release for a minute | Fixed | [salvage-retries-earlier-release](salvage-retries-earlier-release.md) |
| Regression: concurrent listings were refused, and read a distant site | Fixed | [concurrent-listings-were-refused](concurrent-listings-were-refused.md) |
| Regression: `KEYS` omitted a renewed key while a node was down | Fixed | [keys-omits-renewed-key](keys-omits-renewed-key.md) |
| Regression: every `DBSIZE` was refused during renames while a node was down | Fixed | [listing-cut-takes-two-attempts](listing-cut-takes-two-attempts.md) |
| An `-UNKNOWN` write follows a later command after pauses | Fixed | [unknown-write-follows-earlier-epoch](unknown-write-follows-earlier-epoch.md) |
| valkey-glide loses a `WATCH` | Fixed | [glide-and-node-redis-lose-guards](glide-and-node-redis-lose-guards.md) |
| node-redis's prefix disables a `CHECK` | Fixed | [glide-and-node-redis-lose-guards](glide-and-node-redis-lose-guards.md) |
| `TOKEN ... EX` is shortened by wrong clocks | Fixed † | [reboot-with-wrong-clocks-shortens-token-ex](reboot-with-wrong-clocks-shortens-token-ex.md) |
| Scripts of a burst share `TIME` | Fixed † | [burst-of-scripts-shares-time](burst-of-scripts-shares-time.md) |
| node-redis loses its shard channels | Fixed | [node-redis-cluster-loses-shard-channel](node-redis-cluster-loses-shard-channel.md) |
| Workers exit during an outage | Open | [parts-of-libraries-fail](parts-of-libraries-fail.md) |
| A pipeline of holds and carts is refused | Fixed | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) |
| Short pauses refuse pipelined scripts | Fixed | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) |
| Service resumes late after pauses | Partly | [service-resumes-late-after-pauses](service-resumes-late-after-pauses.md) |
| Regression: listings stall a shared connection | Partly: they are refused instead | [listings-stall-shared-connection](listings-stall-shared-connection.md) |
| Regression: pipelined publications are refused | Fixed | [pipelined-publications-are-refused](pipelined-publications-are-refused.md) |
| Regression: a read waits for a far site | Fixed | [idle-read-waits-for-far-site](idle-read-waits-for-far-site.md) |
| Regression: listings are refused while a node is down, far from the nearest site | Fixed † | [keys-shows-half-of-transaction](keys-shows-half-of-transaction.md) |
| Suspected regression: more `-UNKNOWN` for carts far beyond capacity | Not confirmed in the simulator; row O4 remains | [listings-and-outages](../reviews/listings-and-outages.md) |
| A pipelined `MGET` saw an earlier state than the command before it | Fixed | [later-mget-sees-earlier-state](later-mget-sees-earlier-state.md) |
| A read missed the predecessor of a write that had timed out | Fixed | [read-misses-predecessor-of-unknown-write](read-misses-predecessor-of-unknown-write.md) |
| `KEYS` listed half of an expired cart | Fixed † | [keys-shows-half-of-expired-cart](keys-shows-half-of-expired-cart.md) |
| A salvage split transactions after a resize | Fixed | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) |
| A salvage split transactions with another cluster's backup | Fixed | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) |
| A slot move dropped a long token after a reboot with clocks ahead | Fixed † | [slot-move-after-wrong-boot-repeats-long-token](slot-move-after-wrong-boot-repeats-long-token.md) |
| A site refused writes after a clock error had put its closes ahead | Fixed | [unknown-write-follows-later-commands](unknown-write-follows-later-commands.md) |
| A burst on a slow link was rejected as a whole | Fixed | [burst-outdates-its-stamps](burst-outdates-its-stamps.md) |
| Regression: an import failed on a counter with a fraction | Fixed | [import-fails-on-fractional-counter](import-fails-on-fractional-counter.md) |
| Regression: an upgrade stalled after a refused restore | Fixed | [upgrade-stalls-after-refused-restore](upgrade-stalls-after-refused-restore.md) |
| Regression: listings were refused at the end of a shrink | Fixed | [listings-are-refused-at-retirement](listings-are-refused-at-retirement.md) |
| Regression: a restricted user got `aborted` for a write that committed | Fixed by undoing part of the fix | [restricted-observer-gets-aborted](restricted-observer-gets-aborted.md) |
| Regression: a restored `TIME` made mixed replicas differ | Fixed | [burst-of-scripts-shares-time](burst-of-scripts-shares-time.md) |
| Regression: guarded long scripts were refused | Fixed | [burst-of-long-scripts-stalls-partition](burst-of-long-scripts-stalls-partition.md) |
| Tests ran out of port blocks | Fixed | [tests-exhaust-port-blocks](tests-exhaust-port-blocks.md) |
| The test of the prediction measured the host | Fixed | [prediction-test-measures-host-delay](prediction-test-measures-host-delay.md) |
| Sidekiq loses jobs with one due time | Fixed by a refusal † | [library-scripts-exceed-limits](library-scripts-exceed-limits.md) |
| rq's transactions exceed the limits | Partly † | [rq-exceeds-transaction-limits](rq-exceeds-transaction-limits.md) |
| Regression: `EXISTS` before `SUNION` is refused | Fixed | [exists-before-sunion-is-refused](exists-before-sunion-is-refused.md) |
| Regression: chained reads and writes are slow | Fixed | [chained-reads-are-refused](chained-reads-are-refused.md) |
| rq fails a job with about 75 dependents | Open | [rq-restarts-enqueueing-dependents](rq-restarts-enqueueing-dependents.md) |
| `restore --until` has a later write | Partly: it can lack an earlier one instead. A fix of that was undone, since one wrong clock then left gaps | [write-is-dated-before-its-request](write-is-dated-before-its-request.md) |
| The queue of log lines loses audit records | Fixed | [log-queue-loses-audit-records](log-queue-loses-audit-records.md) |
| A suspended piece refuses all writes after a reboot with late clocks | Fixed | [suspended-piece-refuses-writes-after-late-clocks](suspended-piece-refuses-writes-after-late-clocks.md) |
| Regression: the first upgraded node makes others refuse reads | Open | [first-upgraded-node-refuses-reads](first-upgraded-node-refuses-reads.md) |
| Regression: retries are refused on long, lossy links | Open; the fix stays, since the old bug lost writes | [wider-margin-refuses-retries](wider-margin-refuses-retries.md) |
| Suspected regression: more `-UNKNOWN` in a severe overload | Partly: three causes are fixed, but its script still failed 2 of 5 runs on a busy machine | [overload-gives-more-unknown-outcomes](overload-gives-more-unknown-outcomes.md) |
| A read is refused for an unknown write that never was | Partly: not behind a piece or a `WATCH` that timed out | [read-is-refused-without-unknown-write](read-is-refused-without-unknown-write.md) |
| Regression: `KEYS` omitted live keys after a `WATCH` | Fixed | [keys-omits-live-keys-after-watch](keys-omits-live-keys-after-watch.md) |
| A cart is reordered at shard addresses | Partly †: clients whose connections differ in their handshake | [cart-is-reordered-at-shard-addresses](cart-is-reordered-at-shard-addresses.md) |
| `-CROSSSLOT` kept a script's writes | Fixed † | [crossslot-script-keeps-writes](crossslot-script-keeps-writes.md) |
| A cart's seats get different deadlines | Fixed † | [cart-seats-get-different-deadlines](cart-seats-get-different-deadlines.md) |
| The first transaction after a wrong boot ends a partner's holds | Fixed, in part by a refusal † | [time-of-one-partition-ends-keys-of-another](time-of-one-partition-ends-keys-of-another.md) |
| `RENAME` into a partition with a later time ended its key | Fixed by a refusal † | [time-of-one-partition-ends-keys-of-another](time-of-one-partition-ends-keys-of-another.md) |
| `KEYS` omits holds while partitions disagree | Fixed, in part by a refusal † | [time-of-one-partition-ends-keys-of-another](time-of-one-partition-ends-keys-of-another.md) |
| A malformed page restarts its node indefinitely | Fixed; without an intact copy the partition needs a salvage | [malformed-page-restarts-node](malformed-page-restarts-node.md) |
| A resumed import adopted freed pages | Fixed †; its later pages can stay unfreed | [import-adopts-freed-pages](import-adopts-freed-pages.md) |
| A restore before the finalization dropped a refund to a fraction | Fixed by a refusal | [refund-is-dropped](refund-is-dropped.md) |
| A tie of digests named the intact site | Fixed | [digest-tie-names-intact-site](digest-tie-names-intact-site.md) |
| The earlier binary broke a restore that it resumed | Fixed | [earlier-binary-breaks-restore](earlier-binary-breaks-restore.md) |
| A large cache exhausted `vm.max_map_count` | Fixed up to about 256 GiB | [cache-exhausts-map-count](cache-exhausts-map-count.md) |
| A salvage lacked the writes above a piece that was not suspended yet | Fixed | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) |
| Healthy sites fail commands after two failures | Partly | [healthy-sites-fail-commands-after-two-failures](healthy-sites-fail-commands-after-two-failures.md) |
| Regression: a slot move refused a preliminary read | Fixed | [slot-move-refuses-preliminary-read](slot-move-refuses-preliminary-read.md) |
| Transactions were refused after late clocks under local reads | Fixed | [local-reads-refuse-transactions-after-late-clocks](local-reads-refuse-transactions-after-late-clocks.md) |
| Regression: a pipeline of changed reads stalled its node | Fixed | [chained-reads-are-refused](chained-reads-are-refused.md) |
| Regression: a write behind a long chain was refused on long links, or during a move | Fixed | [write-behind-long-chain-is-refused](write-behind-long-chain-is-refused.md) |
| Regression: valkey-glide's `ONCE` was reordered during an upgrade | Fixed | [cart-is-reordered-at-shard-addresses](cart-is-reordered-at-shard-addresses.md) |
| Regression: other programs' members were taken for Sidekiq's jobs | Fixed † | [library-scripts-exceed-limits](library-scripts-exceed-limits.md) |
| A joining node ignored the token rules of restricted users | Fixed | [restricted-user-aborts-foreign-write](restricted-user-aborts-foreign-write.md) |
| Staggered failures refuse transactions | Fixed | [staggered-failures-refuse-transactions](staggered-failures-refuse-transactions.md) |
| Regression: a resumed restore did not name omitted collections | Fixed | [import-adopts-freed-pages](import-adopts-freed-pages.md) |
| Regression: a restart after a step to a partner's clock refused transactions | Fixed | [local-reads-refuse-transactions-after-late-clocks](local-reads-refuse-transactions-after-late-clocks.md) |
| A joining node applies the limits of cluster version 1 | Fixed | [joining-node-applies-version-1-limits](joining-node-applies-version-1-limits.md) |
| A paused partner node gives a false `-NOQUORUM` | Partly: pipelined carts on common keys of three partitions | [paused-partner-node-gives-noquorum](paused-partner-node-gives-noquorum.md) |
| A follower covers no time under wrong clocks | Fixed † | [follower-covers-no-time-under-wrong-clocks](follower-covers-no-time-under-wrong-clocks.md) |
| A hung disk gives carts `-NOQUORUM` | Fixed | [hung-disk-gives-carts-noquorum](hung-disk-gives-carts-noquorum.md) |
| Regression: a hung disk gives committed writes `-UNKNOWN` | Open; the fix stays, since the old bug lost writes | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) |
| Regression: `MGET` showed half of an expired cart after `accept-time` | Fixed | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) |
| Regression: an export kept an ended refund after `accept-time` | Fixed | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) |
| Regression: an export omitted live keys during a pending step | Fixed | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) |
| An import dropped an unbound refund after `accept-time` | Fixed † | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) |
| A distant site refuses commands 2 s after pauses | Partly: one cause is fixed, and the fix of another was undone | [service-resumes-late-after-pauses](service-resumes-late-after-pauses.md) |
| A salvage missed moving slots | Fixed | [salvage-misses-moving-slots](salvage-misses-moving-slots.md) |
| Regression: a backup of cluster version 1 needed version 2 | Fixed | [refund-is-dropped](refund-is-dropped.md) |
| phpredis reads a refusal as a missing key | Open; a fix was undone | [phpredis-reads-refusal-as-missing-key](phpredis-reads-refusal-as-missing-key.md) |
| phpredis's prefix disables a `CHECK` | Partly: no node can detect it in `FCALL` | [phpredis-prefix-disables-check](phpredis-prefix-disables-check.md) |
| BullMQ fails a successful job after a refusal | Fixed | [bullmq-fails-successful-job-after-refusal](bullmq-fails-successful-job-after-refusal.md) |
| An unrelated script refuses pipelined `MGET`s | Fixed | [unrelated-script-refuses-pipelined-mgets](unrelated-script-refuses-pipelined-mgets.md) |
| Regression: a salvage at a wrong clock made `RESOLVE` forget | Fixed | [salvage-at-wrong-clock-makes-resolve-forget](salvage-at-wrong-clock-makes-resolve-forget.md) |
| A salvage's time ignores an accepted step back | Partly: not once as much time has passed | [salvage-prints-wrong-time](salvage-prints-wrong-time.md) |
| Regression: a paused site caught up late under overload | Fixed | [replica-lags-under-overload](replica-lags-under-overload.md) |
| An unread hold was refunded late after `accept-time` | Fixed | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) |
| Regression: a full-duplex go-redis client stayed refused | Fixed | [resent-pipeline-is-reordered](resent-pipeline-is-reordered.md) |
| ioredis without its name reordered a cart | Fixed † | [cart-is-reordered-at-shard-addresses](cart-is-reordered-at-shard-addresses.md) |
| A partner's clock lead refuses carts | Partly: leads of 200 to 250 ms | [partner-clock-lead-refuses-carts](partner-clock-lead-refuses-carts.md) |
| The guard for phpredis's prefix ended after a failed `EXEC` | Fixed | [phpredis-prefix-disables-check](phpredis-prefix-disables-check.md) |
| Regression: a `CHECK` of a suffix of the written key is refused | Open; the fix stays, since the old bug sold a seat twice | [check-of-a-suffix-key-is-refused](check-of-a-suffix-key-is-refused.md) |
| Regression: ioredis without its name changed its master, and lost a `WATCH` | Fixed † | [cart-is-reordered-at-shard-addresses](cart-is-reordered-at-shard-addresses.md) |
| A pipeline of go-redis that is aligned to its buffer escapes a refusal | Open, as part of L6 | [resent-pipeline-is-reordered](resent-pipeline-is-reordered.md) |
| `RESOLVE` aborts a committed write after a reboot with clocks ahead | Partly †: tokens that expired before the finalization. It replies `forgotten` more often after a raise of the retention | [token-horizon-across-wrong-clocks](token-horizon-across-wrong-clocks.md) |
| `RESOLVE` forgets new tokens after a restore across a step back | Fixed † | [token-horizon-across-wrong-clocks](token-horizon-across-wrong-clocks.md) |
| Regression: the finalization moves ioredis without its name, which loses a `WATCH` once | Open; the fix stays, since the old loss recurred | [cart-is-reordered-at-shard-addresses](cart-is-reordered-at-shard-addresses.md) |
| Regression: a node with an open interval refuses an `MGET` of an expired cart | Open; the fix stays, since the old bug ended holds early | [time-of-one-partition-ends-keys-of-another](time-of-one-partition-ends-keys-of-another.md) |
| Regression: a burst of carts got `-UNKNOWN` under `leaderless` | Fixed by undoing its cause | [service-resumes-late-after-pauses](service-resumes-late-after-pauses.md) |
| A backup test asked the wrong node for a deadline | Fixed | [backup-test-reads-deadline-of-another-node](backup-test-reads-deadline-of-another-node.md) |
| A chain of reads that a slot move held was refused | Fixed | [chained-reads-are-refused](chained-reads-are-refused.md) |
| A refused read made a slot move refuse an earlier command | Fixed | [slot-move-fails-pipelined-transactions](slot-move-fails-pipelined-transactions.md) |
| A starting node listed half of a transaction | Fixed † | [starting-node-divides-listing](starting-node-divides-listing.md) |
| phpredis's cluster client runs part of a `MULTI` | Open; a fix hid the slots' owners from every program | [phpredis-cluster-splits-multi](phpredis-cluster-splits-multi.md) |
| phpredis hides a failed `EXEC` in a pipeline | Open; each reply that it notices breaks other clients | [phpredis-pipeline-hides-exec-error](phpredis-pipeline-hides-exec-error.md) |
| A phpredis subscriber misses its close | Open; a fix was undone | [phpredis-subscriber-misses-close](phpredis-subscriber-misses-close.md) |
| A key prefix skipped `XBACKLOG` and `DELIFEQ` | Fixed by a refusal | [key-prefix-skips-xbacklog-and-delifeq](key-prefix-skips-xbacklog-and-delifeq.md) |
| An import test failed when Redis restarted slowly | Fixed | [redis-restart-outlasts-retries-in-test](redis-restart-outlasts-retries-in-test.md) |
| The test of a CPU resize missed a thread | Fixed | [resize-test-misses-a-thread](resize-test-misses-a-thread.md) |
| Two tests of stale reads assumed one step | Fixed | [stale-read-tests-assume-one-step](stale-read-tests-assume-one-step.md) |
| A successor overtook a returned piece | Fixed | [successor-overtakes-returned-piece](successor-overtakes-returned-piece.md) |
| A burst on a large value is sometimes refused on a busy host | Open; seen only in a test, and not traced | [burst-on-large-value-evicts-origin](burst-on-large-value-evicts-origin.md) |
| A follower needed a majority of the nodes | Fixed | [follower-needs-majority-of-nodes](follower-needs-majority-of-nodes.md) |
| The maximum deadline is lowered | Partly: not in a running cluster after a step back | [maximum-deadline-is-lowered](maximum-deadline-is-lowered.md) |
| A long pipeline on common keys of several partitions is refused | Open; a fix slowed other pipelines about 18 times | [pipeline-on-hot-keys-is-refused](pipeline-on-hot-keys-is-refused.md) |
| Regressions of that fix: subscribers of phpredis and node-redis 4 did not recover, and a stop took 20 s | Fixed by undoing it | [phpredis-subscriber-misses-close](phpredis-subscriber-misses-close.md) |
| A node with a disk from before the finalization listed half of a transaction | Fixed | [starting-node-divides-listing](starting-node-divides-listing.md) |
| Reads went backwards when the second hop of a fallback route failed | Fixed; another fix had made it more frequent | [pipelined-reads-out-of-order](pipelined-reads-out-of-order.md) |
| A listing was refused during a short failover | Fixed † | [listing-is-refused-during-failover](listing-is-refused-during-failover.md) |
| A backup after a jump of the time lost tokens | Fixed | [backup-after-jump-loses-tokens](backup-after-jump-loses-tokens.md) |
| A restore that resumed after a step ahead lost tokens | Partly †: not under cluster version 1, nor in a cluster that has run for one retention; not attempted there | [backup-after-jump-loses-tokens](backup-after-jump-loses-tokens.md) |
| A restored or moved horizon hid its source's jump | Partly †: not for a restore at a node with a late clock and a cut link; not attempted there | [backup-after-jump-loses-tokens](backup-after-jump-loses-tokens.md) |
| Regression: a restore in an open interval lowered right horizons | Fixed | [backup-after-jump-loses-tokens](backup-after-jump-loses-tokens.md) |
| Regression: a restore at a node whose clock is ahead keeps its tokens for that lead | Open; not attempted. The fix stays, since the old bug ran a `ONCE` twice | [backup-after-jump-loses-tokens](backup-after-jump-loses-tokens.md) |
| `RESOLVE` forgets after `accept-time` moves one partition back | Open; not attempted | [accept-time-back-makes-resolve-forget](accept-time-back-makes-resolve-forget.md) |
| A short pause at the fallback site stalls transactions until they are refused | Open; not attempted | [fallback-pause-stalls-transactions](fallback-pause-stalls-transactions.md) |
| Writes in transit overtake a returned write, which is then refused | Open; not attempted | [write-in-transit-overtakes-returned-write](write-in-transit-overtakes-returned-write.md) |
| Regression: a polled listing stalled writes during a partition's outage | Partly: not in the first 2 s; the fix stays, since the old bug was more common | [listing-is-refused-during-failover](listing-is-refused-during-failover.md) |
| A node with a disk from before the finalization lets a restricted user abort another's write | Open; not attempted | [rolled-back-node-applies-version-1](rolled-back-node-applies-version-1.md) |
| `upgrade finalize` succeeds while a node has cluster version 1 | Open; a fix made its errors ambiguous | [finalization-succeeds-without-a-node](finalization-succeeds-without-a-node.md) |
| A follower corrects one node's clock twice | Open; not attempted | [follower-corrects-clock-skew-twice](follower-corrects-clock-skew-twice.md) |
| An earlier epoch is dated by the latest scheme | Open; not attempted | [earlier-epoch-is-dated-by-latest-scheme](earlier-epoch-is-dated-by-latest-scheme.md) |
| A wrong clock enters the measured protocol lag | Open; not attempted | [clock-skew-enters-protocol-lag](clock-skew-enters-protocol-lag.md) |
| Regression: a restore had gaps under one wrong clock | Fixed by undoing its cause | [write-is-dated-before-its-request](write-is-dated-before-its-request.md) |
| Regression: a polled listing gets writes refused while its site's replica is down too | Open; not attempted | [listing-is-refused-during-failover](listing-is-refused-during-failover.md) |
| The listing after a refused one is not repeated | Open; not attempted | [listing-is-refused-during-failover](listing-is-refused-during-failover.md) |
