# Audit log, slow log and statistics by command

## Problem

An operator could see that a node was busy, but not which command or client made it so, and could not close a connection.
`CLIENT LIST` had only names and ages. Of logins, refusals and administrative actions, only a count of failed logins remained.

## Audit log

The records go to the node's log, past its level filter. A file of their own would need rotation, a setting, and a rule for a full disk.

| Option | Result |
| --- | --- |
| Write each event on the caller | Not built. The caller is a fiber, so a slow standard error would stop every connection, and a flood would exhaust the log collector's rate limit |
| A bounded queue that drops | Not built. A flood decides which records survive |
| Write an event's first occurrence in a minute, and then its count | Chosen. A repetition costs 160 ns under a mutex that is never held during a write |

Each kind has its own limit of 1,024 groups, so refusals displace no login. Beyond it only the host is lost. Actions have no limit, so a user below `admin`
must not be able to make distinct ones: `CONFIG SET` records the names of its parameters but not their values, and a failed action has no detail.
Error messages quote arguments, so a record has only the code. An unknown user name is replaced, because swapped arguments put a password there.

An HTTP action is recorded before it runs too, since a backup takes long and an action may end the node. The price of summing is that a crash
loses up to a minute of repetitions. For `scheme set` A, B, A within a minute, that included the second A.
Since [a review](../reviews/permissions-and-diagnosis.md), each action that changes something has its own record, and that of `CONFIG SET` has the values.

On a local cluster of seven nodes with TLS, 15,000 connections each sent 20 refused commands and a login, in 52 s. That gave four records, with exact counts.
The 15 writes sent meanwhile took 131.6 ms on average at the node. `CLIENT KILL USER` then closed 3,000 connections in 120 ms, and `CLIENT LIST` listed them in 25 ms.
Both run outside the fiber scheduler for that reason; `CLIENT LIST` used to run on it.

## Latency

Redis times only execution. Here that would hide the round trip, admission and conflicts, which are what makes a command slow.
So the latency starts at the arrival time that the deadline already uses, which needs no clock reading. The threshold is 500 ms: a write that is proposed twice stays below it.

The first plan was to record at the writer, with one clock reading for each batch. It was dropped for three reasons. A slow reader, or one slow command at the
head of a pipeline, would make every later command look slow. A client that resets its connection would escape the audit log. And the excerpt would stay in every unsent
reply, whose limit assumes small requests. So a call is recorded when its reply is ready, from a pooled record that exists only while its operation is in flight.

The arguments are overwritten by the next request, long before the latency is known. Keeping the payload would hold up to 4 MiB for each entry, and would need a decompiler.
So each command copies its first 128 bytes, and a transaction those of its first command. For a hold that names the show.

## Cost

Measured on one core of a machine with a load average above 20, old and new alternately, five times each. The benchmark runs the server alone, without replication.

| `BenchmarkBookingRequests` | Before, ns | After, ns | Allocations |
| --- | --- | --- | --- |
| `hold`, 17 commands | 7,599 to 7,821, median 7,711 | 7,704 to 10,358, median 8,529 | 3, unchanged |
| `read` | 798 to 859, median 836 | 929 to 1,749, median 1,016 | 2, unchanged |

The spread exceeds the difference. A profile of 800,000 holds puts 3.8% of the samples, or 0.33 µs a hold, in `beginCall` and `finishCall`. About 0.1 µs of that is the atomic addition for each queued command.
Counting only `EXEC` would save about half, but `INFO commandstats` would then omit most of the booking flow's commands.
`BenchmarkRecordCall` takes 133 to 142 ns for one operation, with no allocation. Three threads that do nothing else share the counters' cache lines and reach the same total rate,
7 million a second. A node serves a small fraction of that, so the counters are not sharded.

Only a slow command takes the slow log's mutex, to copy about 200 bytes. Prometheus has labels only for registered commands, with nine bounds each, and none for error codes, which scripts can invent.
