# A suspended piece made its partition refuse all writes, after a reboot with late clocks

**Found by** a model that [reviewed the order after `-UNKNOWN`](../reviews/order-after-unknown.md#leads), by reasoning. The simulator reproduces it. It is open.

**Symptom.** Partition 1 lost its majority with transactions in flight, so partition 0 suspended their pieces. All running nodes then rebooted with wall clocks an hour behind.
A minute later, all 24 writes of unrelated keys of partition 0 failed, the first with `-NOQUORUM`. A read was answered. Writes worked again after partition 1 had returned. With right clocks none was refused.

**Cause,** by reading. The reboot starts a new epoch, and the protocol clocks start from the wall clocks. Rule 22 starts a client's write only if its deadline follows the timestamp of each suspended piece of an earlier epoch.
`minDeadline` is one value for all keys, and is now an hour ahead. So the refusals last until the partner returns, or until the clocks reach that timestamp.

| Option, none of them built | Why not |
| --- | --- |
| Apply that bound only to writes that share a key or slot with a suspended proposal | A write can also follow the piece through a pending proposal of several keys. That needs a new safety argument, and it was too late to review one |
| Step the protocol clock to the suspended timestamp | One piece from a clock that was far ahead would move the clocks of the partition, and then of its partners |

**Tests.** `nodesim.TestSuspendedPieceBlocksNoOtherKeyAfterARebootWithLateClocks` is an expected failure. `TestSuspendedPieceBlocksNoOtherKeyAfterAReboot` passes with right clocks.
