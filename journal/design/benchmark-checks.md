# How the benchmark checks answers

## Problem

Linearizability checking is exponential in concurrency. At 130 ms a write, a hot key with 15,000 writes/s has 2,000
writes in flight, and a crash leaves hundreds with an unknown outcome. The busiest ordinary key of the on-sale has
about 120 operations/s.

## Stock and counters: a sort

The value moves one way, so the replies give the only possible order. Sorting by value and one backward pass check
overlap, real time and false "sold out". What remains is to explain each gap by unknown writes of 1 to 4 units, each
used once and sent early enough. That is bin packing. Checking only the sum would accept an unknown write of 4 as the
explanation for a missing 3, so the check looks for an actual assignment, by beam search over the counts of unused
writes. An empty beam is a violation only if nothing was pruned. 900,000 writes with a crash take 0.26 s. Simulated
crashes of one, three and all sites at 15,000 operations/s were all conclusive.

## Registers: Porcupine with a canonical order

The first version dropped implied reads, merged values that nobody observed, linearized equal operations in call order
and refused to overwrite a value before its readers. Without those it was not measured.

- It was inconclusive on 5 of 14 stale reads planted in a 7,200-operation history: proving that no order exists needs
  the whole search. A direct O(n log n) check for stale values and lost writes now runs first and finds all 14.
- Two more rules: an unknown write is linearized only directly before an operation that needs it (added with the direct
  check), and an observation of presence or absence is linearized as early as possible ("eager").

Conclusive results on 20 simulated linearizable histories each, 27% writes, with a limit of a million steps:

| Operations/s | Stall | Without eager | With eager |
| --- | --- | --- | --- |
| 20 | 4 s, with 15%, 70% or 100% unknown | 20 each | 20 each |
| 120 | 0.5 s | 20 | 20 |
| 120 | 1 s | 17 | 18 |
| 120 | 3 s | 10 | 11 |
| 240 | none | 17 | 19 |
| 500 | none | | 20 histories did not finish in 60 s |
| 1,000 | none | 20 histories did not finish in 190 s | |

Wrong guess: that the eager rule would make long stalls tractable. It gains little. A likely cause, not verified, is that
the search spends a delete too early and learns of it only when the stall ends.

## Choice

Registers with more than 7 concurrent writes on average (240 operations/s make 8) get the direct check only, and the
report counts them. Any other search that reaches its limit is inconclusive, with exit status 2. Every reduction is tested
against an exhaustive search on 10,000 small mutated histories for each type of key.
