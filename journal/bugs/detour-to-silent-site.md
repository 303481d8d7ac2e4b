# A healthy site sent writes to the site that had just failed

A model that tested the core saw `-UNKNOWN` at healthy sites of three, when a fault came about 4 s after the previous one had ended. No answer was wrong.

## Cause

A replica notices a silent site after 200 ms. It stops serving until the next epoch if that site was its leader or delegate, or was needed for a majority of the voters.
The second case arises on three sites while an earlier failed one has not voted again, which takes up to 16 s after repeated failures.

The router then sent its clients to the nearest site that had last advertised service. Its heartbeats between sites are 500 ms apart, so for up to half a second
that could be the silent site. Those writes got `-UNKNOWN` when the lease ended. A killed process resets its connections, so only pauses and cuts showed it.

## Fix

A replica reports a silent peer to its router before it stops serving. New requests avoid that node until its next message, unless one arrived in the last 150 ms:
a starved replica also misses healthy peers. Outstanding requests and leases are unchanged, so safety does not depend on it.

On real processes, with 40 clients at one site and the nearest other site paused:

| Case | Pauses with `-UNKNOWN` before | After |
| --- | --- | --- |
| `auto`, while the third site waits to vote again | 6 of 6; none with a kill instead | 0 of 6 |
| `leader`, with no earlier fault | 6 of 6 | 0 of 6 |
| `leader`, three nodes a site | 5 of 6 | 0 of 6 |

Tests: `nodesim.TestPauseOfNearestLeaderFailsNoCommandElsewhere` and `router.TestDetourAvoidsSuspectedPeerUntilItsNextMessage`.

## Cost, and what remains

After a false report, detours use a farther site, or wait, until the next heartbeat. A node that shares no partition with the silent node still relies on heartbeats.
A write that is on a detour when that site fails gets `-UNKNOWN`, as does any write at a failing node.

## `safe-to-stop` was right

Before the fix, 79 rounds failed one site of three, repaired it, and then failed a second: after 4 s, or as soon as `safe-to-stop` approved.

| Answer | Rounds | The first site | After the second fault |
| --- | --- | --- | --- |
| Yes, then SIGTERM | 20 | Voted | No error |
| Yes, then a kill, pause or cut | 57 | Voted | No refusal. Ten had `-UNKNOWN` at the returned site, and one of those, under `leader`, at the third. In the three that were timed, the writes had been sent by the time it became ready, so on its detour |
| No | 2 | Did not vote | `-UNKNOWN` in both. In one the first site had rebooted, so both [refused writes](rebooted-majority-refuses-writes.md) until the second returned |
