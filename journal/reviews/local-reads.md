# Review of local reads

The reviewer wrote none of this feature. It compared [rules L1 to L7](../../docs/local-read-safety.md) with the code, and then checked clients' histories with `max_clock_error` set.
The proof held. The first three finds are where the feature meets older mechanisms, and need the setting, so no release has them.

## Finds

**One clock step gave stale reads.** With one of three sites down, a clock stepped back 9 ms. The median of two clocks is the earlier one, so the protocol clock followed the step, and the node
took it for a correction. When the third site returned, the protocol clock slewed back at 0.5 ms a second. For about 10 s it was within the tolerance of both the wrong and the right clocks.
Real processes gave 447 stale reads in one run, and none with the fix.

| Option | Result |
| --- | --- |
| Keep doubting after such a step | A real correction of 8 ms would end local reads at that node until its restart |
| Also compare with the peers' present median | It would detect drift sooner too, but single probes are noisy under load. Not built |
| Keep both times up to twice the tolerance plus the allowed asymmetry | Chosen. After a larger step, no protocol clock agrees with both times. Steps of 2 to 32 ms pass in the node simulator |

By the same mechanism, an error from drift or from before the start can go undetected up to twice the tolerance. That is reasoned, not run, and the guide now states it.

**A salvage just after a restart omitted acknowledged writes.** `ExecuteLog` stopped at the end of a leased epoch, for the wait of L5, and the node then answered a salvage from that checkpoint.
A disaster usually leaves such an epoch in the log. Lifting L5 during the replay would let a snapshot carry the next epoch to a replica that has not waited, so the partition now waits before it takes input.
That adds up to 9/8 of a lease to a start. The first test passed without the fix, because its writes preceded the switch to the leased epoch.

**A forwarded write could follow a read that was sent after its `-UNKNOWN`.** An origin subtracted the visibility delay from its own requests' deadlines, but a delegate did not for forwarded ones. The result was linearizable, but
broke the order that the client reference promises.

**A mutation of rule 7 no longer compiled,** since its expression had gained a term.

## What held

Every reply to a write leaves through `finishTask`, so L1 also covers tokens, `RESOLVE`, scripts and pops. Reading found no early path through barriers, snapshots or slot moves.
Unless stated, the runs used real processes on ring7 with a bound of 1 ms, on three cores.

| Check | Result |
| --- | --- |
| An independent model checker, 25 rounds: slot moves, crashes, power losses, cuts, pauses, clock steps, scheme switches and a node replacement | No failure in 225,000 ledger writes and 8.4 million reads. 1,885 key groups were linearizable, and 2 exceeded the search limit |
| Counters of eight kinds, read at every site when a write is acknowledged. Five scheme switches, cuts, pauses, steps of up to four clocks, a resize, and nodes with no bound, 1 ns, 1 ms and 100 ms | None of 476,000 reads was stale; 323,000 took under 30 ms. 138,000 `MGET`s of three written keys formed one order in each run |
| `TestLocalReadsAreNotStaleUnderFaults`, which is new, with 50 seeds | No stale read. Without L1, 4 of 4 seeds fail, with 913 stale reads |
| 2,000 further seeds of the protocol simulator | All pass |
| 2,210 pipelines with mostly read-only transactions, on three sites with and without the setting, in both protocol versions | Equal replies, errors and limits included |
| Three sites without the setting | No local read, and no stale one in 19,600 |
| `-1ms`, `1s`, `1` and `abc` as the flag's value | Refused with the cause, and not saved |

Two separate clusters once stalled for the same 15 s without an injected fault, which points to the shared machine. A repeat under the same CPU load did not stall.
No run used a real time daemon, so the kernel check is untested.

## Changed tests

| Change | Verdict |
| --- | --- |
| The simulator exempts a write that only a node without a clock has executed | Right for L7: a read that sees it, or an execution by a node with a clock, ends the exemption, and seeds without the setting have none. An acknowledgement did not end it, and now does |
| `recheckSnapshots` at the end of each seed | Stricter |
| `TestQuickSeeds` ignores the failures of five leased seeds | Harmless, since `TestLocalReadSeeds` checks the same seeds |
| `acquireClusterSlot`, named fields in literals, new cases for health and configuration, `-max-clock-error` | As strict as before |
