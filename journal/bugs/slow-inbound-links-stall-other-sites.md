# One site's slow inbound links give `-UNKNOWN` at the other sites

A model found it in the history of a run of the limited links that passed its checks.

## How it showed

`test/promises -long -nodes-per-site 1 -seed 13 -rounds limit-inbound-kill` limited Milan's inbound links to 125 kB/s under `leaderless`, while every site was overloaded.
About 350 commands that five other sites received in the next 4 s got `-UNKNOWN`. Milan stood by after about 3 s, and all sites had committed again after 5.9 s. No answer was wrong.

The simulator shows it with no shortage of processors. There, each site's inbound links in turn fell to 50 kB/s:

| Scheme | Choices of the slow site with an unknown outcome at another site |
| --- | --- |
| `leaderless` | 7 of 7 |
| `fixed-quorum` | 4 of 7 |
| `leader` | 1 of 7 |
| `advance-close` | 0 of 7 |

## Cause

The slow site's own messages arrive on time, so it does not count as failed. It receives proposals late, and a scheme that needs its votes advances at the rate of its links.
In the simulator at 125 kB/s the stable position advanced by about 30 ms every 250 ms. By the code, each advance restarts the stall timeout, so no seal begins.
The site stopped serving after about 4 s, and a request times out after 2.5 s.

## Fix

A seal alone is not enough: at 50 kB/s the next epoch began after about 1 s, kept the slow site, and stalled too. Nor is a standby, since the old epoch still waits for the site's votes.

A replica now stands by as soon as most voters' data has waited 500 ms for it, and the others seal an epoch whose leaving voter has a backlog on its link.
With four schemes, each slow site and 50, 125 and 500 kB/s, all 84 runs answered every write elsewhere, the slowest after 1.7 s.

The first version compared the inbound wait with the outbound one. When all links were slow, a site that had sent its own burst then stood by. It now compares the proposals that it lacks with those that the other voters lack.
A leader lacks none, so it stands by if its own data does not wait.

The cost is a standby of at least 4 s after an inbound stall of about 0.6 s, where 2 s were needed before.

## Tests

`TestSuddenInboundBandwidthLossGivesNoUnknownOutcomeElsewhere` in `internal/sim` had 868 unknown outcomes in 1,200 writes. `TestLeaderWithSlowInboundLinksIsReplacedWithoutAnError` covers a delegate.
