# Streams

## Problem

An outbox on `APPEND` filled up after 9,372 sales, and BullMQ needs streams. The targets were 30,000 entries a second in one stream, and at most three times the cost among a million entries as among a thousand.
Seven sites on three cores refused 14 to 16% of that rate. On five cores they sustained it in the [review](../reviews/streams-and-pubsub.md#latency-of-one-stream), which also examines the long tails below.

## Format

A stream is one forest of [collections.md](collections.md), so snapshots, migrations and backups needed no code. `TestStreamRowsMatchGoldenDigest` pins the bytes.

| Tree | Key | Value |
| --- | --- | --- |
| `KindSequence` | One element | The last ID, the highest deleted ID and the count of added entries |
| `KindKey64` | The milliseconds; the length and significant bytes of the sequence number | The fields and values |
| `KindKey32` | The number of a table; a name or an ID | Table 0 has the groups. Each group has three more: consumers, pending entries, and those by consumer |

A group's tables are adjacent, so `XGROUP DESTROY` is one range removal, and each count is a difference of ranks.
I did not build shared field names, which Redis has; each entry repeats its names.

## Decisions

**IDs use the proposal's lower time bound.** The position's timestamp is not a Unix time. The upper bound may be unknown, or far ahead, which would move the IDs ahead for good.

**Delivery times are Unix times, and `Row.ShiftTimes` leaves them.** Cluster times would need a backup to rewrite pages whose type it does not know. The price is that an accepted step changes idle times, which can only make a claim early or late.

**`XBACKLOG` resolves `$` and is the waiters' probe.** An attempt that resolved `$` again would skip entries. `XLEN` cannot be the probe, since reading removes nothing.
Queues of waiters now have a name instead of a type: the group, or the cursors of an `XREAD`. All readers with equal cursors wake, but only one consumer for each `COUNT` of entries.
A woken `XREAD` is a linearizable read. A stale read would save that delay, but a fallback route could reach a replica that still has a deleted stream.

**Reads with a cursor return a prefix** at 10,000 entries or 2 MiB. With an error, a consumer without `COUNT` could never catch up.

## Measurements

Nodes and the open-loop generator shared three cores of a virtual machine with a load average of about 30. At most 1.1% was stolen. Runs last 3 to 20 s, so they are noisy and not steady-state.
The sites are from `ring7`, and all of them write to one stream.

| Sites | Load a second | Mean; p99 in ms | Refused |
| --- | --- | --- | --- |
| 7 | 1,000 `SET`; 1,000 `XADD` | 145; 175 for both | 0 |
| 7 | 20,000, two runs | 157; 230 and 242 | 0 |
| 7 | 25,000 | 194; 600 | 0 |
| 7 | 30,000, three runs, with the cores 90% busy | 519 to 590; 1,265 to 1,391 | 14 to 16% |
| 5 | 1,000 `SET` | 129; 180 | 0 |
| 5 | 30,000, three runs | 165 to 171; 604 to 681 | 0 |
| 3 | 1,000 `SET` | 111; 169 | 0 |
| 3 | 30,000 | 111; 165. One `XREAD BLOCK` had every entry, after 161; 232 | 0 |
| 3 | 30,000 with `MAXLEN ~ 1000000` | 122; 408 | 0 |
| 3 | 15,000, with six consumers in a group | 138; 411. They had each entry once, after 166; 476 | 0 |
| 3 | 1,000 `SET` in the slot, during `XTRIM` of 300,000 entries and `DEL` of 700,000 | 110; 136 | 0 |

At 20,000 a second a node used 0.3 cores, 35% of it in `Execute`. I did not find the cause of the tails above 400 ms at rates that the cores could sustain; 30,000 `SET` at seven sites had 411 ms too.

`go test ./internal/command -run '^$' -bench Streams` compiles and executes a command on rows in a map. These are medians of three, in µs:

| Command | 1,000 entries | A million | Ratio |
| --- | --- | --- | --- |
| `XADD` | 5.2 | 4.7 | 0.9 |
| `XREAD` of 10 | 6.7 | 12.7 | 1.9 |
| `XDEL` | 4.5 | 9.5 | 2.1 |
| `XREADGROUP` of 10 | 24.7 | 37.4 | 1.5 |
| `XACK` | 8.1 | 18.5 | 2.3 |
| `XACKDEL` | 8.6 | 20.9 | 2.4 |
| `XAUTOCLAIM` of 10 | 64.1 | 133.7 | 2.1 |
| `XTRIM` to 10 | 10.6 | 20.8 | 2.0 |
| `XGROUP DESTROY`, with all entries pending | 17.6 | 52.8 | 3.0 |

The last two had 2.5 and 3.6 in one run while every removal swept 128 slots itself. A longer one now leaves all of them to the background.

## Wrong guesses

- I first kept the live sweep's budget of 128 slots. With 16 steps in 100 ms that frees at most about 20,000 entries a second, fewer than producers add. With 1,024, the pages of 300,000 entries were free after 2 s.
- The tests with short replies passed while a node crashed under load. The writer indexed the empty, withheld reply of a blocked read whose key had had a long reply; blocking pops are writes and never took that path.
  The report lacked the fiber's stack, which it now has.
