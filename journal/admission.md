# Admission under overload

## Problem

With only fixed bounds (65,536 requests a replica), overload filled every queue until requests timed out. One round
of the event loop then took longer than the silence timeout, so sites suspected each other.

## Options

Ring7, seven nodes pinned to seven cores, the on-sale for 10 s, one run each, on a machine with a load average of 17 to
35 from other work. Those cores serve about 190,000 operations/s. Scale 0.4 offers 220,000 and scale 0.8 offers 440,000.

| Variant | 0.4: answered/s, refused | 0.8: answered/s | 0.8: `-UNKNOWN` | Epochs |
| --- | --- | --- | --- | --- |
| Fixed bounds only | not run | 195,000, at a mean of 1.9 s for writes | 237,000 | 12 |
| Refuse at once above a limit that falls by 1/8 while the loop is saturated (9b6eca4) | 187,000, 15% | 132,000; 190,000 in a second run | 62,000 | 13 |
| Wait up to 1 s above a limit of 350 ms times the throughput (7dba237) | 216,000, 2% | 85,000 | 75,000 | 21 |
| Wait up to 1 s above the limit that falls by 1/8 | 181,000, 18% | 110,000, and 50,000 in the last second | 0 | 3 |

No run had a wrong answer. Saturation is measured as the time between the loop's steps. Latency would be the wrong
signal: it also rises when a site fails, and nothing should be refused then.

## Choice

The last. It is the only one that answered every request definitely, and waiting means that a bulk load on a few
connections slows down instead of failing.

**It misses the goal of 80% of peak goodput** at twice the capacity. Reading and refusing a request took about a quarter
of the node's CPU, which keeps the loop looking saturated, so the limit sinks to its minimum. The root cause is that
client connections and replication share one run queue. The next step is to run the partition loop and the peer
connections first, and to take the signal from how long client connections wait for their turn.
