# Verdicts of separable transactions

[The safety of transactions](../../docs/transaction-safety.md#verdicts) has the rules. V10 has [its own entry](relayed-verdicts.md), and so has [V11](continued-forecasts.md). Latencies are mean / p99 in floors.

## Problem

A piece kept its keys until its partners' rows arrived, so carts on one counter executed one for each message inside the site. Two hot shows in two partitions got 1,900 carts a second, and 60,000 in one.
On 21 shared machines, a tenth of carts gave 17% refusals at 4.6 / 14, with 110 to 135 ms in the phase `order`.

An earlier model and prototype compared the options. Verdicts at the head of the queue gained nothing, speculation suffered from failed checks, and a single forecast collapsed on sold-out shows.
Only early verdicts that are refined kept the offered rate in all three cases.

## Results

An idle 32-core machine, three alternating runs, against the same commit without verdicts. `onetrip bench --routing direct` checked every answer.

| Case | Rows | Verdicts | Target |
| --- | --- | --- | --- |
| `booking.json --scale 0.2 --cart-share 0.6`, 21 nodes, 13 s | 3.85 to 4.26 / 8.1 to 9.1; 45,580 to 49,596 refused; 0.74 to 0.82 CPU s per 1,000 writes | 1.32 / 1.73 with 6 refused, twice; 1.56 / 2.41 with 112 in a run with much stolen time; 0.63 to 0.65 | 1.4 / 2.5, none refused |
| Only carts, on two shows, 30,000 a second offered, 3 sites of 4 nodes, 10 s | 402 to 633 a second, with `-UNKNOWN` and `-NOQUORUM` | 4,800 to 7,417 a second at 4.3 to 5.9, and only `-OVERLOADED` | 30,000 |
| The same with all changes below, against release 0.5.0 | 944 to 1,024 at 7.6 to 7.8 | 10,164 to 11,786 at 3.7 to 3.9 / 4.9 to 14, and only `-OVERLOADED` | 30,000 |

| Node simulator, one seed | Rows | Verdicts |
| --- | --- | --- |
| Two shows, 15,000 offered, one core a node | 3,803 a second | 11,228 |
| The same at 10,000, also as they sell out | | All, at 1.08 / 1.10 |
| 30,000, with about a quarter of the CPU costs; and with 5% of stalls | | All after the warm-up, at 1.07 / 1.09; 1.32 / 1.90 |
| 30 shows, 28,000 writes a second, a tenth of carts, 10% of stalls | 1.44 / 2.43 | 1.38 / 2.47 |

Other changes, each by itself:

| Change | Gain |
| --- | --- |
| A wait queue for each backlogged key, instead of examining every waiting request at each flush | `TestFlushesDoNotRescanTheWritesBehindABacklog`: at most 3 examinations a write instead of 83. A profile had shown 23% of all CPU there |
| Queries only for late inputs | Not measured by itself. With verdicts, 0.2 queries a piece in the booking case |
| Forecasts wait until half of their work is new, and prefetch their rows | 1.2 to 1.8 evaluations a piece on two shows, instead of 4.1, which had been 29% of a node's CPU |
| A pipeline passes a cart that its partner has refused | Each such refusal had stopped its connection for a round trip. On two shows the phase `proposal` fell from 194 ms, on a busy machine, to about 30 ms, and the rate rose as in the table. The new flow control came between those two measurements |

## Decisions

**Early verdicts could break strict serializability.** The first design argued that a verdict equals the serial one, so the serial order is unchanged. But the proof for rows needs each predecessor to have executed.
A transaction could be visible while an ancestor was undecided in a third partition, where a later request with a slow clock could still precede it. Waiting for the ancestors' verdicts would restore the chain.
So exchange messages end with a report of the decided position and the missing partners (V9). No message is sent for a report alone: under contention the head of each queue keeps messages flowing.

**A forecast kept no state,** until it could be [continued](continued-forecasts.md). The prototype kept sums of the pending effects, which each abort, canceled batch and snapshot had to correct. Here each forecast starts from the rows, and refinement is a repetition.
A random test compares it with serial execution: 20,000 seeds passed, and 63% of the verdicts behind a queue were determined in the first 150.

**Pieces keep the whole program.** Each decodes only its own instructions into an executable program, which the lookahead, the dry run, the forecast and the execution all use. The token's fingerprint and the return to rows need the whole one.
This saves no wide-area bytes. [A later change](cart-cpu.md) omits the whole program.

**Verdicts that cannot decide void the attempt.** Continuing with rows in the same attempt looked cheaper. But a partner's tombstone could then expire any key of a pending cart, so no forecast could bound its refunds.
A first rule compared tombstones with the lowest lower end. By estimate that would void 4% of the carts on contended seats, so V8 compares them with deadlines.

**The assembler stays a pending proposal** on fewer keys, so suspension, queries and garbage collection need no new stage. A suspended row gets its input as a trailing field.

## Faults found

| Fault | Found by |
| --- | --- |
| A seal leaves the proposals below its truncation position undecided, although the decided position passed them | An invariant, in about one seed of 60 |
| Clearing a verdict's conditions when its piece joined a batch, before its predecessor had really executed | Reading |
| A step repeated one forecast for ever, beside a delayed proposal and a candidate that could not join | A seed, after other changes shifted it |
| A slot-wide proposal put an applied piece behind another, and changing its keys then stopped the replica | 2 of 4,000 seeds |
| With lower ends over 500 ms apart, a pipeline advanced by one cart a round trip | A model tester: 100 carts took 2.5 s, and now take 0.11 s |

## Tests that changed

- `TestCartsBeyondTheCapacityOfHotCountersAreOnlyRefused` adds a `GET` to its carts, so that they still exchange rows. `TestSeparableCartsOnHotCountersNeedNoExchangeEach` covers the others.
- `TestQuickSeeds` omits three new counters, which `TestVerdictSeeds` requires.
- Two mutations survived once message timing changed. That of X11 now has `TestRuleX11CollectedInputIsNoVoid`, and that of X23 `TestSurvivorWithSuspendedProposalsRanksByItsCompletePosition`. Their earlier tests remain.

## What remains

| Gap | What stands in the way | Next step |
| --- | --- | --- |
| 30,000 carts a second on two shows | [13,000](continued-forecasts.md#two-hot-shows-on-real-processes), with 2.8 evaluations a piece. Probably the executor is saturated, and the window keeps 0.2 s of pieces queued | Profile the executor on an idle machine. Let a refinement keep the sets of keys on which no verdict is undetermined. Charge urgent refinements to the same budget as the others. Halve `targetKeyBacklog` for separable pieces, which shortens each refinement |
| The peak with a tenth of carts, and a cart's cost of under four writes | See [the CPU of a cart](cart-cpu.md) | |
| Writes behind a cart wait for its slowest partner | They [need the cart's outcome](relayed-verdicts.md#what-a-write-behind-a-cart-waits-for). Stalls below about 30 ms are too short for a relay | Let a stalling origin close ahead sooner. With spare CPU, forecast at the frontier |
| Absolute deadlines, `PEXPIRE GT`, reads, scripts and users with key patterns exchange rows | Their verdicts depend on the merged time, or on all keys | Start with `GET`, whose result needs a size limit |
| A separable cart without a token can get `-UNKNOWN` if the assembler's node fails | Under contention only the assembler gets the results | Let the other participants at the client's site wait for the results too |
| On processors 40 times slower, the onset of an overload of separable carts gives `-UNKNOWN` in 3 of 8 seeds | The first windows of all sites need over 3 s. At 20 times, 16 seeds had none | Derive the first window from the measured cost of a piece |
| Sold-out holds cost as much as granted ones | See [guards](guards.md) | |
