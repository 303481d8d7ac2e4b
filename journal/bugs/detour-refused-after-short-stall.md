# A short stall refused a command while a majority served

Found by CI on a busy machine: an `MGET` in `TestHandoverFailsNoCommandAndKeepsEveryKindOfRow` got `-NOQUORUM`. No answer was wrong.

## Cause

A detour goes to a node of another site, which relays it to that site's replica. If the relay had just lost contact with the replica's node, it refused the command, and that refusal was final.
The sender learns of the loss only from the next advertisement. A heartbeat that is 150 ms late suffices, whether the replica's node or the relay stalls, but the sender must need a detour at the same time.

The logs of the CI run do not name the refusal's source. They fit: the nearest site's replica of one partition was dropped as silent early in the handover, and the batches kept their pace.
A build that logged the source of each refusal found only this one. Two replicas of a partition were paused for 300 ms, 44 times, under about 7,000 `MGET`s:

| Build | `-NOQUORUM` |
| --- | --- |
| c749b63 | 24 |
| Before the fix | 11 |
| After the fix | 0, with 11 commands returned |

## Fix

The relay returns such a command, as a replica that stops serving does. The sender repeats it on another route, in order.
With a random node paused about once a second, for 300 or 500 ms, the handover test then passed 48 of 48 runs. Relays returned commands on nine occasions in those.

Test: `router.TestDetourWithOutdatedAdvertisementRunsAtAnotherSite`.

**Cost.** If no other replica serves, the refusal comes after up to 1.9 s instead of one round trip.

Two nodes of one site that each place a replica at the other still refuse at once, as `TestNodesThatEachNameTheOtherDoNotForwardInLoop` requires.

## Longer stalls

With six copies on eight cores, the same test once got `-UNKNOWN` in its first pipeline. Eight copies reproduced that: links inside the client's site were reset with writes in flight.
Their lease is a heartbeat interval plus 700 ms, and a write that was sent when it ends has an unknown outcome by design.
Under pipelines of 1,800 `SET`s, pauses of the client's node or its neighbor gave no error at 400, 550 and 700 ms, in ten pauses each. At 900 ms, two of ten gave `-UNKNOWN`.

Eight copies also got `-OVERLOADED`, as did c749b63. Those runs took up to four times as long as usual. The test cannot pass reliably on processors that are so starved.
