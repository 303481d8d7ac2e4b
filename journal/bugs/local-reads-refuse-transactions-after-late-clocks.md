# With local reads, transactions were refused after a reboot with late clocks

**Found by** the model that fixed [a related bug](suspended-piece-refuses-writes-after-late-clocks.md). A reviewer reproduced it on real processes.

**Symptom.** With `max_clock_error`, the nodes of partition 0 rebooted with clocks an hour behind, while most nodes of partition 1 were down without a reboot.
After those had returned, every `MSET` across both got `-NOQUORUM` or `-OVERLOADED`. That continued for the 40 s that were observed after `accept-time`, and after a repair of the clocks.

**Cause.** Partition 0 continued from its stored time bound, which was 14 s before the time of partition 1. A transaction waits until each participant's protocol clock has reached its timestamp,
and with `max_clock_error` no clock stepped to a partner's. By reading, the clocks meet only after `accept-time`, by 50 ms a second.

**Fix.** With `max_clock_error`, a protocol clock steps to a partner's that is over 1 s ahead, and [since a later fix](partner-clock-lead-refuses-carts.md) over 250 ms. No message or execution changes.

**Cost.** The stepped partition doubts its wall clocks, so its reads take a round trip for twenty times the step. While the two cluster times differ, its clocks return and step again, and a transaction waits up to 1 s more.
The transaction that causes the first step can be refused.

**Test.** `nodesim.TestTransactionsResumeAfterARebootWithLateClocksAndLocalReads`.

## A restart after the step

**Found by** a model that [tested the fix](../reviews/late-clock-and-token-fixes.md), on real processes.

**Symptom.** Partition 1 of three rebooted with clocks two hours ahead, ran carts with partition 0, and was powered off. All nodes of partition 0, whose clocks were right, then restarted.
Every `MSET` across the partitions 0 and 2 got `-NOQUORUM` until partition 1 returned, and so did the first `SET` in partition 0. That showed in 3 of 3 runs, and not with right clocks or without the fix above.

**Cause.** Partition 0 had stepped, so its suspended pieces were two hours beyond its stored time bound. The restart undid the step. Each offer must exceed those pieces (rule X1), and with `max_clock_error` no clock stepped to one.

**Fix.** With `max_clock_error`, a clock stepped to a suspended timestamp that was over a minute ahead. A smaller lead was awaited, as after a reboot with late clocks. No message or execution changes.

**Cost.** That restart no longer restores local reads while such a piece is suspended.

**Test.** `nodesim.TestSuspendedPieceOfLaterPartnerBlocksNoOtherTransactionWithLocalReads`.

## A suspended piece less than a minute ahead

**Found by** a model that [tested the second fix](../reviews/suspended-step-offer-timeouts-and-late-resumption.md), on real processes.

**Symptom.** The same sequence, with clocks 40 s ahead and a reboot of the healthy partitions. Every cart between those two got `-NOQUORUM` for the 13 s until partition 1 returned. It ran once.

**Cause.** `Replica.TakePartnerTime` reported a suspended timestamp under `max_clock_error` only if its lead exceeded a minute.
Each offer must still exceed that timestamp (rule X1), so transactions were refused until the clock was near it.

**Fix.** That threshold is removed. With or without `max_clock_error`, a clock steps to a suspended timestamp that is over a request timeout ahead, which takes a clock fault.

**Cost.** After such a step, reads take a round trip for twenty times its length, so for up to 20 minutes where transactions were refused for up to one.

**Test.** `nodesim.TestSuspendedPieceUnderAMinuteAheadBlocksNoOtherTransactionWithLocalReads`.
Its control, `nodesim.TestSuspendedPieceBlocksNoOtherTransactionAfterARebootWithLocalReads`, has the same faults with right clocks.
