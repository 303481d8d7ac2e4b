# Review of unknown writes, restored disks, the narrower interval and `INFO`

By a model that wrote none of these. [Late replies of a starved node](../bugs/stall-is-not-counted-toward-deadline.md) have their own entry.

## Unknown writes

100 connections at tokyo-0 each wrote a key until one write got `-UNKNOWN` and a later one succeeded. The keys were read after the repair.
None of 1,776 was overwritten, under `auto` and `leader`. None was with 482090b either, so this run measures the fix's cost, and does not confirm its effect.
Neither build refused a write, and no connection got more than about one `-UNKNOWN` for a fault.

| Fault | Slowest `-UNKNOWN` under `auto`, 482090b | Now |
| --- | --- | --- |
| One hop: pause | 1.01 s | 0.99 s |
| One hop: kill | 0.22 s | 0.99 s |
| Two hops: cut outbound, inbound, both | 1.60, 0.98, 0.99 s | 3.19, 3.20, 3.18 s |
| Two hops: pause, kill of the first | 0.94, 0.19 s | 3.17, 3.23 s |
| Two hops: pause, kill of the second | 0.94, 0.25 s | 0.86, 1.08 s |

**Open, by reading only.** `assignRequest` and a delegate compare a timestamp with the deadline, but a last hop's `-UNKNOWN` leaves at the end of its lease.
An attempt that starts just before that can be ordered after a later write. Comparing with the lease would stop retries on long links, and waiting for
the deadline would cost 3.1 s after each crash. It was then [reproduced and fixed](../bugs/unknown-write-takes-effect-late.md#a-lease-does-not-bound-a-timestamp), so the table's one-hop times are outdated.

## Disks

On three real processes, `trust-disk` refused an old copy, also after another reboot, and a complete one. It accepted the latter without `wal/IDENTITY`, and a renamed directory.
A whole cluster returned to copies, and was trusted again 16 s later. No read returned an old value.
A runtime directory that was restored with the data gave no old value either.

## The narrower interval

The random test had no freezes. `TestNoBoundIsEarlyUnderRandomFreezesOfAMinority` adds short ones, and 63 of its 400 seeds failed.
A node with a wrong clock takes its peers' holdovers. A frozen peer's is too low, so the upper end of a node that never froze was tens of milliseconds before the true time.
Of 120 seeds, 24 failed, and none without the narrowing. Lower ends and confirmed upper ends held, so only a census could have dated a hold early.
The narrowing now uses a holdover that takes nothing from peers.

In four seeds a right clock was also corrected, by up to 17 ms. Both causes are known issues:

- A node keeps a frozen peer's holdover after the repair of its own clock.
- A frozen node with a pending step gives its holdover to a rebooted node whose clock was never wrong. That makes one more wrong clock, which rule T9 does not allow for. No seed had an early bound from it.

The random test leaves every clock 1 ns ahead, so it checks the bounds and not those corrections.

## `INFO`

| False figure | Now |
| --- | --- |
| `expires=0,avg_ttl=0`, whatever the keys | Absent |
| `keys` lacked a partition after a restart, or kept a dead replica's count | Absent while a replica of the site does not serve. `redis-cli --stat` shows 0 then |
| `total_commands_processed` counted the replicas' operations, so a neighbour's commands and no `PING` | The commands of the node's clients |

## Changed tests

| Tests | Verdict |
| --- | --- |
| The router's `core_test.go` and `burst_test.go` wait longer for `-UNKNOWN` | Required. The simulation now checks each such reply |
| `diskproof` and `partition` use other directories; `time_bounds_test.go` has a helper | As strict |
| Expected failures of leases, stopped replicas, seals and `INFO` became assertions | Stricter |
| Those of reboots and false statements now assert the documented limit; the one of a forked membership was deleted | Accepted. `TestForkAfterWrongTrustIsDetected` remains |
| `TestWronglyTrustedDiskHaltsPartitionAcrossRestarts` deletes `IDENTITY` | As strict |
| `TestUnknownWriteDoesNotOverwriteLaterWrite` could pass without any `-UNKNOWN` | It now requires one |
