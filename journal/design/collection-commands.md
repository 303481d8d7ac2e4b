# The commands of collections

## Problem

Job-queue and rate-limit libraries need the exact replies of Redis from [the collections](collections.md). Every replica must compute the same rows, and no command may occupy a partition for long.

## Decisions

**One package for each type.** What several share is in `registry`: counts, ranges, samples and scans. `algebra` serves sets and sorted sets, since Redis treats a set as scores of 1.

**Linear commands share the transaction's 16 MiB.** A limit for each command would let a transaction or script multiply it. Loaded pages do not bound a sample with repeats, or a stored result,
so those are charged for each member. Running them over several proposals was rejected, since it is not atomic.

**Random members come from the proposal's position.** A read changes nothing, so it uses a local seed. Products of weights are converted explicitly, which forbids a fused multiply-add.

**A bitmap is a string,** as `GET`, `SETRANGE` and imports expect. So `SETBIT` copies it, and misses the target of a threefold cost. Pages would need a second representation of strings; a seat map of 5,000 bits has 625 bytes.

## Measurements

```sh
go test ./internal/command -run '^$' -bench Members
```

Times are µs for compiling and executing one command with its reply: the median and range of three runs of 150 ms, on three cores of a shared AMD EPYC with a load average of 40 to 55.
Stolen time was not recorded. Each `#` is a uniformly random number below the size. **Rows come from a Go map and writes are discarded,** so the store's share, which
[grows with the size](collections.md#measurements), is missing, and these ratios are too low for writes. Even so `ZRANK` and `SETBIT` miss the target of 3.

| Command | 10 members | 1,000 | A million | Ratio of the last two |
| --- | --- | --- | --- | --- |
| `ZADD z 5 m#` | 2.3 | 4.0 (3.8–4.5) | 9.9 (9.1–12.3) | 2.5 |
| `ZREM z m#` | 2.4 | 3.2 (2.2–3.3) | 7.2 (5.1–7.9) | 2.3 |
| `ZRANK z m#` | 1.4 | 1.4 (1.3–1.5) | 4.6 (4.5–4.7) | 3.3 |
| `ZSCORE z m#` | 1.1 | 1.4 (1.2–1.4) | 2.9 (2.8–3.7) | 2.0 |
| `ZPOPMIN z 4` | 2.3 | 3.6 (3.5–3.8) | 9.2 (8.3–9.2) | 2.6 |
| `ZRANGE z # +inf BYSCORE LIMIT 0 10` | 1.5 | 2.2 (2.1–2.5) | 5.3 (5.2–5.6) | 2.4 |
| `ZREMRANGEBYSCORE z 0 #` | 3.2 | 32 (30–38) | 591 (587–623) | 18.3 |
| `HSET h m# value` | 2.2 | 2.1 (2.0–2.5) | 4.4 (3.4–4.5) | 2.1 |
| `HINCRBY h m# 1` | 2.1 | 2.3 (2.1–2.6) | 4.5 (3.8–4.6) | 1.9 |
| `HGET h m#` | 1.2 | 1.1 (1.1–1.4) | 2.9 (2.7–3.1) | 2.6 |
| `SADD s n#` | 2.7 | 2.3 (1.9–2.7) | 3.9 (3.4–4.8) | 1.7 |
| `SISMEMBER s m#` | 1.1 | 1.2 (1.2–1.5) | 2.9 (2.6–3.2) | 2.4 |
| `SPOP s` | 1.4 | 2.2 (1.8–2.5) | 4.2 (4.1–4.9) | 1.9 |
| `RPUSH l m#` | 1.7 | 1.9 (1.6–2.1) | 2.4 (2.3–2.9) | 1.3 |
| `LPOP l` | 2.1 | 3.0 (2.1–3.1) | 3.7 (2.8–3.9) | 1.2 |
| `LINDEX l #` | 1.1 | 1.4 (1.1–1.4) | 2.0 (1.9–2.0) | 1.4 |
| `LSET l # value` | 1.4 | 2.5 (2.0–3.3) | 2.7 (2.6–2.7) | 1.0 |
| `SETBIT b # 1` | 1.2 | 2.1 (1.7–2.2) | 17.2 (15.5–24) | 8.1 |
| `GETBIT b #` | 1.0 | 1.1 (1.0–1.2) | 0.7 (0.7–0.9) | 0.6 |
| `BITCOUNT b` | 0.9 | 0.9 (0.9–1.0) | 11.4 (10.9–12.9) | 12.1 |
| `LREM l 0 m#` | 2.4 | 23 (22–30) | 30,409 (27,516–34,453) | 1,330 |
| `SINTERCARD 2 s s LIMIT 50000` | 2.8 | 85 (65–88) | 5,678 (4,550–7,180) | 67 |
| `ZRANGESTORE copy z 0 39999` | 4.7 | 372 (338–455) | 23,152 (22,934–38,155) | 62 |

I had expected `SPOP` of 20,000 among a million to fit the limit. It does not, since each member is in another page. The linear commands near the limit take 20 to 40 ms, which is long for a partition.
`onetrip bench commands` times every command on a cluster, with 2 and 5,000 members.

## What the tests found

Random sequences compare the bytes of both protocols and the effect on `WATCH` with Redis 8.8, and replay the history without replies to equal rows. Three differences remained, which I did not copy:

| In Redis | Here |
| --- | --- |
| `LSET key 9223372036854775807` replaces an element | `index out of range` |
| A `BITFIELD` whose only write fails its overflow check extends the value, but keeps a `WATCH` valid | The `WATCH` fails |
| `ZSCAN` of a large sorted set prints 0.1 with 17 digits | The shortest form, as in every other reply |

I first skipped the save of a pop whose reply was oversized, fearing that `pcall` would catch the error and lose the members. Its mutation survived: the script's host already aborts the transaction. I removed the check and kept the test.

## Recipes

`ONEXPIRE` refunds only counters, so the script for best available seats frees expired holds itself, from a second sorted set. Seats therefore return only when somebody asks for seats, which is when they are needed.
The waiting room drops absent visitors when they reach the front, so a rank can overstate the wait, but no step scans the queue.
