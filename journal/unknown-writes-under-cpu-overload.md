# Severe CPU overload gives `-UNKNOWN`, and then no commits

Open. A model that checked clients' records found it with seven nodes on two CPUs, each of which got 32,000 `SET`s a second.
Of 4.5 million replies, about 5,000 were `-UNKNOWN`, and 100 to 5,500 `-NOQUORUM`. No write is lost and no answer is wrong. There are two causes.

## The onset

In a traced run, all 4,575 unknown outcomes came in one second, 2.5 s after the load began. The 100 `-NOQUORUM`s were commands behind them on the same keys.
Each site had admitted about 4,200 writes before the first of its peers' writes arrived, and so before any delay could show.

| Limit at rest | The finder's script | A healthy model that steps to 47,000 writes a second |
| --- | --- | --- |
| 8,192 (kept) | Fails 2 of 2 | No refusal |
| 3,072, 2,560, 2,304 or 1,536 | Not run | Refuses about half of the first two seconds' writes |
| 2,048 or 1,024 | Passes 3 of 3 each | Not run |

A lower limit thus trades unknown outcomes on starved machines for refusals at the start of each sale on healthy ones. It also only moves the threshold.
A fix needs the capacity before the load arrives, for example from the measured CPU time of a write and the CPU that the node gets. That was not built.

Test: `partition.TestSuddenOverloadAdmitsNoWriteThatTimesOut`.

## More commands than a node can refuse

A connection's commands must be read and answered in order. If they arrive faster than that, each is too old to start when it is read.
With processors 20 times slower, the simulator then commits nothing, and replies take over 4 s. Only closing connections would shed such load, which loses the replies to executed writes.

Test: `nodesim.TestStarvedProcessorsKeepCommitting`.
