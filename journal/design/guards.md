# Guards for sold-out holds

[Safety](../../docs/safety.md#guards) has the rules G1 to G4.

## Problem

In a large on-sale most holds fail a check. Each was replicated, ordered and decoded whole: 85% of a granted hold's CPU and 96% of its wide-area bytes.
The target was half of both, with the same replies and tokens.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Judge the failure by a linearizable read, and then record it under the token | Two round trips. Without a token it needs one, but the recipes' holds have one |
| Propose the checks, the token and the names of all keys | It is exact for any key. But the keys are most of the cost: their hashes, names, queues and rows. From the profile of a hold I estimate 7% less CPU, and 70% of the bytes |
| Omit the other keys whenever the dry run finds none about to expire | A concurrent write can give an omitted seat a short deadline and a refund. The whole hold would pass after that refund, so the refusal would rest on a bound of the replica's lag |
| **Omit the other keys only if the checked ones have no deadline and no incarnation** | Chosen. Each replica can verify that when the guard executes, from the guard's own rows. It covers `unsold`, the recipe's check for "sold out" |

A guard reuses the encoding of a [subtransaction](cart-cpu.md), with the digest of the whole program. So it answers a duplicate, and a later duplicate of the whole hold finds its fingerprint.
Eight bytes of fingerprint would save 24 more, but a guard that met its token would then need a second round trip.

## Result

An idle 32-core machine, ring7, one node a site, two runs of 5 s. `booking.json` with 60,000 writes a second on 20 shows, and no reads.
The sold-out case has `sellout_share` 1 and a quota of a few seats. The granted case has only holds, none of which expires in the run. The CPU is that of all seven nodes.

| Case | µs a hold | Bytes a hold on a link |
| --- | --- | --- |
| Granted | 165, 141 | 316, 315 |
| Sold out, without guards | 108, 114 | 314, 315 |
| Sold out, with guards | 91, 90 | 147, 148 |

**The bytes meet the target, at 0.47. The CPU misses it, at 0.55 and 0.64.** Guards by themselves save 16 and 22%.
Both sold-out rows also build the error without `fmt`, which was not measured by itself. Over 99% of the holds were guards, and none needed a second proposal.

At 6,000 holds a second the nodes took 2.6 cores, against 5.4 at 60,000. So about 38 µs of each figure is fixed cost, and without it a guard takes 0.41 to 0.50 of a granted hold.
The rest is the origin's parsing, compilation and dry run, which a guard does not shorten, and the token at each replica.

## Wrong predictions

A guard whose checks pass costs a round trip, and voids its connection's successors. By reasoning, three cases would make that common:

| Case | Answer |
| --- | --- |
| A client adds to a counter and takes from it at once. The dry run reads the store, which lags by a checkpoint | A key gets guards only after 250 ms of predicted failures |
| A counter hovers at zero, as with releases. No guard takes the returned unit, so all guards pass for a whole round trip | One guard without an effect stops those of its key for a minute |
| Holds arrive before the sale opens. The first ones after the opening would be delayed behind later ones | No guard for a key that is absent |

A busy node probes a write's keys instead of a dry run, and the probe decodes no check. So it samples one write in 64, and omits the probe for 64 writes after each guard.
The table above was measured before that probe existed. With it, on four busy cores at 20,000 holds a second, the share of guards was still over 99%.
With a tenth of carts and two nodes a site, a run had 2 guards without an effect, and about 7,700 guards a second. I infer that a counter of an earlier check got its incarnation after the dry run. The pause then applies to the failed key all the same.

## Found by reading

- A forecast took a guard for an ordinary proposal that has all its keys, and so its successors for certain. They are void if its checks pass.
- A guard that failed its first check still removed an expired key of its second one, which the forecast did not expect. It now needs all its keys to be independent.
- Rule 8 needs a shared key. `listAttemptKeys` already added one for scripts, and now does for guards.

## Tests that changed

`TestQuickSeeds` omits the two new counters, since its model has no checks. `TestGuardWithoutAnEffectKeepsTheOrderOfItsPipeline` requires both, on whole nodes.

## What remains

| Gap | Next step |
| --- | --- |
| A check of a counter with refunds, such as `available`, or of a held seat, gets no guard. A program with one counter for both purposes gains nothing. The generator of seat holds, which gave the 85 and 96%, is one | The second option above, if its 7% is worth a second form. Such a counter also recovers often |
| A cart gets no guard | Its failing participant could propose one alone, if no participant before it has an earlier check |
| A cart behind a guard of its own connection gets no early verdict | Let the forecast prove that the guard fails: it lacks only the incarnation of each key |
| The core simulator has no guards | Give its model an operation that writes only its first key if that key's length is even |
