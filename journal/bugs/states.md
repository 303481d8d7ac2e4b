# The state of every bug known at 05be01f4, and of later finds

The rows are those of the list at 05be01f4. *Partly* and *open* rows have entries in the [known issues](../../docs/known-issues.md), which name their expected-failure tests. † needs cluster version 2, wholly or in part.
The reviews of the fixes are in [reviews](../README.md#reviews-and-independent-checks).

| Row | State | Entries | What remains |
| --- | --- | --- | --- |
| L1 | Fixed | [writes-overtake-copied-pages](writes-overtake-copied-pages.md) |  |
| L2 | Partly | [unknown-write-follows-later-commands](unknown-write-follows-later-commands.md) | Both scripts pass. The mixed load still shows it after a whole partition has paused |
| L3 | Fixed | [old-data-directory-counts-as-verified](old-data-directory-counts-as-verified.md) | It still shows if 05be01f4 runs on either directory |
| L4 | Partly | [salvage-loses-and-splits-transactions](salvage-loses-and-splits-transactions.md) | The last writes of an intact partition that crashed behind a piece |
| L5 | Partly † | [reboot-with-wrong-clocks-repeats-token](reboot-with-wrong-clocks-repeats-token.md), [reboot-with-wrong-clocks-shortens-token-ex](reboot-with-wrong-clocks-shortens-token-ex.md) | Both scripts pass. Longer retentions, and a restore |
| L6 | Partly | [resent-pipeline-is-reordered](resent-pipeline-is-reordered.md), [libraries-reorder-or-unguard-bare-commands](libraries-reorder-or-unguard-bare-commands.md) | Both scripts pass. A resend at another node, or without a token |
| L7 | Fixed | [closed-waiter-pops-member](closed-waiter-pops-member.md) |  |
| L8 | Fixed † | [backup-lacks-change-log-or-setting](backup-lacks-change-log-or-setting.md) |  |
| L9 | Fixed | [trust-disk-accepts-overwritten-files](trust-disk-accepts-overwritten-files.md) |  |
| L10 | Fixed † | [lexical-range-selects-wrong-members](lexical-range-selects-wrong-members.md) |  |
| L11 | Fixed † | [refund-is-dropped](refund-is-dropped.md) |  |
| L12 | Partly † | [accept-time-moves-absolute-deadline](accept-time-moves-absolute-deadline.md) | The script passes. Imported and earlier deadlines |
| L13 | Partly † | [unbound-refunds-miscount](unbound-refunds-miscount.md), [cut-has-later-of-unrelated-writes](cut-has-later-of-unrelated-writes.md), [holds-end-early-after-clock-faults](holds-end-early-after-clock-faults.md) | Both clock cases, whose proposed fixes were not built; refunds of missing counters; a cut with an unreachable site |
| C1 | Fixed † | [long-key-deadline-halts-replicas](long-key-deadline-halts-replicas.md) | The runbook was not tried on a replica that had halted |
| C2 | Fixed | [divided-read-crashes-router](divided-read-crashes-router.md) |  |
| C3 | Fixed † | [uncharged-work-stalls-partition](uncharged-work-stalls-partition.md), [wide-blocking-read-stalls-replica](wide-blocking-read-stalls-replica.md), [subscriber-patterns-stall-publishers](subscriber-patterns-stall-publishers.md) |  |
| C4 | Fixed | [slot-queues-take-quadratic-time](slot-queues-take-quadratic-time.md) |  |
| C5 | Fixed | [blocking-read-of-long-key-hangs](blocking-read-of-long-key-hangs.md) |  |
| C6 | Fixed | [inputs-fill-disks](inputs-fill-disks.md) |  |
| C7 | Fixed † | [cached-scripts-exceed-memory](cached-scripts-exceed-memory.md), [blocked-readers-exceed-memory](blocked-readers-exceed-memory.md), [exchange-caches-exceed-memory](exchange-caches-exceed-memory.md), [empty-elements-evade-reply-limit](empty-elements-evade-reply-limit.md), [varied-token-retention-exceeds-memory](varied-token-retention-exceeds-memory.md), [small-rows-exceed-cache](small-rows-exceed-cache.md) |  |
| W1 | Fixed | [reads-across-partitions-were-no-snapshot](reads-across-partitions-were-no-snapshot.md) |  |
| W2 | Fixed | [pipelined-reads-out-of-order](pipelined-reads-out-of-order.md) | It caused a new delay, below |
| W3 | Fixed † | [limit-error-leaves-token-open](limit-error-leaves-token-open.md), [restore-keeps-tokens-of-absent-writes](restore-keeps-tokens-of-absent-writes.md) |  |
| W4 | Fixed | [documented-recipes-go-wrong](documented-recipes-go-wrong.md) |  |
| W5 | Fixed † | [script-above-size-limit-is-half-applied](script-above-size-limit-is-half-applied.md) |  |
| W6 | Fixed † | [message-is-overtaken](message-is-overtaken.md) | It caused a new refusal, below |
| W7 | Fixed | [ioredis-loses-subscription-after-outage](ioredis-loses-subscription-after-outage.md) |  |
| W8 | Partly † | [library-scripts-exceed-limits](library-scripts-exceed-limits.md) | The scripts pass. Larger backlogs |
| W9 | Fixed | [libraries-reorder-or-unguard-bare-commands](libraries-reorder-or-unguard-bare-commands.md) | Two other libraries, below |
| W10 | Fixed † | [import-copies-inexactly](import-copies-inexactly.md) |  |
| W11 | Fixed | [blocking-read-of-last-entry-skips-entries](blocking-read-of-last-entry-skips-entries.md) |  |
| W12 | Partly † | [concurrent-calls-share-results](concurrent-calls-share-results.md), [burst-of-scripts-shares-time](burst-of-scripts-shares-time.md) | The scripts pass. `TIME` of two sites, across partitions and in long bursts |
| W13 | Fixed | [one-wrong-clock-delays-holds](one-wrong-clock-delays-holds.md) |  |
| W14 | Fixed † | [keys-shows-half-of-transaction](keys-shows-half-of-transaction.md) | `STALEGET` stays the weak read |
| S1 | Fixed | [removed-user-keeps-open-access](removed-user-keeps-open-access.md), [removed-authority-keeps-connections](removed-authority-keeps-connections.md) |  |
| S2 | Partly † | [call-publishes-forbidden-notification](call-publishes-forbidden-notification.md), [restricted-user-accesses-any-channel](restricted-user-accesses-any-channel.md), [restricted-user-aborts-foreign-write](restricted-user-aborts-foreign-write.md) | Tokens are shared by all users |
| S3 | Fixed | [diagnostics-show-secrets](diagnostics-show-secrets.md), [removed-node-keeps-log](removed-node-keeps-log.md) |  |
| S4 | Fixed | [crash-loses-audit-records](crash-loses-audit-records.md), [diagnostics-show-secrets](diagnostics-show-secrets.md) |  |
| O1 | Fixed | [protocol-clocks-return-slowly](protocol-clocks-return-slowly.md) |  |
| O2 | Fixed | [key-stays-refused-after-fault](key-stays-refused-after-fault.md) |  |
| O3 | Partly | [partner-outage-spreads](partner-outage-spreads.md) | Reads of several keys, and fenced slots |
| O4 | Partly | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) | Carts on saturated processors |
| O5 | Partly | [slow-replica-refuses-healthy-sites](slow-replica-refuses-healthy-sites.md) | Three sites, and the site that takes over |
| O6 | Partly | [slow-syncs-are-measured-short](slow-syncs-are-measured-short.md) | Late replies after a full restart, which no test reproduces |
| O7 | Fixed | [small-writes-to-long-values-block-repair](small-writes-to-long-values-block-repair.md) |  |
| O8 | Partly | [operator-steps-leave-wrong-addresses](operator-steps-leave-wrong-addresses.md), [follower-keeps-outdated-addresses](follower-keeps-outdated-addresses.md), [trusted-majority-cannot-start-stopped-replica](trusted-majority-cannot-start-stopped-replica.md), [page-sweep-prolongs-slot-pause](page-sweep-prolongs-slot-pause.md), [conversion-needs-more-space](conversion-needs-more-space.md) | The space for a conversion |
| O9 | Fixed † | [ordinary-commands-are-always-refused](ordinary-commands-are-always-refused.md) |  |
| O10 | Open |  | Not worked on |
| R1 | Fixed | [node-is-ready-during-restore](node-is-ready-during-restore.md), [status-misreports-replicas](status-misreports-replicas.md), [script-error-counts-as-refusal](script-error-counts-as-refusal.md) |  |
| R2 | Partly | [systemd-unit-disables-local-reads](systemd-unit-disables-local-reads.md), [read-only-transaction-is-not-local](read-only-transaction-is-not-local.md) | Read-only transactions across partitions |
| R3 | Partly | [waiters-are-overtaken-or-late](waiters-are-overtaken-or-late.md) | The scripts pass. Wake-ups beyond 1,000 remote keys |
| R4 | Open | [parts-of-libraries-fail](parts-of-libraries-fail.md) | Mostly new features |
| R5 | Partly | [documented-recipes-go-wrong](documented-recipes-go-wrong.md), [stream-entry-at-its-limit-is-refused](stream-entry-at-its-limit-is-refused.md) | `XADD` of 1 MiB, and most contradictions of the documents |
| R6 | Partly | [status-page-is-untrue](status-page-is-untrue.md) | All but the clock warning |
| T1 | Open |  | Not run |
| T2 | Partly | [raised-bounds](../reviews/raised-bounds.md), [front-end-fixes](../reviews/front-end-fixes.md) | The retries of 35ea74a4 |
| T3 | Fixed | [raised-bounds](../reviews/raised-bounds.md) | The bounds were confirmed by reading |
| T4 | Partly | [front-end-fixes](../reviews/front-end-fixes.md), [deadlines-and-clocks](../reviews/deadlines-and-clocks.md) | Five known issues have no test |
| T5 | Partly | [raised-bounds](../reviews/raised-bounds.md) | The test of 90ac1cdd, and `TestSiteReturnsAtPeakWithoutAffectingOtherSites` |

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
| An `-UNKNOWN` write follows a later command after pauses | Open | [mixed-load-simulation](../design/mixed-load-simulation.md) |
| valkey-glide loses a `WATCH` | Open | [glide-and-node-redis-lose-guards](glide-and-node-redis-lose-guards.md) |
| node-redis's prefix disables a `CHECK` | Open | [glide-and-node-redis-lose-guards](glide-and-node-redis-lose-guards.md) |
| `TOKEN ... EX` is shortened by wrong clocks | Open | [reboot-with-wrong-clocks-shortens-token-ex](reboot-with-wrong-clocks-shortens-token-ex.md) |
| Scripts of a burst share `TIME` | Open | [burst-of-scripts-shares-time](burst-of-scripts-shares-time.md) |
| node-redis loses its shard channels | Open | [node-redis-cluster-loses-shard-channel](node-redis-cluster-loses-shard-channel.md) |
| Workers exit during an outage | Open | [parts-of-libraries-fail](parts-of-libraries-fail.md) |
| A pipeline of holds and carts is refused | Open | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) |
| Short pauses refuse pipelined scripts | Open | [carts-get-noquorum-with-a-majority](carts-get-noquorum-with-a-majority.md) |
| Service resumes late after pauses | Open | [mixed-load-simulation](../design/mixed-load-simulation.md) |
| Regression: listings stall a shared connection | Open; the fix stays, since the old bug was a wrong answer | [listings-stall-shared-connection](listings-stall-shared-connection.md) |
| Regression: pipelined publications are refused | Open; likewise | [pipelined-publications-are-refused](pipelined-publications-are-refused.md) |
| Regression: a read waits for a far site | Open, without a test; likewise | [deadlines-and-clocks](../reviews/deadlines-and-clocks.md) |
| Regression: listings are refused while a node is down, far from the nearest site | Open; likewise | [keys-shows-half-of-transaction](keys-shows-half-of-transaction.md) |
| Suspected regression: more `-UNKNOWN` for carts far beyond capacity | Open, without a test; two runs of each build overlap | [listings-and-outages](../reviews/listings-and-outages.md) |
