# A silent site stayed live for up to 1.25 s

**Found by** a model that compared the manual with that of 387382e.

**Symptom.** A site that had paused twice for 1.1 s still counted as connected 600 ms after its crash. The manual promises 200 ms.

**Cause.** [Work on latency](../design/peer-delay.md) added a peer's recurring stalls and its round trip to the silence timeout, so that a site with long pauses could keep voting.

**Fix.** Both additions are undone. So is the rule that held back proposals while a majority depended on them. The parts of a long message still count as arrivals,
as in 387382e, but each must again follow the previous one within 200 ms instead of a round.

A site that paused for 200 ms each second then caused an epoch with the same voters each second, since it returned during the ballot's first phase.
Such a ballot is now withdrawn. `TestStutterAtSingaporeKeepsOtherSitesNearFloor` fails without that.

**Cost.** A site that keeps pausing for longer is excluded and admitted in turn, with the growing hold-down. Other sites' operations in the simulator, as mean / p99 in floors:

| Pauses | Before, writes once `auto` had switched | Now, the first 14 s | Slowest now |
| --- | --- | --- | --- |
| Tokyo, 500 ms in 2 s | 1.03 / 1.30 | 1.11 / 2.10 | 263 ms |
| Singapore, 100 ms in 300 ms, which stands by | Not recorded | 1.06 / 1.26 | 200 ms |
| Ireland, 200 ms in 1 s | 1.04 / 1.54 | 1.05 / 1.75 | 284 ms |
| Oregon, 1 s in 4 s | 1.07 / 1.56 | 1.14 / 2.26 | 305 ms |

A retransmission on a link with a round trip above 175 ms can again make that link [count as cut](retransmissions-exclude-distant-sites.md) for a moment.

**Tests.** `sim.TestRecurringStallsDoNotExtendSilenceTimeout` and `TestLongRoundTripDoesNotExtendSilenceTimeout`.
`TestStutterCostsNoMoreThanAnyMajority` had required that those three patterns cause no epoch. They moved to `TestSiteWithLongPausesLeavesAndCostsNoMoreThanCrash`, and
pauses of 160 ms took their place under the same bounds.

**Not solved.** In about a third of the seeds of `nodesim.TestStutterAtSingaporeKeepsBookingsElsewhereNearFloor`, the first pauses raise the probes' median round trip to Singapore.
The first scheme then costs 5% more, until the next switch. The mean is up to 1.074 floors instead of 1.06, against a limit of 1.08. Neither subtracting stalls from the jitter
nor counting a burst of replies once changed that.
