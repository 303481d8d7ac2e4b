# Overload on slow nodes

This continues [saturation.md](saturation.md), and replaces the throttle of [admission.md](admission.md).

Cluster figures are single runs of `scripts/interference.py overload`, on 16 cores of a machine with a load average of 30 to 130 from other work. They show error counts, and are weak evidence for rates.
Two runs at a load average near 300 starved the generator, and are left out. No run had a wrong answer; the checks of the first row below were inconclusive.

## The throttle

Seven slow machines had given 1 `-NOQUORUM`, 37 `-UNKNOWN` and 5,271 client timeouts in 30 minutes. A trace of starved local nodes showed steps of up to 1 s, which queued and shed over 10,000 operations.
The throttle passed a share of the commands, and doubled it in each tick without a refusal. A loop that is too slow to refuse therefore got the whole load.

A command now needs a credit, which only its reply returns. That needs no tick and no bounds on a share. The partition's short queue also lasts until it has been empty for 500 ms, not until 500 ms after a refusal.

| Case, one share offered | Version | `-NOQUORUM` | `-UNKNOWN` | No reply in 5 s |
| --- | --- | --- | --- | --- |
| Seven nodes on one core | Shares (8ef8396) | 218,838 | 28,265 | 1,137,410 |
| | Credits | 346 | 2,077 | 0 |
| | With the changes below (7cbbb0f) | 46 | 1,753 | 0 |
| Four cores; one node runs 10 ms of 150 | Shares | 2,116 | 64 | 113,595 |
| | Credits | 197 | 0 | 112,253 |
| Four cores; three nodes run 60 ms of 200 | Shares | 0 | 0 | 0 |
| | 7cbbb0f | 0 | 19 | 0 |
| Four cores; two nodes run 10 ms of 30 | 7cbbb0f | 0 | 0 | 0 |

So the target is not met in every case. On one core the load is about 50 times what is answered, and most unknown writes are from the first second: the limit at rest admits them before any delay shows.
A lower limit at rest would delay the opening of every sale, so it stays. The node with 10 ms of 150 probably cannot even parse its 16,000 commands a second; the script now gives it 30 ms.

My first emulation confined running nodes to few cores. They kept their 17 threads each, and failed far more than nodes that start there. The script now starts them confined.

## The name of a refusal

Saturated replicas miss each other's 200 ms timeout, and then answered `-NOQUORUM`. Such a refusal is now `-OVERLOADED` if a voter was saturated within a request's timeout, and a majority has sent a message within 1 s.
So is a read that the router gives up while it throttles. That corrects the message, and answers no more commands.

## Goodput and latency

The machine was too noisy to compare controllers, so these are from the model of seven loops in `partition/cluster_model_test.go`, over 11 s. The model has no network or disk.

| Change, by itself | Case | Before | After |
| --- | --- | --- | --- |
| Growth rises by 1% for each window without a delay | 700 ms of link delay at the start; share of the capacity | 0.58 | 0.87 |
| The slowest voter's delay ends that too | One site at a quarter of the capacity; share and p99 after 5 s | 0.84, 413 ms | 0.95, 322 ms |
| A third of the wait, while saturated and the demand rises | Twice and 1.24 times the capacity; p99 | 1,158 and 700 ms | 613 and 518 ms |
| Pacing of admissions (not kept) | p99 after 5 s | 227 to 442 ms | 233 to 361 ms; below the capacity, up to 94 ms more with the start |
| The age of the backlog as the signal (not kept) | With preemptions | | Up to 6% more answered, at a p99 about 40 ms higher |
| A decrease in proportion to the latency (not kept) | With slowdowns, over 19 s | | 1 to 7% more answered; one slow voter falls behind |

The p99 of an overload is that of its first second, in which the queue is still long. It cannot be short from the start, since a slowdown of 400 ms below the capacity must refuse nothing. A bulk load's demand is level, so it keeps the full wait.
With preemptions of 40 ms the second row costs recovery, 0.40 against 0.47 in the first row's case.

A real cluster still oscillates more than the model. Five sites at three shares answered 31,000 to 77,000 writes in single seconds, with the limit between 6,400 and 42,000 in cycles of about 3 s. A saturated loop answered less than one just below saturation.

## The link delay at the start was partly an artifact

Injected delay holds frames in the receive buffer, which the kernel sizes for loopback. At a step to three shares the senders saw link delays of up to 108 ms for 1.5 s, and with a buffer of 8 MiB up to 23 ms for 0.25 s.
Only links with injected delay get that buffer, so real networks gain nothing, and their slow start remains.
