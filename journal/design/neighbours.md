# One demanding client

`scripts/interference.py neighbour` runs the booking workload at scale 0.02, without and with one client at the first site. Figures are the other sites' writes, as mean / p99 in floors.
The target is 0.02 / 0.1 above normal. Each is one run at a load average of 20 to 145 from other work. Normal itself ranged from 1.059 / 1.20 to 1.168 / 1.53, so they cannot confirm that target.

| Client | Without | With |
| --- | --- | --- |
| Seat maps, 1,000 a second offered; 7,748 answered in the run | 1.075 / 1.26 | 1.069 / 1.22 |
| `SCAN` after a million deletions | 1.168 / 1.49 | 1.115 / 1.30 |
| `DBSIZE` 1,000 deep | 1.134 / 1.32 | 1.061 / 1.21 |
| `MGET` of 16,384 holds as they expire | 1.060 / 1.20; 1.059 / 1.20 | 1.124 / 1.52; 1.104 / 1.61 |
| `MULTI` of 100,000 `INCR`s | 1.066 / 1.22; 1.067 / 1.37 | 1.100 / 1.63; 1.088 / 1.62 |
| 1 MiB `SET`s 8 deep, before payloads went in chunks | 1.072 / 1.23; 1.144 / 1.37; 1.070 / 1.26 | 1.165 / 1.54; 1.121 / 1.37; 1.208 / 1.65 |
| A million keys expire | 1.166 / 1.53; 1.063 / 1.22 | 1.523 / 2.55; 1.124 / 1.35 |
| Pipelines of 10,000 `MSET`s, none refused | 1.078 / 1.24 | 1.132 / 1.43 |

