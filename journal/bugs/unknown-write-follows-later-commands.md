# An `-UNKNOWN` write followed later commands, with right clocks

Row L2: `unknown_write_follows_future_piece` and `read_overtakes_unknown_write`. A model tester found both.

| Symptom | Cause |
| --- | --- |
| A write that got `-UNKNOWN` overwrote one that was sent and acknowledged afterwards | The deadline was compared with the clock, the offset and the lead. But a proposal gets a timestamp above its stream's horizon, which a piece had put a second ahead |
| A `GET` after the `-UNKNOWN` returned null, and the write then committed | A barrier names only what a majority holds. The attempt was still in transit |

## Fix

The origin compares the final timestamp with the deadline, on every lane, and voids a late proposal by rule 8. The client's site also includes the horizon that it knows, so it usually refuses instead.

A write's timestamp must be 250 ms before its deadline. A client's barrier read waits until every stream's horizon is at most 250 ms older than the barrier, and then for the proposals on its keys up to there.
So the read waits for the same evidence as a later write, which every census respects. Nothing is stored or sent for this, so it applies once both nodes run this release.

The replica also keeps a router's deadline by its protocol clock. After a freeze of its machine, the step of that clock ends the retries. That is a part of row L13.

## Cost

No attempt of a write starts in the last 250 ms, so such a write gets `-NOQUORUM`. A read waits longer only while a site's closes are more than 250 ms and the barrier's round trip late, as writes then do.
In the simulator on ring7, the slowest read during a site's crash or cut took 244 and 271 ms for two sites, instead of 179 and 177 ms. A pause of 150 ms added nothing.
A reader whose protocol clock is ahead by more than that waits for the difference.

## Options that I rejected, by reasoning

| Option | Gap |
| --- | --- |
| Send `-UNKNOWN` only once a majority holds or excludes the attempt | A site that is cut off must still reply, and so must a router whose replica has failed |
| Voters reject a proposal after its deadline | It needs a new field. A census that has not logged those rejections still commits the proposal |

My first version applied the protocol clock's deadline and the wait to every request. Over a dozen unit tests failed, whose harness advances that clock by minutes. Both now apply only to a request with a router's deadline, which also keeps backups and slot moves independent of clocks.

## A protocol clock that is ahead

A site whose clock was ahead converted the deadline by that clock, so its write followed the later commands of other sites. The site now also converts it by a time that a majority's clocks have reached.
Each peer's header gives a lower bound of its clock, whatever the delay. In a leased epoch the true time counts too, since local reads use that. With at most f clocks ahead, the timestamp is then before the deadline by a right clock.

