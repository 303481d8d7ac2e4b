# The queue of log lines loses audit records

Open. A model that compared the documents found it: `docs/diagnosis.md` promised each action's record also after a crash, and said in the next line that a crash loses queued lines.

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

## Possible fixes

None has been tried.

| Option | Effect and cost |
| --- | --- |
| Wait for the record's write to standard error before the action, and refuse the action if the write fails or times out | Closes the gap if every action gets a `started` record. While the log is blocked, an operator cannot run `CLIENT KILL`, `reconfigure` or a backup. Reads and writes are unaffected |
| Wait with a timeout, and then proceed | Covers a reader that is briefly slow, but not one that has stalled |
| Append the records to a file in the data directory before the action | Independent of the log's reader. Needs rotation, and a rule for a full or hung disk |
| Reserve a part of the queue for audit records | Other lines no longer displace them. A crash still loses them |

The first is the smallest that keeps the promise. `WritePending` already runs off the event loop, but it needs the result of the write, which `logQueue.flushLines` does not report.

## Test

`TestAcknowledgedActionHasAuditRecordAfterCrashWithFullStandardError` in `test/cli` is expected to fail. Its pipe is full from the node's start until its exit, so the result does not depend on when the signal arrives.
It first checks that the same command has its record in a regular file. It does not cover the overflow of the queue.
