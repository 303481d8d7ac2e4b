# The queue of log lines loses audit records

A model that compared the documents found it: `docs/diagnosis.md` promised each action's record also after a crash, and said in the next line that a crash loses queued lines.

## How it showed

A model ran three `onetrip serve` processes, and sent `SLOWLOG RESET` to one. Every command got `+OK`.

| Standard error | Commands | End of the process | Records | `onetrip_log_lines_dropped_total` before the end |
| --- | --- | --- | --- | --- |
| A pipe that is not read | 1,000 | SIGKILL | 445 and 444, in two runs | 0 |
| A pipe that is read only after the signal | 6,000 | SIGTERM | 4,541 | 1,461 |
| A regular file | 1 or 200 in turn, or a pipeline of 200 or 5,000 | SIGKILL right after the last reply | All, in each of 180 runs | Not read |

Each run with a pipe ended with a `CONFIG SET notify-keyspace-events`. Another node had the new value, and the log had neither the `started` record nor the result.
So the symptom of [the earlier bug](crash-loses-audit-records.md) returns when the log's reader stalls. The counter does not show a loss by a crash.

## Cause

`audit.Log.WritePending` and `WriteFailedLogins` return when the log handler has returned. In `onetrip serve`, the handler's output is `logQueue` (`cmd/onetrip/logqueue.go`).
Its `Write` queues or drops the line, and reports success in both cases. Another goroutine writes to standard error. That queue keeps a node
[serving while standard error is full](../design/process-limits.md#log-output), and treats audit records like other lines.

By the code, HTTP actions and failed logins have the same gap, and a regular file has it until that goroutine's write. Neither was seen: the first two were not run, and the runs with a file lost nothing.

## Fix

Every command and HTTP request that is an action writes a record `started`, and runs only once standard error has it. The audit log has a handler of its own, whose output blocks and repeats a failed write.
It already ran off the event loop, and bounds its pending records by summing them. Other lines still take the queue, so no loop waits.

A wait ends after 2 s. The action is then refused, and further ones at once, until the write returns.

| Option | Why not |
| --- | --- |
| Wait with a timeout, and then proceed | Covers a reader that is briefly slow, but not one that has stalled |
| Append the records to a file in the data directory before the action | Needs rotation, and the same refusal for a full or hung disk |
| Reserve a part of the queue for audit records | Other lines no longer displace them. A crash still loses them |
| Only delay the reply of an action that changes the node's memory | `CLIENT KILL` would take effect without a record |
| Delay a failed login without a timeout | Clients without a password could hold every connection, and the missing reply tells them as much |

## Cost

While a node's standard error is full, closed or on a full disk, that node refuses `CONFIG SET`, `CLIENT KILL`, `SCRIPT FLUSH`, `SLOWLOG RESET` and every route of the role `admin`, including backups and profiles.
A closed pipe or terminal needs a restart. Reads and writes are unaffected. Those commands now have two records each.

A reload is never delayed, since it may revoke access. Its records, results and failed logins are not dropped, but a crash during the blockage loses them.

## Tests

`cli.TestAcknowledgedActionHasAuditRecordAfterCrashWithFullStandardError`, `TestActionsAreRefusedUntilStandardErrorIsDrained` and `TestBlockingLogWriterRepeatsFailedWrites`.