The last five missed it. [Mechanisms](#mechanisms) has the later work on them.

- The long transaction takes one step of about 10 ms at every replica, and the `MGET` one of 8 ms at its own. Neither command can pause.
- The mass expiry lengthens the longest steps from 1 ms to between 5 and 23 ms. Its rate is fixed.
- I guessed that the large values waited for the receive buffer of the injected delay. The third run has a buffer of 8 MiB, and is no better.
- In these runs the client stored its keys on an idle cluster, and the planner changed the scheme before the measurement. I guessed that this explained the `MGET` row, and the script now stores them during the load's warm-up.
  On busy cores it then gave 1.139 / 1.37 against 1.095 / 1.80 for `MGET`, so the guess is not confirmed, and 1.079 / 1.26 against 1.252 / 1.68 for the `MSET`s.

## Mechanisms

The load average was 30 to 150, so I also logged the thread's processor time for each run of a fiber above 2 ms. That misses a run that changes threads, so the counts are lower bounds.
Every write needs each origin's close, so a long step at one site delays all sites.

| Client | What the others waited for | Change | Loop steps above 2 ms in 6 s, before and after |
| --- | --- | --- | --- |
| Long transaction | A batch left the loop only with 96 proposals, so this one ran on it for 10 to 14 ms. Its own site also decoded it there for the preview | A batch's cost counts keys and bytes. A large write is previewed by its submitter | 21 to 25 at the other replicas, then 0 to 3 |
| `MGET` | Its evaluation on the loop | A large read joins a batch | 343 ms at its replica, then 93 ms |
| `MGET` at the deadline | It became a proposal of 16,384 keys. One second had writes of 200 to 330 ms, and in two starved runs over 120 proposals were excluded | A large read first takes new barriers while the sweep removes the keys | |
| `MSET`s | The connection's window arrived as one burst, was answered as one, and released the next | The cost of a batch, and pacing at twice the window per round trip. I did not measure them apart | 71 to 94 at the other replicas, then 0 to 6 |
| 1 MiB `SET`s | Urgent fibers of the sender run for up to 4 ms; by the profile that is the log writer | None of their own; payloads now go in chunks | |
| Mass expiry | 123,000 removals a second | The cost of a batch; the rate is unchanged | 25 to 57, then 5 to 22 |

| Client | Without | With, after the changes |
| --- | --- | --- |
| `MGET`, offloaded but still proposed | 1.078 / 1.22 | 1.085 / 1.60 |
| `MGET` | 1.096 / 1.25; 1.062 / 1.20 | 1.082 / 1.29; 1.119 / 1.48 |
| Long transaction | 1.067 / 1.20; 1.097 / 1.27; 1.062 / 1.21; 1.092 / 1.25 | 1.149 / 1.59; 1.453 / 3.36; 1.102 / 1.35; 1.098 / 1.38 |
| 1 MiB `SET`s | 1.085 / 1.27; 1.070 / 1.21 | 1.089 / 1.29; 1.076 / 1.23 |
| Mass expiry | 1.106 / 1.49; 1.061 / 1.23; 1.063 / 1.20 | 1.109 / 1.30 with 285 errors; 1.056 / 1.19; 1.114 / 1.31 |
| `MSET`s | 1.081 / 1.25; 1.077 / 1.23 | 1.125 / 1.40; 1.127 / 1.35 |

The old code gave 1.124 / 1.44 beside the third run of the long transaction. With starved processors, old and new code both gave 1.8 to 2.5 floors for the last two clients, and some `-OVERLOADED`.
Only the large values meet the target in every run. A partition has one executor, and a command cannot pause, so other writes still wait for a long one.
A large read still updates the session's index on the loop, for about 3 ms, and its cost fills its site's admission limit for a round trip.

## Refunds behind a mass expiry

In two of three runs of the old code the booking checker failed: the sweep took keys in the order of their deadlines, so abandoned holds waited behind the million, which take 8 s.

| Option | Result |
| --- | --- |
| Newest deadlines first | Not built. A counter could expire before the earlier holds that refund it, and they would create it again |
| Turns among slots | Not built. Keys without a hash tag delay every slot |
| While a scan ends at its limit, a second cursor searches the rest for keys with refunds, for up to 200 ms a sweep | Chosen. Refunds keep their order. The checker passed four of five runs; in the fifth, writes took 400 ms from the start, the coordinator changed, and refunds were missing 14 s after the mass expiry |
| The same over cached rows only, with removals paused until the search ends | Dropped, because it misses evicted holds. With disk reads, such a pause could last as long as keys expire |

A million expired keys that all have refunds still delay the later ones.

### Refunds behind the second cursor

Were the refunds of the fifth run lost, or late? By reading, the sweep cannot lose one. The key, its index row and its counters change in one execution or not at all.
The main scan has no cursor: it starts at the first stored row, and omits a collected row for only 2 s. A second sweeper's proposal judges each key again.

But the second cursor examined each row once, so two kinds of hold waited for the whole backlog:

- A hold whose proposal failed, as proposals can when the epoch changes. The documented retry after 2 s applied only to the main scan.
- A hold that reached the sweeper's store after the cursor had passed its deadline, because its lifetime was short or the replica lagged.

`TestRefundBehindTheSearchCursorPassesTheBacklog` fails on the old code in both cases. Either fits the fifth run, but I did not reproduce that run.

| Option | Result |
| --- | --- |
| Move the cursor back, or restart it every 2 s | Not built. It reads the records without refunds again, and with starved processors it might never pass them |
| Keep the cursor 2 s behind the store's position | Not built. The search would repeat its work for the first 2 s, and failed proposals would still wait |
| A set of pending rows, examined before the cursor continues: the collected rows after 2 s, and the rows that are stored in the searched range | Chosen. It costs one more read for each refund, and exists only during a backlog |

I ran `taskset -c CORES scripts/interference.py mass` once for each row, with the seven nodes and the generator on those cores. Errors are those of the other six sites.

| Cores | Code | Writes, mean / p99 in floors | Errors | Refused `MSETEX`s of 1,000 | Checker |
| --- | --- | --- | --- | --- | --- |
| 2 | Old | 3.11 / 8.27 | 22,129 | 103 | Passed |
| 2 | New | 2.35 / 4.95 | 43,488 | 188 | Passed |
| 1 | Old | 9.21 / 18.69 | 145,999 | 394 | Passed |
| 1 | New | 5.10 / 12.49 | 106,321 | 391 | Passed |

The audits found every refund. The checker suspends its refund timeout after an error, so these runs do not measure lateness, and do not distinguish the two versions.
Every error was `-OVERLOADED`, apart from 3 unknown outcomes in the third row. That suggests the same cause for the 285 errors above, whose kind was not recorded.

A refund can still be late. The search reads each expired record once, and a new sweeper starts it again. A key whose `ONEXPIRE` reaches a lagging store
in a later batch than its deadline, and after the cursor has passed it, waits for the main scan. A hold that is set in one transaction is not affected by that.
