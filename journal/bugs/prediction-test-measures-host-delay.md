# The test of the predicted latency failed on a busy machine

## Symptom

Models that ran the suite on a shared machine saw `monitoring.TestPredictionFollowsCutLink` fail in 4 of 7 runs, and also at 05be01f4.
It failed in 2 of 2 further runs on four cores: "the prediction is 197 ms; expected about 213.9".

## Cause

The test compared the prediction with a client's wall-clock latency on seven real processes, within 12 ms. The prediction sums link delays.
A write also waits for a processor at each process on its path, and for syncs. On that machine, with about a third of the time stolen, even the fastest of 30 writes was 12 to 18 ms above the prediction.

## Fix

The test now runs whole nodes in simulated time, as `nodesim.TestPredictionFollowsCutLink`, with the same delays, scheme, cut, writes and tolerance.
It also requires that the cut adds more than the tolerance, so a constant prediction cannot match both latencies. No node code changed.

## Test

Seeds 1 to 3 predict 190.7 ms and 215.2 ms to within 0.1 ms, and the lowest latencies are 1.3 to 1.5 ms higher. A seed takes 4 s.

At first the simulated test cut the link in both directions. A second reader restored the original cut, from Singapore to Mumbai only, and it passed 6 of 6 runs.
