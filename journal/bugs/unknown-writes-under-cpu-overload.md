# Severe CPU overload gives `-UNKNOWN`, and then no commits

A model that checked clients' records found it with seven nodes on two CPUs, each of which got 32,000 `SET`s a second.
Of 4.5 million replies, about 5,000 were `-UNKNOWN`, and 100 to 5,500 `-NOQUORUM`. No write is lost and no answer is wrong. There are two causes.

## The onset

In a traced run, all 4,575 unknown outcomes came in one second, 2.5 s after the load began. The 100 `-NOQUORUM`s were commands behind them on the same keys.
Each site had admitted about 4,200 writes before the first of its peers' writes arrived, and so before any delay could show.

| Limit at rest | The finder's script | A healthy model that steps to 47,000 writes a second |
| --- | --- | --- |
| 8,192 | Fails 2 of 2 | No refusal |
| 3,072, 2,560, 2,304 or 1,536 | Not run | Refuses about half of the first two seconds' writes |
| 2,048 or 1,024 | Passes 3 of 3 each | Not run |

A lower limit alone thus refuses the start of each sale on healthy machines, because it grows by at most a quarter in 50 ms.

The fix is a second limit, as in TCP's slow start. It begins at 2,048, and each unit that is executed while no voter has a delay adds six. A healthy cluster is past 8,192 after one
round trip, and a starved one stays near 2,048. The script passes. In the model with a capacity of 500 writes a second, the slowest write fell from 5.9 to 1.6 s.

A burst above 2,048 units on an idle partition takes one more round trip. The model's p99 at twice the capacity rose from 345 to 356 ms, above its test's bound, so the
[weight of the lag](../design/overload-lag.md#oscillation-under-overload) rose from 2.5 to 3. The model's tests have little margin: the seven other pairs of gain and weight that I ran
each missed a bound by up to 7%.

Every site may still start 2,048 units at once, so replicas that execute fewer than about 6,000 a second can time those out. A lower start would refuse a moderate load during a failover, in which nothing finishes.

Tests: `partition.TestSuddenOverloadAdmitsNoWriteThatTimesOut` and `TestOnlyPromptExecutionsRaiseTheInitialLimit`.

## Processors that are shared with other programs

Four busy loops on the same two CPUs, on a host that was busy too, still gave unknown outcomes in 16 of 19 runs: 162 to 131,000 of about 4.4 million replies, and up to 202,000 `-NOQUORUM`s. They came in bursts, also long after the onset.
387382e had 9,766 in one such run. This case is open.

A sample of the unknown writes in five of those runs showed two main sources, neither of which admission bounds:

- The router's deadline passed before the local replica answered. The router cannot tell whether that replica has started a write.
- Writes on a detour were lost before their deadline, most likely with the link's lease. Their throttle had up to 32,000 credits, since it starts from the commands that are outstanding.

A lower limit at rest is no fix. With 512, one of two runs had 44,800 unknown outcomes. With 1,280 or 1,024, `TestSuddenOverloadOfSlowProcessorsAdmitsNoWriteThatTimesOut` meets its bound, but three other tests of admission miss theirs.
Two ideas are untried: withdrawing a write atomically from a replica that has not started it, and starting a throttle from the commands that were accepted lately.

## More commands than a node can read

With processors 20 times slower, the simulator committed nothing after the first second. A node spent 95% of its time reading, 32 KiB for each connection in turn, so a round took 1.4 to 1.8 s.
Even a connection with a single command waited that long, and admission counted the wait as lag and started nothing.

Connections whose input is over 400 ms old now take their turns in half of the run time. While they wait over 600 ms, admission allows 128 units instead of none.

| Slowdown | Writes of the third second of overload, and timeouts in all: before | After, with 64 units |
| --- | --- | --- |
| 5 | 1,672; 0 | 1,702; 0 |
| 8 | 531; 0 | 166; 0 |
| 12 | 0; 4 | 146; 8 |
| 14 | 0; 6,481 | 81; 2,010 |
| 20 | 0; 63,324 | About 76; 17,800 |

The second row is the cost. Test: `nodesim.TestStarvedProcessorsKeepCommitting`.

The late replies remain. A connection's commands must be read in order, and at a slowdown of 20 a node that did little else had not read 3 s of input after 7 s.
Only closing connections would shed such load, which loses the replies to executed writes. `nodesim.TestStarvedProcessorsReplyInTime` is expected to fail.
