# The deterministic simulator

## Problem

The protocol core had compiled but never run. Its rare paths (seals, bases, snapshots, new incarnations)
need faults that overlap within milliseconds, and a failure must be replayable. The budget was 20 ms of
CPU for a seed, so that a million seeds take about 15 minutes on 20 cores.

## Choices

**An append-only model instead of a linearizability search.** A write appends itself to one list for each
key. The first replica to execute it extends the global list, and every other execution must match. A
replica's state is then one length for each key, and every check is exact and immediate. A read must see
every write that any replica had executed when the read was submitted, which is stricter than
linearizability.

**The real encodings on every message and record.** In a profile of 300 seeds (19.4 ms a seed on one core,
`GOGC=1000`), `Step` took 57% and `DecodeMessage` 22%, so the simulator's own code was not optimized.
Small clusters (65% have three sites, 28% five, 6% seven, 1% nine) and coarse intervals keep seeds cheap.
With 12 workers on a shared machine, a seed cost 28 to 30 ms of one worker's wall time.

**A random subset of fault kinds for each seed**, so that some seeds have many faults of one kind.

**Disk faults stay within the safety model.** At most f disks are unrecovered. A rollback needs f+1 peers
whose logs hold a later version. No seed covers a rollback that fewer peers can prove.

## Core bugs found

Seeds refer to the generator at the time of each fix.

| Found by | Counterexample | Fix |
| --- | --- | --- |
| ring7 without faults | `Found` ran while a peer's last header still showed a minority, and a ballot to change the epoch followed at once. | fd2a922: every site must be connected to all others. |
| Seed 4705 | **A write executed twice.** A base that skipped some forwarded proposals emptied the whole backlog. A later request was matched with an earlier, aborted sequence, and was proposed again. | c1a778f: drop only the skipped prefix. |
| Seed 3965 | A delegate waited forever for a site below the floor to switch. The stable position kept moving in the old epoch, so no seal ran and nothing later executed. | dafa9f7: all replicas end the streams of an overdue epoch, and the monotonic clock bounds the switch time. |
| Seed 12706 | **A read overtook its connection's write.** A snapshot finished a forwarded request while its predecessor was pending, which broke the connection's chain. | d60dbcc: a snapshot ends forwarded attempts only in epochs that it covers entirely. |
| Seeds 7208, 18535 | Continuous switches restarted the stall timeout and left about 20 epochs unfinished. They were sealed one at a time with backoff, while timed-out requests added more. | 18999c7: seal them together, and refuse a switch while more than two epochs are unfinished. |

## Wrong guesses

- **`RetainedBytes` of 1.** 36 of the first 2,000 seeds failed, and the 11 that were examined fetched
  snapshots forever: the floor passed each snapshot during its transfer. No bounded log can avoid that, so
  it is a stated limit (eight times `RetainedBytes` must exceed what is logged during a transfer), and the
  generator's smallest value is now 2 KiB for each site.
- **Few keys exercise early votes.** They do not: a key stays contended for 5 s, and only 1,524 proposals
  in 2,000 seeds were cleared by early votes. With a moving window over 64 keys it is 15,172 in 12,000
  seeds, and the key-close mutation below is caught.

## Sensitivity

Each row breaks one line of the core, through `go build -overlay`, and counts the seeds that fail.

| Mutation | First version, of 1,000 | After the change named |
| --- | --- | --- |
| Count an entry without its proposals (rule 1) | 678 | |
| A barrier needs one reply too few | 55 | |
| A seal ignores the floor (rule 5) | 20 | |
| A census ignores what members know (rule 2) | 6 | |
| Count an own entry before its sync | 1 | |
| A new incarnation is a Paxos acceptor (rule 6) | 1 | |
| No rollback detection | 0 | 121 of 2,000, with a direct check of the incarnation |
| Paxos ignores an accepted value | 0 | 6 of 2,000, with a check that configurations agree |
| A census ignores key closes (rule 2) | 0 | 1 of 3,000, with the moving key window |
| Accept a seal without its proposals (rule 4) | 0 | **0 of 3,000**; it needs a scripted scenario |

Each of these now has a deterministic test; see [mutation checks](mutation-checks.md).

## Latency on ring7

Simulated milliseconds, with the product's limits, a 0.2 ms sync and no conflicts. No preset has an
exclusion or a ballot without faults. The last two columns are the slowest write at a survivor, over all
choices of crashed sites (`go test ./internal/sim -bench CrashLatency -benchtime 1x`).

| Scheme | Predicted mean | Mean | One site crashes | Two sites crash |
| --- | --- | --- | --- | --- |
| `auto` | 124.1 | 125.8 | 309 | 633 |
| `advance-close` | 124.1 | 125.8 | 309 | 633 |
| `witness` | 128.1 | 131.6 | 889 | 1064 |
| `leaderless` | 152.0 | 154.3 | 779 | 846 |
| `leader` | 162.1 | 164.3 | 942 | 1065 |
| `fixed-quorum` | 169.7 | 172.1 | 792 | 850 |
| `fast-quorum` | 184.3 | 186.6 | 234 | 824 |

`auto` meets the goals of 600 and 900 ms, and a test enforces that. A pinned scheme whose only alternative
needs the crashed site misses 600 ms. Its writes wait for the 200 ms silence timeout, the peers' reports of
that silence, and the two round trips of a seal. That policy was left unchanged.

## Result

After the fixes, seeds `0:12000`, `200000:245000` and `300000:370000` all pass: 127,000 seeds. The second
range took 22.6 ms of CPU a seed on a shared machine, which projects to 19 minutes for a million seeds on
20 cores. A million seeds have not been run.
