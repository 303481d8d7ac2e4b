# `accept-time` moved an absolute deadline

Row L12, `accept_time_moves_absolute_deadline`. A model tester found it.

A key was set with `EXAT` while the clocks were two hours ahead. After their repair and `accept-time`, it was deleted two hours before that Unix time.
Deadlines are stored in the cluster time, and a record did not say which had been absolute.

From cluster version 2 on, such a record has format 6 or 7, with the offset of its conversion (rule S9). Whatever loads it converts it again. After a step back, the sweep finds the key at its old time, and only moves its row of the index.
A site that lacks the acceptance has a pending step, and must not convert the deadline back, so in that state it only moves later.

Cost: about three bytes in a record with an absolute deadline. A backup with such records needs cluster version 2.

A rewrite of all records at the acceptance would also remove an unread key on time after a step ahead. It needs a scan of the whole partition, so the first fix left it out. [A later one](#an-unread-hold-is-refunded-late) has it.

`absolute_deadline_test.go` shows it.

## Imports

An imported deadline had no such record, and moved by the step. From cluster version 2 on, the row write of an import marks it, as `nodesim.TestAcceptTimeKeepsUnixTimeOfImportedDeadline` shows.
An export does not say which deadlines were relative, so an imported hold also ends at its `expires_at_ms`.

## Earlier releases

Open, and no fix is possible. Release 05be01f4 stores the same bytes for `SET k 1 EXAT t` and for `SET k 1 EX t-now`. After an accepted step the first must keep its Unix time and the second its remaining time, so any rule is wrong for one.

Taking the later of the two would end neither early, but keeps every earlier hold for the length of a step back. It also needs a new format for each relative deadline of cluster version 2, and the offset at which the old one was set, which is not stored.
Repeating the `EXPIREAT` after the finalization marks the deadline. `command.TestAcceptedStepKeepsAbsoluteDeadlineOfEarlierRelease` is expected to fail.

## Readers that skipped the conversion

A model that tested the operator's tools found two regressions of this fix at 78ab621e. Reading for the same mistake gave the other two.

| Symptom | Cause | Test |
| --- | --- | --- |
| After an accepted step ahead, 39 of 40 `MGET`s showed half of an expired cart with one `PXAT` | `FindExpiryBounds` had no interval, so it compared a Unix time with tombstones | `command.TestExpiryBoundsCompareClusterTimesAfterAcceptedStep` |
| An export kept the refund of an ended counter, and the import recreated that counter | The counter's own row was converted, but its lookup for the refund was not | `nodesim.TestExportAfterAcceptedStepOmitsRefundOfEndedCounter` |
| While most wall clocks were a day ahead, an export omitted a key that the cluster still served | It judged the key's Unix time by a clock that included the pending step | `nodesim.TestExportDuringPendingStepHasKeyWithAbsoluteDeadline` |
| After an accepted step, an import dropped an unbound refund that outlasts its counter | It compared the hold's cluster time with the counter's Unix time | `command.TestImportAfterAcceptedStepKeepsUnboundRefundThatOutlastsItsCounter` |

The sweep's later conversion precedes that test's export, so the mutation uses `command.TestRebasedSnapshotHasEndedCounterBeforeTheSweep`.
Backups, exports and replays now read one converted view of their snapshot, `rowformat.RebaseDeadlines`. The fix of the import changes execution, so it needs cluster version 2.

Cost: if the pending step is right, an export has the keys that only this step ends, with their remaining time in the cluster. No reader can tell the two cases apart before `accept-time`.
If the step is wrong, an import of that export keeps them too long by the step.

## An unread hold is refunded late

Fixed. A model that [reviewed these readers](../reviews/restarted-transactions-and-absolute-deadlines.md) saw it on real processes.
A hold was set with `PXAT`, and a step of an hour ahead was accepted. At 20 s after its deadline its counter still lacked the refund, and `DBSIZE` counted the hold. A `GET` of the hold applied the refund.

The expiry index had the deadline's earlier cluster time, so the sweep was late by the step.

The sweep already makes one paced pass over the records in each process, to bind refunds. Once a step has been accepted, that pass also proposes a conversion of each record whose offset is below the present one.
The proposal is a sweep that lists the key as a counter, which stores the record and moves its row of the index. The ordinary sweep then ends the key, with its rules for restores and provisional deadlines. No format, message or execution changed.

The pass advances only once the store shows the conversion, so a lost proposal is repeated. It restarts after a new offset, the end of a pending step or the adoption of a slot.
It also returns to a record that is stored with a lower offset, as by a site that lacks the acceptance. The trigger is the acceptance's version, since two steps can sum to zero.

Cost: none in a cluster that has never accepted a step. Otherwise there is one proposal for each such record, and a replica that has swept since decodes each record with an absolute deadline that it stores.
By its limits, a partition examines at most 40,000 records a second and converts at most 2,500, so a refund in a large one is late by up to that pass. A key that waits for a partner without a majority delays the pass.
A wrongly accepted step now also ends the unread keys, which a prompt acceptance of its reverse used to save.

The original script passes. So did a run on real processes with 3,000 holds, a large string and a paged list, after which `verify` passed.
The tests are `nodesim.TestUnreadHoldIsRefundedAtItsUnixTimeAfterAcceptedStepAhead`, `nodesim.TestUnreadHoldIsRefundedAfterAcceptedStepsWhoseSumIsZero` and `sweep_rebase_test.go`, with four mutations.
