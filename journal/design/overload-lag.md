# Lag as the limiter's signal, and two faults of slow links

This continues [credit-throttle.md](credit-throttle.md) and [node-simulation.md](node-simulation.md). Real clusters ran on a machine with a load average
of 60 to 145 from other work, once each. Their rates are no evidence.

## Oscillation under overload

With three stalling nodes, the writes of single seconds ranged from 1,100 to 17,800, and the troughs had the lowest latency. Traces of the limiter showed three causes:

- The step delay was the time since the loop last idled. It grows while a backlog drains, so the limit fell until capacity was wasted.
- The slowest voter's backlog delays no reply elsewhere. It is the integral of the excess rate, and the limiter integrated it again.
- Three replicas stood by at once, found a bare majority, and all returned, every 2 to 3 s.

The step delay is now at most 2.5 times the lag of execution above its unloaded value. The limit holds while the slowest voter's delay falls by 20 ms a window.
Replicas that are needed return 2 s apart. In the model of `partition/cluster_model_test.go`, as the share of the capacity and the p99:

| Variant | 96% of the capacity, preempted 5% of the time | Twice the capacity, preempted | One slow site; its worst and best second |
| --- | --- | --- | --- |
| Before | 0.890, 481 ms | 0.909, 310 ms | 0.891, 311 ms; 0.65, 1.02 |
| Lag times 1.5 | 0.941, 518 ms | 0.953, 394 ms | 0.977, 351 ms; 0.79, 1.09 |
| Lag times 2.5 | 0.936, 511 ms | 0.933, 341 ms | 0.949, 296 ms; 0.75, 1.09 |
| Lag times 3 | 0.915, 466 ms | 0.931, 328 ms | 0.933, 319 ms; 0.72, 1.10 |
| 2.5, and a hold while any delay falls | 0.933, 451 ms | 0.943, 425 ms | 0.991, 363 ms; 0.89, 1.06 |
| 2.5, and a hold for the slowest voter (chosen) | | | 0.980, 283 ms; 0.85, 1.05 |

Weights of 2 or less, and the general hold, broke the model's limit of 350 ms. The gain costs about 30 ms of p99 under overload.

The whole-node simulation did not oscillate, and a stall of 50 ms at about 85% of its capacity refused nothing. Part of a reported loss is accounting: a queue of
a third of a second is answered late, and its refusal falls on the commands of one second.

## Unknown outcomes

On one core the limit at rest admitted seconds of work before any delay had lasted 200 ms. A loop that is 25 ms behind now at most doubles its work in flight, and starts nothing at 600 ms.

| `scripts/interference.py overload`: `-UNKNOWN`, `-NOQUORUM` | Seven nodes on one core | Three stalling nodes |
| --- | --- | --- |
| Before | 1,866, 24 | 117, 0 |
| Lag times 2, and the doubling | 539, 15 | 156, 1 |
| Lag times 2.5, the hold and the stop too | 462, 5 | 291, 10 |
| The same with corrected turns (e7af0c0) | 1,407, 31 | 43, 0 |

So neither case is solved, and the second still oscillates between 1,300 and 16,800 writes a second. The middle rows had a first version of the turns, in which a replica's rank fell when the one before it returned, so two returned.
On one core, all unknown writes of the last run were from the first second. The likely cause is that one idle moment before any execution still admits the whole limit at rest. With stalling nodes, all were at those nodes. Stopping every site for the slowest voter's lag would bound that lag, but
would let one node stall the partition, and was not built.

## A longer route

A step from 5 to 130 ms looked like a queue, and the budget stopped the links for four round trips. Commands then outlasted admission's wait. The sender's own queue is gone after
its longest round trip, so one and a half of those now suffice. Refusals fell from 264 to 0, and the slowest write from 2.1 to 1.5 s. Two further seeds had none either.
A deep queue that other senders keep full now becomes the base sooner. That case has no test.

## A coordinator with slow outbound links

At 20 kB/s its sweeps were excluded like its other proposals, and it kept the role.

| Option, with the fault lasting 5 s | Slowest refund of three seeds | Slowest write elsewhere |
| --- | --- | --- |
| Count its queue in the quorum delay, so that the role moves | 3.4 s | 2.5 s, with `-UNKNOWN`; two tests of slow links failed |
| The next site sweeps too while the coordinator is late (chosen) | 0.39 s | 1.2 s |

A planned switch waits for the slow site's stream. Leaving that site out of the round timeout was in the second row, made no clear difference, and was removed.

The slow site also stands by now, after which the others' writes take 165 ms again. Neither its send delay nor its lowest transit shows the fault for 2 s in a row, because pacing keeps emptying
the queue. Exclusions alone did in two of four seeds. Its late requests are the signal. Without requests it looks healthy, so it returns after 4 s, then 16 s, then each minute.

## Random seed 124

It passed at 759476f and before these changes, so the late refusal was not reproduced. A restarted site answered no write until about 2.3 s after its partition had healed, which is near the limit.
The likely cause is that its replica holds earlier requests until it votes, and their connections cannot take a detour meanwhile. That is not fixed.
