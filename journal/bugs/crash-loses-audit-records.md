# A crash lost audit records

Row S4: `crash_loses_audit_record_of_action` and `crash_loses_failed_logins`. Models that tested the access control and the documented limits found them.

A `CONFIG SET` changed the whole cluster, and no log had it. After twenty failed logins and a crash, the log had one.

## Cause

A command's only record followed its handler, which for `notify-keyspace-events` takes a wide-area round trip. Repeated failed logins were counted in memory for up to a minute.

## Fix

That `CONFIG SET` writes a record `started` after its validation, and before its proposal. The other audited commands change only the node's memory, which the crash erases too.

A failed login is answered only once a record counts it.

| Option | Verdict |
| --- | --- |
| One record for each | Any client could write as fast as it can connect |
| Records within a budget, and sums in memory beyond it | A flood followed by a crash still loses counts |
| Counters in a file of fixed size | The log would lack them until the node starts again |
| Batches at a bounded rate, for which the replies wait | Chosen |

After a burst of 60, a node writes one batch a second, of at most five records. Cost: in a flood a refused login waits up to a second longer, and all but four sources share one count.
The first failure of each host in a minute still has its own record.

Tests: `TestReplicatedSettingIsAuditedBeforeItsProposal`, `TestRepeatedFailedLoginIsAuditedBeforeItsReply`, `TestEachFailedLoginIsWrittenBeforeItsReply`, `TestFloodOfFailedLoginsTakesBoundedRecords`.

These waits first ended when the record was in the queue of log lines, which [could still lose it](log-queue-loses-audit-records.md).
