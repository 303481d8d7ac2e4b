# A suspended piece made its partition refuse all writes, after a reboot with late clocks

**Found by** a model that [reviewed the order after `-UNKNOWN`](../reviews/order-after-unknown.md#leads), by reasoning. The simulator reproduced it.

**Symptom.** Partition 1 lost its majority with transactions in flight, so partition 0 suspended their pieces. All running nodes then rebooted with wall clocks an hour behind.
A minute later, all 24 writes of unrelated keys of partition 0 failed, the first with `-NOQUORUM`. A read was answered. Writes worked again after partition 1 had returned. With right clocks none was refused.

**Cause.** The reboot starts a new epoch, and the protocol clocks start from the wall clocks. Rule 22 starts a client's write only if its deadline follows the timestamp of each suspended piece of an earlier epoch.
`minDeadline` is one value for all keys, and was an hour ahead. So the refusals lasted until the partner returned, or until the clocks reached that timestamp.
Each offer must exceed that timestamp too (rule X1), so transactions with healthy partitions were refused as well.

**Fix.**

- Rule 22 waits for a suspended proposal for at most two request timeouts after its suspension, by the monotonic clock. Its request's deadline has then passed, so by rule 7 every later command follows it in each partition.
- A protocol clock steps to a suspended timestamp that is over a request timeout ahead, as it does to a partner's clock. Rule X1 needs that, since it prevents a deadlock and no time limits it.
  A clock that was far ahead has moved its peers by its probes anyway, so this only repeats that step after a reboot.

Applying the bound only to the keys of the suspended proposals was rejected. A write can also follow the piece through a pending proposal of several keys.

**Cost.** Such a reboot does not reset protocol clocks that were ahead. Nothing expires by them.
With `max_clock_error` a clock at first stepped only to the stored time bound, which is at most a minute older, and transactions across partitions waited for the rest.
They were [also refused](local-reads-refuse-transactions-after-late-clocks.md) there, with or without a piece, if the reboot left the partitions with different times.

**Tests.** Those of `nodesim/suspended_clock_test.go`. The one with a third partition fails without the step. Since the clock also steps under `max_clock_error`, the bound of rule 22 only matters below a request timeout, which `replica.TestWriteAwaitsSuspendedTimestampForAtMostTwoRequestTimeouts` shows.
