# Four open liveness findings

[The independent check](independent-check.md) and [the work on slow links](../design/slow-links.md) left four findings open. None was a wrong answer. Two of them led to outages
that real processes also have. Real processes ran on 12 cores of a shared 32-core virtual machine.

## Finding 21: a clock error or a cut on saturated links

The reproduction was rebuilt from its description: ring7 in the simulator, every link at 250 kB/s, and a write of 10 kB at each site every 20 ms while its link delay is below 100 ms.
At 7d41f70 it gave exactly the five results of the column "without that condition". `TestTimeoutSealsEpochOnSaturatedLinks` keeps a shorter run: the other sites acknowledge 66 to 72% of their writes, and 10 to 11% with the condition restored.

### A clock that is ahead

The first guess was that the remaining symptom came from the unregulated load. That was wrong: it also appeared on unlimited links, and it was worse under other schemes.

A replica closes a stream behind the lateness of its origin, and that lateness was capped at 500 ms. With a clock 5 s ahead every peer looks 5 s late, so the replica closed 4.5 s ahead and rejected every proposal.
A stream with no alternative without that acceptor then committed only through seals. The cap is now at least 250 ms above the lateness that most peers have in common. It is unchanged while that is below 250 ms.

The table has the acknowledged writes in 25 s at each site other than site 3, whose clock is 5 s ahead. A site offers up to 1,250.

| Scheme | 250 kB/s, before | After | Unlimited links, before | After |
| --- | --- | --- | --- | --- |
| `fixed-quorum` | **0** | 281 to 299 | 440 to 559 | 1,184 to 1,245 |
| `leaderless` | **0** to 75 | 350 to 408 | 221 to 1,216 | 1,232 to 1,243 |
| `witness` | 7 to 282 | 281 to 331 | 19 to 1,203 | 1,195 to 1,244 |
| `advance-close` | 431 to 457 | 448 to 463 | 1,242 to 1,244 | 1,243 to 1,245 |

Real nodes can be in that state. A protocol clock that is behind steps forward, but one that is ahead slews back at 5%, so an error lasts 20 times its size. In `TestFault14ProtocolClockAheadBlocksNoOtherSite`
one of three sites keeps running while the others restart with wall clocks 10 min earlier. Without the change, under `fixed-quorum`, 18 batches of writes in a row failed at those two until the timeout of 45 s.
The first version of that test passed without the change, since it waited for only one successful batch.

| Option | Outcome |
| --- | --- |
| A cap relative to the common lateness | Chosen. It also works in a bare majority (`TestBareMajorityCommitsWithOneClockAhead`) |
| The replica stands by | Built, [below](#standing-by). It needs a spare site, so it is not enough alone |
| The protocol clock steps back | Not built. It would end the error itself, but changes what the clock promises |

While that replica votes, its own writes wait for a seal. In the simulator it acknowledged about 64% of them on unlimited links, and an epoch was sealed every 3 to 4 s.

### A cut link

The two ends of a cut get each other's proposals through relays, and a relay has only the send budget that the relaying site's own proposals leave. On saturated links that is almost nothing. The end cannot count the votes
on proposals that it lacks, so its stable position falls behind, and its requests time out. At 7d41f70 the standby for slow inbound links started late or never, since admission keeps the delay of those links near its target.
Under `leaderless`, site 3 served for 17 s after the cut. On unlimited links the same cut costs no write.

The simulator overstates this, because it has no router: a site that stands by shows no commits there. On real processes the two ends kept committing, at a lower rate and with many `-UNKNOWN`s.

### Standing by

The option that was measured adds two causes of a standby: a common lateness above 1 s, and a stable position 1 s behind that of most voters. Main meanwhile got a rule of its own for a lagging voter,
which replaces the second cause; `TestReplicaWithStarvedRelayStandsBy` fails without it. The first cause is kept.

The real runs added a two-way cut to the round `limit-all` at 250 kB/s, and counted the appends from 3 to 25 s after it. Each cell is one run on b431ea7.

| Seed and scheme | Successes at the worst site, without | With | `-UNKNOWN` at all sites, without | With |
| --- | --- | --- | --- | --- |
| 31, `leaderless` | 274 | 976 | 765 | 146 |
| 32, `advance-close` | 908 | 1,528 | 26 | 69 |
| 33, `witness` | 889 | 1,280 | 840 | 0 |

The best site had 3,600 to 6,800 successes. No replica stood by in either run of seed 33, so that row shows the variation between runs, which is as large as the gain.
In the simulator, with a clock 5 s ahead on unlimited links, the option reduced the seals in 25 s from seven to at most one.
A fair share of the budget for relays was not built. It would slow every site down for one cut.

## A site that is cut off from its delegate

In the simulator that site commits nothing, because its replica does not serve. A real router then sends its commands to another site. With `onetrip local --scheme leader` on ring7, Ireland led, and one client at each site wrote in a loop:

| Cut between Tokyo and Ireland | Longest time without a commit at Tokyo | Errors there | At the other sites | Refund of an expired hold, before | After |
| --- | --- | --- | --- | --- | --- |
| Both directions | 3.0 s | One `-UNKNOWN` | 0.5 s | None in 6 s | 0.3 s |
| To Ireland | 3.0 s | One `-UNKNOWN` | 0.5 s | None in 6 s | 0.5 s |
| From Ireland | 0.3 s | None | 0.3 s | None in 6 s | 0.3 s |

The 3 s belong to the write that was being forwarded, which waits for its timeout. Later writes took about 270 ms instead of 220.

So writes were never the problem, but Tokyo was also the coordinator, and a coordinator that does not serve runs no sweep. By the code it also moves no slots and compares no digests. The coordinator is now the first voter that reaches its origin.
The order of ballots is unchanged. A fallback scheme during such a cut would also spare the detour and the `-UNKNOWN`. It was not built: the planner would have to know of the cut, or it would switch back every second.

## Seed 750058868

The suspected cause is confirmed. At 1e4eb18 the seed has a window of 4 KiB and a flush every 5 ms. Site 3's unsent vote log for site 1 was 60 entries at 15 s, 262 at 25 s and 239 at 35 s, with the window full or nearly so.
A full window allowed a message only every 55 ms, so site 1 always saw a backlog and never became ready.

The fix changes the schedule, so it was turned on in the middle of the failing run instead. From 10, 15, 25 or 35 s, site 1 served 2.7 to 5.5 s later and the seed passed.
`TestVoteLogDrainsThroughFullWindow` fails with the old condition. Its first version did not: one burst of writes drains at any rate, and the backlog lasts only while every flush adds an entry.

## Finding 19: a stock of 9 in a restored backup

The test's fault is sufficient to explain it. `SCAN` omits an expired seat, so a read of the scanned keys does not refund it, and the stock is low until the sweep.
`TestRestoredHoldIsRefundedAfterScanOmitsIt` delays the last requests of a restore, and reads 9 before the sweep and 10 after it.

The promises' check was also run with an extra read straight after each restore (`-long -nodes-per-site 1 -seed 41 -rounds kill,pause,cut -duration 4m`). In 16 of 27 restores some total was below 10, and in none above.
In all 27 every stock then reached exactly 10. The backup of the finding was not kept, so that run itself cannot be examined.

## Not solved

- With a cut on saturated links, the simulator showed eight epochs in 5 s with the same live sites at 7d41f70. The cause was not isolated. At 9bd03db such runs had at most six epochs in 25 s.
- A replica whose clock is ahead stays a voter if there is no spare site, and many of its own site's writes then fail.
