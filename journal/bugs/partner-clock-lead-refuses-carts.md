# A partner's clock lead got carts on a hot key refused

**Found by** a model that tested on real processes.

**Symptom.** With `max_clock_error`, the protocol clock of one partition was 950 ms ahead of another's. Of 30 carts a second on one pair of keys, 43% got `-OVERLOADED` on an otherwise idle cluster.
Five sites had rebooted, two of the first three with such a clock, and two other sites had then failed. With right clocks all carts committed.
In the simulator a reboot of one partition with clocks ahead suffices. A lead of two hours gave 35%, since the other partition returned to its wall clocks by 1 s between its steps.

**Cause.** A transaction takes the later clock's timestamp, so the later partition waits for its partner's input by the lead. `Replica.exceedsKeyBacklog` takes a wait of 200 to 400 ms for a backlog.
Under `max_clock_error`, a clock [stepped only to a lead of over 1 s](local-reads-refuse-transactions-after-late-clocks.md).

**Fix.** That threshold is removed. With or without `max_clock_error`, a clock steps to a partner's that is over 250 ms ahead. No message or execution changes, and no local read depends on that clock for its result.

| Lead, with `max_clock_error` | Refused of 750 carts in the simulator, before | After |
| --- | --- | --- |
| 150 ms | 0 | 0 |
| 240 ms | 88 | 88 |
| 400 ms | 411 | 20 |
| 950 ms | 360 | 17 |
| 2 h | 265 | 16 |

On real processes the original script then had 2 to 7 refusals of 150, instead of 62 to 66.

**Cost.** A lead from 250 ms to 1 s now turns local reads off in the partition with right clocks too, once it shares a transaction. With round trips of 100 ms and a lead of 950 ms on real processes, its reads took 105 ms instead of 2 ms,
and carts 254 ms instead of 1.1 s. While the fault lasts, its clocks step every 5 s instead of every 20 s.

**Test.** `nodesim.TestPartnerLeadUnderASecondRefusesFewCartsWithLocalReads`.

## What remains

A lead from about 200 to 250 ms causes no step, but exceeds the lowest backlog limit. At 240 ms, 12% of those carts were refused, and 19% without `max_clock_error`.
Under `max_clock_error` a larger lead passes through that range before each step, which explains the remaining refusals above.
`nodesim.TestPartnerLeadBelowTheStepThresholdRefusesNoCart` is an expected failure, and `TestPartnerLeadBelowTheBacklogLimitRefusesNoCart` its control.

| Option, by reasoning | Gap |
| --- | --- |
| Subtract the partner's lag from the backlog | The age of an offer includes its queueing, so an overload would raise the limit that sheds it. A measurement without that needs another message |
| Step at a lower lead | Peers follow a step only above 250 ms, and would slew the stepped node back |
| Raise the lowest backlog limit | It changes the shedding of every overload, for a fault of most clocks |
