# An overload that ends with its cause

This continues [flow-control.md](flow-control.md).

## Problem

On 35 shared machines with a tenth of carts, a fifth of the commands were refused, for as long as the load ran. At twice the rates the goodput fell from 150,000 writes a second to 83,000.
The machines were 60% busy, and the majority's delay was far below its target in most samples. So the cause was the controller, and not the capacity.

## What the samples showed

Each node's metrics were sampled once a second. These are the quantiles on machines that lost under 8% of their time, in ms:

| Run | Own delay: 50; 75; 90; 95% | The majority's |
| --- | --- | --- |
| No carts | 1; 1; 2; 5 | 1; 1; 1; 1 |
| A tenth of carts | 3; 10; 108; 322 | 3; 8; 15; 50 |
| Twice the rates | 6; 13; 134; 336 | 7; 11; 16; 23 |
| A tenth of carts, after the first change below | 7; 49; 282; 2,303 | 6; 13; 47; 110 |

The link delay was zero in over 95% of the samples. Three loops kept an overload going:

1. **A burst was taken for a loss of capacity.** Near its capacity a node has delays of 50 to 400 ms for under a second, every few seconds. Each cut the window, which regrew by 4 to 10% in a round trip.
   Shedding lowered the targets, and ended only at a half-used window, which the next burst prevented. One replica shed for 90 s at a median delay of 7 ms.
2. **The short queue held 14 ms of arrivals.** A loop that had stalled for longer refused its next batch, although the window was two thirds full. That kept the router's throttle on.
3. **A burst redirected a replica's clients into sites that were as busy,** for 5 to 25 s. Three sites of two nodes on three cores showed that at twice their capacity: 12,000 writes a second of 19,000, at a p99 of 10 floors. [Redirection](slow-replicas-keep-voting.md) has that fix.

These suspects were not confirmed:

- A refusal in the front end. Single commands and `FCALL` are refused before their compilation. In one profile at twice the capacity, all client connections took a quarter of a node, with the accepted commands. `MULTI` is still compiled first.
- A cart that one participant refuses. That happens before any piece is proposed, and starts no throttle.

## Design

| Change | Reason |
| --- | --- |
| After an excess, the window returns to the highest rate of the last 8 s, less up to 60% as the delay nears its target | It adds what the starts lack for that rate, so it needs no estimate of the latency, which carts double |
| The growth rises with the time since the last excess | It replaces two terms, and a remembered capacity that each burst overwrote |
| A delay shrinks the window only after 1 s above its target, or 500 ms while shedding. The majority's delay above 120 ms, and the own above 300 ms, do so at once | A burst then only pauses the growth. Hot slots keep the immediate rule, since the other slots' latency is their aim |
| The own target is 250 ms unless a majority sheds | Six sevenths of a slow replica's writes are other sites', so refusing its clients gains little |
| The queue is short only once it has not been empty for 250 ms | It absorbs a late batch |
| Hot slots need 40% of the starts, not 30 | The booking load's two busiest shows have about a quarter of their partition. This is a precaution; no metric shows that state |

## Measured

`newNoisyModel` adds to the model of seven loops: stolen time of up to 10%, a pause at each site every 10 s, a slowdown of all every 4 s, and the router's credits. That leaves about 0.8 of the capacity. Means of three seeds of 32 s:

| Variant | Refused at a load of 0.7; 0.8 | Used at 1.2; 3 | p99 at 3, ms |
| --- | --- | --- | --- |
| Before | 3.0%; 10.6% | 0.714; 0.703 | 566 |
| The restored rate alone, at 95% | 1.1%; 5.6% | 0.768; 0.760 | 666 |
| With the queue for bursts | 1.3%; 5.7% | 0.768; 0.763 | 682 |
| The rising growth and that queue, without the restored rate | 1.2%; 6.0% | 0.734; 0.715 | 630 |
| All but the standing delay | 1.1%; 4.9% | 0.765; 0.760 | 672 |
| All | 0.4%; 3.9% | 0.769; 0.769 | 745 |

The model's arrivals are even, so it cannot show the gain of the queue. Its p99 is that of the pauses, which no admission removes.

| Node simulator | Before | After |
| --- | --- | --- |
| Three times the capacity: writes a second, of 3,150 on saturated processors; floors | 2,490; 1.67 / 2.64 | 2,560 to 2,700 over eight seeds; 1.72 to 1.87 / 2.7 to 3.2 |
| A hot show at three sites: writes a second; the other shows' floors, none refused | 4,412; 1.17 / 1.28 | 4,401; 1.17 / 1.23 |
| The same at seven sites | 4,542; 1.20 / 1.46 | 4,588; 1.21 / 1.46 |

The cost is a longer onset when the capacity really falls. After a drop to a quarter, the model's slowest write takes 1.37 s instead of 1.06, and the latency is normal after 3 s instead of 2.

One run each on 35 shared machines, at the full load with a tenth of carts. Other changes landed between them, and the stolen time differs:

| Build | Commands refused | Floors |
| --- | --- | --- |
| Before | 20 and 21% | 3.3 to 3.5 / 15 to 19 |
| f1ef2b06: without the standing delay | 22% | 2.78 / 11.4 |
| 0235f5ef: all, with the own delay counting at once only above 600 ms | 13% | 3.23 / 13.4 |

In the last run, the one replica that I traced stopped refusing 1 to 3 s after each cause. The nodes were out of processor time, so the load is still not carried.

An idle 32-core machine with `holdload`, three alternating runs of 17 s, of which the last 7 s count. Five of the small clusters ran side by side. The new build has the other changes of 0.6.0 too. No run had an error but `-OVERLOADED`.

