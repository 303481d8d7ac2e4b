# Expiry by an interval

## Problem

The first release expired keys by the timestamp of the executing proposal, on a protocol clock that started at the earliest
possible time and never stepped forward ([its entry](protocol-clock.md)). An independent check restarted six of seven sites with one
wrong wall clock. A hold of 30 s ended after 4 s, once the seventh site's right clock met the late one. After a restart of every
node, a confirmation succeeded 26 s after its deadline. One number cannot be both a lower and an upper bound of the time.

## Choice

Each node bounds the true time from both sides, and each proposal carries those bounds. [Safety](../../docs/safety.md#expiry-time) has the
rules. The protocol clock now only orders proposals, so it may step forward freely, and lost its record, generations and start rules.

| Option, not built | Why not |
| --- | --- |
| Keep the timestamp as the time, and add a width | A retry's lead or one wrong protocol clock still moves both ends |
| One replicated time for each partition | Proposals on different keys execute in different orders, so all would have to conflict with it |
| The median of the acceptors' clocks | Replicas learn a commit from different sets of votes |
| Estimate each wall clock at the middle of the round trip | Early by half of a link's asymmetry. As a mutation it fails with 10 ms of jitter |
| Combine the newest sample of each site | Three clocks are repaired and three others break within one probe interval, and six samples are wrong. As a mutation the lower end is 2 h ahead |
| Exclude clocks that are known to be wrong, and lower f | Three clocks that are 5 ms off use up f, and a fourth then decides alone. Subtracting a known error has no such threshold |
| Advance a closed interval by the monotonic clock alone | Right for the lower end. The upper end is wrong after a suspend |
| Refuse relative deadlines while the interval is open | A bare majority must keep committing |
| The interval as fields of a proposal | It changes the log, message and archive formats, and the protocol core would know about expiry |

## Measurements

Seven processes on ring7, on a shared 32-core machine under other load. Times count from the request until `STALEGET` hid the seat.

| Case | Result |
| --- | --- |
| A hold of 500 ms at each site | Hidden after 613 to 662 ms: late by the site's own commit latency |
| A hold of 7 s, with every process stopped for 4 s | 7.13 s |
| A hold of 1 s, right after its node's wall clock stepped 2 h ahead | Answered after 0.61 s, hidden after 1.62 s |
| Four sites, one 2 h ahead. A hold of 1 s, and the clock is repaired 2 s later; three runs | Answered after 0.12 s, hidden 0.49 to 0.63 s after the repair |
| Every node restarts, and four sites with wrong clocks among them start first | First commit after 2.1 to 2.3 s |
| `BenchmarkStampPayload`, a hold's transaction | 133 to 149 ns at the client's site, and 11 bytes |
| The first release's binary with a clock five years late writes a hold of 20 s, and is killed and upgraded | Refunded after 20.3 s, with equal digests |

`TestIntervalContainsTheTrueTimeUnderRandomFaults` passed 1,000 seeds of the first version. The suite runs 60.

## Wrong guesses

**That setting deadlines from the upper end is enough.** Four sites with one clock 2 h ahead then hold a seat for 2 h, also after
the repair, which is worse than the first release. Hence provisional deadlines. A list in the origin's memory would be lost in a
crash. Counting the duration from the closing of the interval is late by the time that it was open, and remains as the fallback
when no node knows the origin's process.

The booking rounds of `test/promises` then found three defects of the settlement, in runs of about 100,000 operations:

| Found | Cause | Fix |
| --- | --- | --- |
| Two holds ended 2.0 and 4.2 s early | `PEXPIRE GT` from an open interval replaced a later true deadline, and was settled below it | The replaced deadline is a minimum |
| Two reads saw half of a hold | Each key got its own bound, milliseconds apart | One proposal for each start and slot |
| Eight reads saw a hold too late | The first fix made the other deadline's upper end the minimum, if another node had set it | One start for each process |

Two runs of eight such rounds, with 195,965 operations, then passed. The transfer tests found a fourth defect: between a restore and the
next sweep, `PTTL` reported a provisional deadline's minimum, which was 2 h too low. A read now computes the settlement itself.

**That a median offset survives a suspend.** The nine samples of a peer's monotonic clock were then wrong for seconds, and a
node had no upper end 2 s after it resumed. A sample that no delay explains now empties that window.

## Deadlines of the first release

They refer to a clock that could be late, by a bound that differs between nodes. A rewrite at start would differ between replicas,
which also stand at different positions. So such a record keeps row version 1, each proposal carries the highest bound that its node
has heard, and the first proposal that touches the record converts it. A payload without an interval writes version 1, so replicas
that executed it before and after the upgrade have equal rows. A loose bound makes those deadlines late.

## Counterexamples that remain

- A majority is suspended, and one node's wall clock stands still with it. That node has no evidence until probes arrive, and its
  peers' protocol clocks stood still too, so they accept its proposal. A relative deadline from that time is early. Only
  a sample that is taken after the request arrived excludes this, which costs each hold a second round trip. The alternative is
  for acceptors to reject a proposal whose upper end is far behind their lower end. [A later change](frozen-clocks.md) combines the two.
- After a [reboot](clock-holdover.md) of every node, a bare majority expires keys late if a clock is behind by less than the outage plus a minute.
  One that is further behind is [refuted by a stored bound](../reviews/review-of-replaced-tests.md#a-stored-bound).
- If f+1 wall clocks step ahead together, a running cluster follows them and expires keys. The first release did so only at a
  restart. It cannot be told from the repair of a majority that was behind.
