# Concurrent `KEYS` got `-NOQUORUM` while one node was down

A model that reviewed the [cut of `KEYS` and `DBSIZE`](keys-shows-half-of-transaction.md) found it. That fix, commit 833b72ad, caused it, and no release has it.

Three sites had two nodes each, and a proxy gave the peer addresses a round trip of 100 ms. With one node down, 40 clients of its site each sent a `KEYS` with a pattern of their own.
33 got `-NOQUORUM` after 3.1 s. On 05be01f4 all were answered within 0.4 s.

## Cause

The commands that share a cut read their patterns one after another, each by a call to another site. `onetrip local` hides that, because its injected delay does not apply to calls.

## Fix

They read concurrently, with up to 128 calls for each cut. That is 64 patterns at once with two partitions, and 8 with 16.
Further patterns wait for those calls. One call for all patterns would need replies beyond a call's 16 MiB.

Test: `nodesim.TestConcurrentPatternsAreAnsweredWhileANodeIsDown`, in which 33 of 40 commands failed before the fix.

## A second cause: the choice of the site

The calls went to the next site of the configuration. With that one 280 ms away and another 60 ms, every `DBSIZE` at the node's site got `-NOQUORUM` in the simulator.
On real processes, whose calls have no injected delay, it took 2.2 s at 380 ms, and 0.7 s with the distances exchanged. A listing now tries the nearest site first.

Test: `nodesim.TestKeyCountReadsTheNearestSiteWhileANodeIsDown`.

## A third cause: calls across the wide area

A cut takes three calls to each partition, of four round trips each. With the nearest site over about 200 ms away, or a larger burst of patterns, they still exceeded the deadline.

A node now forwards the undivided listing on its router's open link, to the nearest site that serves the partition which its own site lacks. That site takes the cut with calls inside it.
Only cluster version 2 forwards one. Calls still cross the wide area if that site lacks another partition too.

Test: `nodesim.TestListingsAreAnsweredWhileANodeIsDownAndTheNearestSiteIsFar`, with 300 patterns at round trips of 240 and 400 ms. Both failed before the fix.
A first version also forwarded to a retired partition, which `clients.TestEachKeyIsCountedOnce` caught.
