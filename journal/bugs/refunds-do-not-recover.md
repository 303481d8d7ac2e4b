# Refunds stay late after a spike

After a spike of 10 s, refunds fell 20 to 35 s behind and stayed there, so free seats counted as sold. No metric showed it. The target is at most 2 s at any admitted load.

## Cause

A backlog enabled a second search, which lets refunds pass expired keys without any. In each scan it visited all of its pending rows, and searched all collected runs for each. So the sweep was slower with a backlog than without.

## Options

| Option | Verdict |
| --- | --- |
| An index of its own for keys with refunds | Not built. It changes the digests, so it helps only after a finalization, and old rows need the search anyway |
| One cursor that always runs, with a queue for retries and late rows | Chosen. It reads each row once, and the mode is gone. It costs one more read of each expired record at the coordinator: 7% of that node's CPU at saturation |
| The tombstones' share of a scan for a backlog of refunds | Chosen, and measured only together with the cursor |
| The highest cost limit while refunds are over 0.75 s late | Chosen. Otherwise the limit follows the clients' window, which a saturated coordinator shrinks most |
| Twice that limit | Rejected. Its one run had 79,000 `-NOQUORUM` and a delay of 8.8 s |
| Counting a scan that its time limit ends as a backlog | Rejected. Its one run was no better |

## Measurements

Three nodes and the generator share three cores of a busy machine. Two-seat holds expire after 10 s. 30,000 a second are offered, and 135,000 for 26 s, of which the cluster takes about 50,000.
The delay is that of a probe hold, polled every 0.25 s at another site. Each figure is the highest of one run.

| Version | Flow control | Delay |
| --- | --- | --- |
| 06045ccd | The limiter | 43.8 s, and rising |
| The cursor | The limiter | 1.5 s |
| The cursor | The window, before its last tuning | 2.8 s |
| Also the highest cost limit | The same | 2.1, 2.5 and 1.6 s |
| Also the rejected time limit | The same | 3.2 s |

With the cursor, each run was back under 1 s by the end. The reported case, 25,500 a second with 60,000 for 10 s, had at most 1.4 s.

Keys with refunds now have proposals of their own. So `TestPartitionServesOtherKeysWhileItsPartnerHasNoMajority` gives its blocked key a refund, to keep it in the proposal of the hold that must pass it.

## What remains

The target is missed by up to a second at saturation. A trace of the scans shows why: the sweep has 32,768 units in flight at a latency of 250 ms, which is 98,000 keys a second, and equals what the clients were admitted.
The coordinator's own delay is then 100 to 300 ms, but the majority's is mostly under 20 ms, so the other sites lower nothing. Likewise, faster machines can admit more than the 80,000 holds a second that this limit sweeps at 124 ms.

To close it, put `hasLateRefunds` into a flag of the coordinator's message header, and count that as an excess in every site's window. It needs a floor: a million holds with one deadline, or the rows of paused slots, set the flag
for long, and stopping the clients would not help those. Alternatively, let each site sweep a share of the slots, which also spreads the 19% of the coordinator's CPU that the scans take.
