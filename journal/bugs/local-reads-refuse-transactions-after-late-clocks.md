# With local reads, transactions were refused after a reboot with late clocks

**Found by** the model that fixed [a related bug](suspended-piece-refuses-writes-after-late-clocks.md). A reviewer reproduced it on real processes.

**Symptom.** With `max_clock_error`, the nodes of partition 0 rebooted with clocks an hour behind, while most nodes of partition 1 were down without a reboot.
After those had returned, every `MSET` across both got `-NOQUORUM` or `-OVERLOADED`. That continued for the 40 s that were observed after `accept-time`, and after a repair of the clocks.

**Cause.** Partition 0 continued from its stored time bound, which was 14 s before the time of partition 1. A transaction waits until each participant's protocol clock has reached its timestamp,
and with `max_clock_error` no clock stepped to a partner's. By reading, the clocks meet only after `accept-time`, by 50 ms a second.

**Fix.** With `max_clock_error`, a protocol clock steps to a partner's that is over 1 s ahead. No message or execution changes.

**Cost.** The stepped partition doubts its wall clocks, so its reads take a round trip for twenty times the step. While the two cluster times differ, its clocks return and step again, and a transaction waits up to 1 s more.
The transaction that causes the first step can be refused.

**Test.** `nodesim.TestTransactionsResumeAfterARebootWithLateClocksAndLocalReads`.
