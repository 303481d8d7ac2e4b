# Continued forecasts

## Problem

Each forecast started from the rows, and so evaluated every pending ancestor again. On 35 machines that was 7.4 proposals for each early verdict, and in a profile a sixth of a piece's CPU.
The cost grew with the wait for partners, which is when a node has the least to spare. It also canceled the gain of fewer exchange messages.

## Design

A set of records describes a position in its key's order, so nothing needs to correct it later. It only gets wider than necessary. [Rule V11](../../docs/transaction-safety.md#verdicts) therefore keeps the sets,
and the replica passes only the new members. It names the keys on which a member leads, and those are read again.

| Case | Choice |
| --- | --- |
| A new candidate | Is evaluated in the next batch. Before, it waited until half of the work was new |
| A verdict is undetermined, and an earlier piece has got an input | A *refinement* starts from the rows. It waits until as many candidates are new as are pending, or until such a piece leads its queues |
| Eight times the members of the first task | The forecast starts again, which bounds its memory and the width of a hot counter's interval |
| The search for ancestors | Adds only the direct predecessor on each key, and stops at a member. The search for candidates continues at a cursor |

## Results

Node simulator, one seed. The links inside a site have a delay, which stands for the polls and batches of a busy node.

| Case | Proposals evaluated a second, before; after | Wait for order in ms |
| --- | --- | --- |
| 3 x 5 nodes, 16,000 writes a second, half of the holds in carts, 8 ms | 2,898; 1,385, for 750 early verdicts | 35; 35 |
| Two shows that sell out, 12,000 carts a second, 3 ms | 19,600; 18,700 | 11; 9 |

## Two hot shows on real processes

An idle 32-core machine, three alternating runs of 11 s against bce75fd3, with `--routing direct`. The later code has all changes to carts up to the provisional verdicts. Every check passed, and the only error was `-OVERLOADED`.

| Case | Before | After |
| --- | --- | --- |
| Only carts on two shows, 30,000 offered, 3 x 4 nodes | 11,700 to 12,700 a second; 3.7 / 4.8 floors; 1.8 evaluations a piece | 12,700 to 13,700; 3.5 / 4.9 to 5.4; 2.6 to 2.9 |
| The same with quotas that sell out, and 5% of contended seats | Not run | 11,000 to 12,100; 3.4 evaluations |
| `booking.json --scale 0.2 --cart-share 0.6`, 21 nodes | Not run | 1.31 / 1.74, 1.40 / 1.97 and 1.32 / 1.72; none refused |

**The target of 30,000 is missed, and in this overload continued forecasts evaluate more than the old ones.** A piece waits 215 ms for order, so about 2,800 are pending, and a node uses 2.5 cores.
About one cart in a hundred is undetermined. In a trace on a busy machine, those started 10 to 13 urgent refinements a second, and after each the whole queue was evaluated again.
I infer that this saturates the executor, but have no profile from the idle machine. The same trace, at 9,000 carts a second, had these mean ages of a piece:

| Frontier | Decided | Forecast starts | Verdict sent | All verdicts known | Applied | Reply assembled |
| --- | --- | --- | --- | --- | --- | --- |
| 90 ms | 170 | 210 | 230 | 250 | 290 | 320 |

So each stage cost about one batch, and batches grow with the queue. The simulator carries 12,000 with a wait of 6 ms, and shows the same long queue at 22,000, which is near the capacity of its one core.

## Wrong guess

I expected the old schedule to amplify a partner's delay, since a longer wait postponed the next forecast. Removing it changed the wait for order by under 2 ms in both cases.
In the first case that wait is 14 ms without carts. The rest is one message for the reports (V9), which is 6 ms, one for the verdict, and the latest of five decided positions.
