# An idle cluster refused a pipeline that went through another site

Found by a model that tested the clients; 387382e has it too. While a neighbour was stopped, up to half of 3,000 pipelined `SET`s of 10 kB got `-OVERLOADED` within 0.3 s.

A link counted as saturated as soon as one sample found a queue of 400 ms at its recent rate. After an idle period that is 26 kB, which a fast link drains at once.
The router then refused the commands beyond the link's budget for a second.

A queue now counts only once it has not been empty for 80 ms. The finder's script then had no error in four runs, with pipelines of 5 to 200 MB.
The cost is that a slow link takes forwarded commands for up to 80 ms longer. `transport.TestBurstsThatAFastLinkDrainsAreNotSaturation` shows it.

## Links that do queue

In TCP's slow start, or at a limited rate, the queue lasts longer, and the excess was still refused. The node simulation also showed a worse result. The router gave the transport a whole pipeline at once,
so the renewals of the lease waited behind it. The link was then reset, and every connection's writes on it got `-UNKNOWN`.

A flow with 64 KiB outstanding now waits at its origin for the link's budget, as does a pipeline on a saturated link. The waiting flows take turns. Their requests have not been sent, so they can be refused or rerouted.
After a refusal, a saturated link refuses at once, as before, until 500 ms pass without one.

Three simulated sites had two nodes each, with one stopped at the client's site, and round trips of about 90 ms with slow start. Successes, `-OVERLOADED` and `-UNKNOWN` in one run each:

| Each link | `SET`s of one connection | No node stopped | Before | After |
| --- | --- | --- | --- | --- |
| Unlimited | 20,000 of 500 bytes | 20,000; 0; 0 | 19,816; 184; 0 | 20,000; 0; 0 |
| 12 MB/s | 3,000 of 10 kB | 2,445; 555; 0 | 1,595; 547; 858 | 2,556; 444; 0 |
| 2 MB/s | 40,000 of 100 bytes | 40,000; 0; 0 | 30,109; 9,891; 0 | 40,000; 0; 0 |
| 2 MB/s | 500 of 10 kB | 500; 0; 0 | 345; 0; 155 | 486; 14; 0 |
| 300 kB/s | 300 of 10 kB | 71; 229; 0 | 32; 124; 144 | 60; 240; 0 |

Of 36 such cases, 12 had unknown outcomes before, and none after. The cost is a measurement of the link in each flush while a flow waits, and the delay: the first row took 1.2 s instead of 0.8.
Real processes behind proxies of 2 MB/s gave 72 to 126 unknown outcomes for 500 `SET`s of 10 kB before, and no error after, in three runs each.
On loopback, three alternating runs of `redis-benchmark` through a detour showed no loss of throughput for values of 100 bytes to 1 MB.

Two versions failed:

- Sending the rest after a fixed wait of 0.8 s still gave 577 unknown outcomes in one case.
- Letting only pipelines wait had single commands refused beside them, and each such refusal ended the pipelines' wait.

The tests are `router.TestPipelineWaitsForBrieflySaturatedDetour`, the others in its file, and `nodesim.TestPipelineOnASlowDetourGivesNoUnknownOutcome`.

## What remains

The far end refuses while its own link, which carries the replies, is saturated. A request cannot wait there, since its sender may abandon it, and the origin does not learn of that link's budget.
`router.TestPipelineWaitsForBrieflySaturatedReplyLink` is expected to fail.

Many connections with less than 64 KiB each needed [a second fix](connections-exceed-detour-lease.md).
