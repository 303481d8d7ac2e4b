# Small commands on many long values

## Problem

After [the split of long records](long-values.md), one checkpoint still held every distinct value that it rewrote, and every
token reply. A replay made one checkpoint for the whole log. Neither a connection nor admission saw the length of an evicted
value. With 384 values of 1 MiB on three nodes, pipelined `APPEND`s and `PERSIST`s all got `-UNKNOWN`, a node reached 1,313 MiB,
and reads got `-NOQUORUM` with every site up.

## Options

| Option | Result |
| --- | --- |
| Separate value rows | Not built. Only this makes `EXPIRE` independent of the value's length. It does nothing for token replies, and old rows and snapshots would still need the options below |
| Block the loop in `Checkpoint` | The previous behavior. The replica stops voting |
| Pause all execution above a budget | Not built: it deadlocks. A checkpoint takes only results below the stable position, and results out of order can fill the budget |
| Only checkpoint more often | Insufficient. With 900 results of 1 MiB from three sites, the journal reached 600 MiB live and 900 MiB in the replay, which executes stream by stream |
| Above 16 MiB, execute in position order, and checkpoint every 8 MiB | Chosen. The same test stays within 26 MiB |
| Limit a transaction to 16 MiB of rewritten values | Chosen. One of 1 GiB would stop the partition's execution for seconds. A released log is exempt, so that it replays with its results |
| Stream a batch above 64 MiB to sorted tables | Chosen for the exempt proposals |
| A table of lengths by key hash, filled by batches and the warm-up | Chosen. A connection keeps 8 MiB of stored values in flight, and TCP slows its client |

## Measurements

`go test -v ./test/faults -run ManyEvicted -large-value-count N`: three nodes with 32 MiB of cache, on 16 shared cores at a load average
of 20 to 85. Each column is one run. A cell is the largest node's resident MiB after the phase, which is not a peak, and the error replies.
The first column uses cgo, and the others `CGO_ENABLED=0`.

| Phase | Before, N = 384 | After, N = 2,000 | After, N = 1,200, `GOMEMLIMIT=300MiB` |
| --- | --- | --- | --- |
| Restart after loading | 352 | 519 | 310 |
| N `EXPIRE`s from three sites | 260 | 378 | 287 |
| N `APPEND`s | 1,046; 384 errors | 466 | 310 |
| N `PERSIST`s in transactions of 16 | 1,313; 24 errors | 500 | 318 |
| N/4 `STALEGET`s of 4 MiB, at most 300 | 500; 59 errors | 683 | 309 |
| As many `MGET`s | 215 | 329 | 309 |
| N `ONCE` ... `GETEX` | 600; 235 errors | 377 | 313 |
| Kill and replay | 1,114 | 297 | 301 |
| One `DEL` of up to 1,023 | 246 | 197 | 221 |

Rewrites run at 100 to 200 MiB/s. The run with 2,000 values fails the test: it exceeds the bound of 500 MiB, and its
digests did not finish within the test's timeout. The last column passes, with equal digests.

`BenchmarkHoldAndRelease`, five alternating runs: 3.44 to 3.66 µs before, median 3.48; 3.35 to 3.70 µs after, median 3.56.

## Mistakes

- The admission limit falls to 2 MiB of values while execution waits. The rest of a connection's 8 MiB then waited there, and 26 commands
  of one run were shed. The first 12 MiB are now exempt.
- Eight 4 MiB replies in one step apparently silenced a replica. Its reads were then forwarded, and two sites left the epoch in turn for 11 s. Long stale reads now
  leave the loop, and a step builds 2 MiB of other replies. Five later runs had no error reply.
- Two of those runs still took 855 and 915 MiB, with at most 350 MiB of Go heap in the one that was sampled. With cgo, glibc retains Pebble's freed 1 MiB blocks.
  With `MALLOC_MMAP_THRESHOLD_=131072` the largest figure was 377 MiB. The documented build has no cgo.

## Counterexamples that remain

Except for the first, these follow from the code and were not run.

- Long replies that are forwarded to another site seem to delay replication on that link. That was seen, and not diagnosed.
- A node's table lacks the partitions of its site's other nodes. Their bursts are bounded there, but by `-OVERLOADED`, and their reads only by the connection's prediction.
- While execution waits for the store, short commands of the partition wait too.
- A snapshot between two checkpoints holds its newer rows in memory, those of an exempt proposal included.
- The budgets are per partition and do not shrink with the heap limit. A node of 256 MiB was not tried.