| Cluster; writes offered a second | 06045ccd: thousands answered; p99 in floors | New |
| --- | --- | --- |
| Seven nodes; 240,000 | 105, 122, 122; 3.0 to 4.3 | 122, 125, 125; 2.9 to 3.1 |
| Three sites of two nodes, all on three cores; 45,000 | 37, 45, 37; 2.5 to 10.9 | 45, 45, 45; 2.6 to 8.7 |
| The same; 57,000 | 29, 46, 43; 6.9 to 9.1 | 38, 51, 53; 6.8 to 9.0 |
| The same; 135,000 | 30, 33, 36; 7.6 to 10.1 | 33, 42, 33; 6.8 to 8.3 |
| The same with a tenth of carts; 33,000 | 26, 33, 33; 3.7 to 11.1 | 33, 33, 33; 1.9 to 2.6 |
| The same; 75,000 | 23, 31, 32; 7.4 to 8.7 | 29, 34, 34; 6.6 to 7.5 |

The first 10 s of the seven nodes have a p99 of 6.9 to 7.8 floors, against 4.4 to 6.6.

## Not kept

| Attempt | Result |
| --- | --- |
| Shedding ends 1 s after the last refusal | A load of 1.2 refilled the long queue again and again: a mean of 377 to 392 ms against 232 to 251 |
| An own target of 100 ms beside a saturated majority | A p99 of 417 ms at twice the capacity. The three slowest backlogs then drift freely |
| The proven rate includes the time in excess | The onset raised it to 5,600 units a second, at a capacity of 3,100. The window overshot for seconds |
| A restored rate that ignores the delay below its target | 1.22 and 1.29 floors beside a hot show, and 2.2 / 3.7 in the general overload |
| A proven rate that halves its lead at each excess | No gain over one slow decay |
| Bursts are ignored up to 250 ms, without a cut of the unused size | 1.75 s after a drop to a quarter |
| The own delay counts at once only above 600 ms | The p99 beside a starved replica was 4.6 to 10.6 floors over four seeds, against 4.7 to 7.7 |
| Majority targets of 100 to 120 ms, on 35 machines | 21% refused, 5.8 / 19.8 floors and 16,000 `-UNKNOWN`, though with more stolen time. Work behind a backlog costs more |
| A short queue of 32 instead of 64 | A light session was refused beside heavy ones |
| Deleting `updatePriority` | The starved site of `TestStolenTimeAtAllSitesRefusesNoCommandBeyondTheStarvedSite` took 9.5 and 10.5 floors instead of 3.4 and 6.1. Its backlog takes the thread that forwards its clients' commands |

## Reads that wait for the disk

A read of an evicted row now waits in the queue while the disk is behind, and other sessions pass it. Three connections with batches of 5,000 `GET`s and a cache of 16 MiB had 27 and 36% refused, and now have none.
Such reads have a shedding state of their own. It begins after 0.9 s, so that the later operations of their sessions do not reach 1 s and start the general one.
Waiting reads start at 100,000 keys a second at most. The whole queue would otherwise enter one batch of the disk, ahead of the proposals' rows.

## One cause for each refusal

`flowcontrol.Cause` now covers the replica's and the router's refusals, and each of the two has one `refuseForLoad`, which counts them. They still decide in their own places, since only they know the links' budgets and the keys' queues.
A connection's own refusals, for its memory and its backlog of requests, have no cause yet.

## Idle workers

A blocking pop of several slots began with a transaction, so 1,200 idle workers queued on the same six keys and were refused. If stale probes find no member, a linearizable `EXISTS` now confirms that, and is the linearization point of a later timeout.
Those workers get no error on two cores. A hint from the connection's last pop would have cost a half-busy worker a second round trip.

## Tests that changed

| Test | Change |
| --- | --- |
| `TestOnlyReadsOfEvictedRowsAreRefusedWhileTheDiskIsBehind` | The refusal follows a wait. It uses admission instead of `refuseAdmitted` |
| `TestReadOfAnEvictedRowWaitsForAShortDiskBacklog` | It is no longer expected to fail, and also requires the start |
| `TestLastingLossOfCapacityIsLearnedWithinThreeSeconds` | It is new, and allowed two seconds until the rule for standing delays |
| The model of seven loops | It reports a saturated majority, as a replica does. No bound changed |

## What remains

- **Flow control has not shrunk.** `flowcontrol` and `admission.go` have 986 lines, against 868 before and 686 at 06045ccd. The router's throttle and link budgets are unchanged.
  A pacer by rate, with the window only as a bound on the onset, could replace the gradual release, the stall growth and `restoreRate`.
- **The onset still takes up to 10 floors for 1 to 3 s.** A closed loop that ramps up within a second and an open loop have the same arrivals until the queue holds a second of work. Only a client's statement can separate them.
- **Goodput in the simulator is 81 to 86% of saturated processors,** not 90%. Variants that reached 89% had a mean above 2 floors.
- **Nodes that share cores miss both targets.** At three times their capacity they answer 60 to 80% of their peak, at a p99 of 7 to 8 floors. They parse and refuse 380,000 commands a second on the same three cores.
  The signal also omits the kernel's run queue, which I take to be their latency; I did not measure it. Four times the capacity and a hundredfold step were not run on real processes.
- **Hot slots still react to every burst.** On shared machines a hot show probably gets well under its capacity. That is unmeasured.
- **Late refunds do not slow the other sites.** In the sampled runs their lag stayed under 3.4 s in 99.5% of the samples. Since the sweep is proposed by one replica, a flag in its header would let one slow coordinator refuse all sites again. It should rather resign.