The [earlier argument](unknown-write-takes-effect-late.md#why-the-rest-has-no-fix) assumed that such a site's writes must commit. They now get `-NOQUORUM` once its lead exceeds their remaining time, and needed that long to execute before.
With right clocks, the last attempt of a write starts earlier by the one-way delay from a majority.

`TestRandomFaultsWithDeadlines` then found an outage. A site whose closes were far ahead started no attempt, and only an attempt's timeout caused a seal, so it refused writes until the clocks reached those closes.
A refusal for that reason now causes the seal (`TestClockCorrectionWithoutProposalUnblocksSite`).

## A frozen node

A node whose clocks had stood still took a forwarded write's lease and deadline for valid. That is harmless while its protocol clock is as far behind, since the timestamp then precedes the deadline. But a probe could step that clock first.
A step now ends the node's leases, and only a message that echoes a later one renews them. The replica returns the writes meanwhile, so a step costs each forwarded request in flight another hop.

`TestLeaseEndsByUnknownReplyIfItsClockStandsStill` had required an abandoned write before any input, which no node can know. It now requires that from the step on.

## A frozen middle node

The middle node of a fallback route could freeze, hear the next hop again, and then pass on a write with a deadline that was late by the freeze. The sender had converted that deadline by a message from before the freeze,
and the middle node converted it again by an offset from after it. No step of its protocol clock had to precede that, because it exchanges no probes with the next hop.

It now keeps the offsets of its links inside the site for 3.1 s, and uses the one that it had when it sent the message which the write's header echoes. A queued batch keeps that offset too.
If the link is newer than that message, it returns the write to its sender. No freeze has to be detected, and nothing new is sent.
Resetting the links on a detected freeze was rejected, since that gives `-UNKNOWN` to all forwarded writes in flight.

The cost is one comparison for each message inside a site and each forwarded request. After a freeze, the next hop refuses the writes that it has made too late.
A write is also returned for one round trip after the link inside the site was reset. The tests are `TestWriteIsNotPassedOnAfterFreezeBeyondItsUnknownReply` and `TestQueuedWriteKeepsItsDeadlineAcrossFreeze`.

## A reader whose clock is behind

A read took the timestamp through which it waits from its own clock, so after a freeze it missed a write in transit. Its barrier's replies show that: each has its sender's clock, read at most the barrier's age earlier.
If they prove that every other replier's clock was ahead when the barrier was sent, the read takes that timestamp from the earliest of them. A lag below the delay of a reply stays unseen.
Right clocks give no such proof, so the cost is one comparison for each barrier. The test is `TestRule7ReadWhoseClockIsBehindFollowsUnknownWrite`.

## What remains

A later write from a site whose protocol clock is behind can precede the write (`TestRule7UnknownWritePrecedesLaterWriteWhoseClockIsBehind`). That clock steps at the next probe from one that is 250 ms ahead, so this takes a freeze or delayed probes.
The other sites reject a timestamp below their closes, but a seal can commit it. The documents exclude this case from their promise, and `RESOLVE` orders such a write whatever the clocks do.

No protocol excludes it for all freezes. Assume that with right clocks a write is acknowledged on the replies of its nearest majority to its first message, that every write is answered within 4 s, and that any connected majority serves.
Of seven sites, the nearest majority of t is t, a, b and x. That of w is w, a, b and x. Sites d and e get no message about these writes until the end.
Site t appends T to a key, and w appends W before it has heard of T.

| | Run 1 | Run 2 |
| --- | --- | --- |
| 0 s | T is sent, and acknowledged | Site x fails. Sites t, a and b freeze |
| 0.3 s | W is sent, and acknowledged. Sites t, w and x fail, and a and b freeze for 10 s | W is sent, and its messages wait |
| 4.3 s | | W has got `-UNKNOWN`, and w fails |
| 10 s | | The three resume, and T is sent. Sites a and b receive T, and W 0.3 s later. Site t fails |
| 11 s | Sites a, b, d and e meet, and read the key | The same |

The other messages of t, w and x are lost. The four then have had the same messages at the same clock readings. In run 1 they must reply TW, so they do in run 2, where T was sent after the `-UNKNOWN`.

That proof takes three frozen sites. Against a single one, rules T9 and T13 could cover every write: a voter rejects a timestamp that its clock has passed by 250 ms, and a seal needs another site's acceptance.
Every write that a link or a queue delays by that much would then take two more round trips, and the write's site would log and send one more entry.

A later attempt built the voter's half: it rejects another site's write if, on arrival, its clock has passed the timestamp by the margin of rule 7. That passed the test above, and failed ten other tests of `internal/testing/sim`, so it was undone.

| Test, with right clocks unless stated | Result |
| --- | --- |
| `TestRetransmissionsStartNoEpoch`, at round trips of 600 ms with 1% loss | 246 of 1,250 writes failed |
| `TestRetransmissionsOnLongLinksFailNoWrite`, at 500 ms | 33 of 2,505 failed |
| `TestCrashOfNeededSiteOnLongLinksFailsNoCommandElsewhere`, under `leader` | 98 of 218 failed |
| `TestDefaultLimitsFitAnyRoundTrip`, at 600 ms without loss | The slowest write after a planned switch took 1.84 s, where 1.3 s is the limit |
| `TestBurstOnSlowLinksIsSentOnlyOnce` and `TestBurstOnSlowLinksDoesNotBlockLaterWrites` | A write had no acknowledgement within 3 s |
| `TestBareMajorityCommitsWithOneClockAhead`, with one voter an hour ahead | The first write got `-NOQUORUM` |

A voter cannot tell a sender that was frozen for 300 ms from a message that was delayed for as long. Both have the same content, echoes included, and arrive at the same time. So any such rule also rejects every write that one retransmission delays.
The write's site could raise its timestamp to the clocks in its peers' latest headers. By reasoning, that would pass the test, whose clock stays behind while messages arrive, but not help a site that has heard nothing since its freeze. It was not built.

A change of epoch had [further gaps](unknown-write-follows-earlier-epoch.md).

## Tests

`sim/timeout_order_test.go` and `TestRule7WriteIsNotRetriedAfterFreezeBeyondItsDeadline`, with a mutation for each rule.
