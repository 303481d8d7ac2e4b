# Local reads

Reads are 400,000 of the booking workload's 550,000 operations a second, and each waited about 130 ms for its barrier. No asynchronous read can be faster,
since any four sites may commit. With a bound on clock error, the origins' closes can replace the barrier. [The rules](../../docs/local-read-safety.md) were written first.

## Choices

| First plan | Built | Why |
| --- | --- | --- |
| Raise each offset to its site's longest one-way delay | Offsets stay relative, and the scheme has one visibility delay | The same timing, while switch times and closes keep their meaning |
| A check of the clock for each proposal, and separate rules for slot moves and seals | One limit on the frontier | Checkpoints, snapshots, fences and restores all follow the frontier. An unleased epoch pays a few branches a step |
| Wait in a new epoch until lower passes a time | Wait at the end of the old one, on the monotonic clock | It ends under any wall clock, so a partition can always leave a leased epoch |
| A lease of 250 ms | The delay to one site beyond the nearest majority, plus 40 ms: 122 ms on ring7 | A shorter failover, and 250 ms would expire in transit on the longest supported links |
| Stop granting on a freeze | Only on accepting a successor | L1 still holds for what a seal commits |
| Fall back to a barrier | Race the closes against a barrier after 10 ms | Nobody knows which will be first |

The replica first kept the highest lower end that it had seen. One wrong reading would then have disabled L1 until the time caught up, so it keeps none.
The kernel's *maximum* error grows by 0.5 ms a second between updates, which would exceed 1 ms nearly always, so the check uses its estimate. That check was not run against a real time daemon.

## A read of several keys that are being written

Returning the state at exactly the read's position would make every `MGET` local. It is wrong beside barrier reads. Let x on key a precede y on key b, and let a majority not hold x yet.
y is acknowledged, and a barrier read then misses x, so y precedes x. An `MGET` between the two positions sees x without y. The repairs were:

- Acceptors reject a proposal that arrives after it is visible. That adds retries under load, and does not cover a seal.
- Barrier reads also wait for the closes. They would then stall with a failed site, which is when they are needed.
- Keep the rule of barrier reads, that no key may change, and take a new position after a change. This was chosen.

A write blocks such a read for about 15 ms. By the busy period of an M/G/∞ queue, an instant without one takes 60 ms at 160 writes a second, or 16 pending writes. Above that the read is a proposal at once,
as before. That threshold is computed, not measured: the benchmark's seat maps use `STALEGET`.

## What failed

- L1 stopped a restarted node without a majority from executing its log, so a salvage would have lacked up to 8 s of writes. The first L7 lifted L1 during the replay only. The frontier then stayed ahead, and later commits
  executed early: at least 15 of 5,000 simulated seeds reported it. After the present L7, over 12,000 seeds pass.
- The first process test passed without L1. At equal weights the scheme made the distant site's reads wait, and the writes' wait was zero. With the weight at the reader, it fails without L1 in 3 of 3 runs.
- The mutation of L6 survived. The simulator compared a read only with the writes executed by its answer. It now repeats the check at the end of each seed.
- A transaction's program keeps no list of instructions, so `isReadOnly` called every transaction a read. The promise check found duplicated and refused-but-applied writes within a minute, before that version was merged.
- The seeds also found [an older livelock](../bugs/frozen-delegate-looks-delayed.md).

## Measurements

Seven nodes and the generator shared four cores of a busy machine, with a bound of 1 ms. Each run took 20 s, of which 8 were warm-up, so none has a compaction. The booking workload ran at 2% of its rate:
3,000 writes and 8,000 reads a second. Runs alternated, and every answer was checked. Times are in ms; CPU is in seconds for 1,000 writes, reads included.

| Version, on ring7 | Cold reads, mean / p99 | All writes, on / off | CPU, on / off |
| --- | --- | --- | --- |
| Closes up to 7 ms old | 4.6 / 26; 2.9 / 19; 2.2 / 11 | 141 / 217 (beside other tests); 135.4 / 133.7; 135.0 / 136.3 | 0.54 / 0.47; 0.64 / 0.61; 0.62 / 0.58 |
| 10 ms, and 3 ms of flushes overlap the wait. Stolen CPU: 0.2 to 12 s a run on 32 cores | 2.3 / 12.6; 2.4 / 12.8; 2.2 / 11.7 | 136.4 / 135.1; 136.7 / 137.0; 135.5 / 135.5 | 0.68 / 0.60; 0.65 / 0.69; 0.71 / 0.67 |
| Three quarters of reads assumed at first: the present version | 2.2 / 16.0; 1.5 / 11.8; 1.6 / 8.3 | 139.0 / 195 (stalled, with failovers); 137.2 / 136.4; 136.4 / 135.0 | 0.57 / 0.74; 0.67 / 0.68; 0.66 / 0.68 |

The second row was a wrong guess. One site waited 7 ms, because the scheme had been chosen before the load for an assumed half of reads, and a better one saved too little for a switch.
These single pairs have the second row's version:

| Run | Reads, mean, on / off | Writes, on / off |
| --- | --- | --- |
| One key with 15,000 writes a second | 27.8 / 147.6 | 149.9 / 150.2 |
| atlantic7 | Cold 6.3 / 127.6 | 136.5 / 133.6 |
| Seven random points in a plane. The run with local reads had a stall of 0.8 s, of unknown cause | Cold 3.9 / 142.7 | 149.4 / 146.9 |

An earlier trial on ring7 had such a stall too. On six generated topologies the model predicts reads of 0 to 5 ms, and 26 ms on one where the limit of 4% binds.

In the simulator, each of ring7's sites was crashed, cut off, or paused for 150 ms. No read of an unwritten key at another site lost over 12.5 ms against a barrier, and the slowest write lost at most 23 ms.
A failover that needs a seal can lose the whole wait of 137 ms; that was not measured.

Without the setting, `BenchmarkBookingShare` took 4.9 to 7.0 µs a write, against 5.0 to 9.2 before, with the same allocations.
