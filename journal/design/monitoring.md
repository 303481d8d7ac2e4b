# Monitoring without slowing the event loop or the cluster

## Recording latency

Every operation needs two histogram updates (milliseconds and floors) on a node's one thread. All figures are from an
AMD EPYC with 32 cores at a load average of 55 to 90, so they are high and noisy. Each row is five runs.

| Option | ns an operation |
| --- | --- |
| Two `prometheus.Histogram.Observe` calls, with the same buckets | 68 to 74 |
| Plain log-linear histograms owned by the loop, indexed by the bits of the float | 6.4 to 10.0 |
| The same with key sampling and publishing, at 200,000 operations/s a partition | 12.1 to 14.7 |
| The same at 16,000 operations/s, where the fixed costs weigh more | 17.0 to 23.1 |

One clock reading took 32 to 34 ns, so latency is the difference of two readings that the loop takes for each step anyway.
The goal was "a few nanoseconds", and the total misses it. At 16,000 operations/s it is 0.03% of a core, so I stopped.
Deriving the floors histogram from the other one when publishing would save one update, but a bucket is 3% wide,
which is as much as the whole distance from the floor that the metric is there to show.

The old counters had a partition label and counted refusals at the replica. A site with fewer nodes than partitions
would have had series in proportion to the cluster, and the router's own `-NOQUORUM` was not counted at all. Now partitions
add to shared totals, and refusals are counted where replies are written.

## Hot keys

A fixed sampling rate either sees nothing in a demo or costs more under load. The rate therefore adapts to about 32 samples
in 100 ms, with random gaps. The sketch is 2,048 entries with a majority vote in each, so a sample touches one entry and
copies a name only when the entry changes hands. I did not build the alternative, a Space-Saving heap.

With 14 nodes at 3,000 writes/s and 8,000 reads/s, the benchmark counted 68 reads/s on its hottest key over the run. One
reading of the page showed 76, and totals of 3,036 writes/s and 8,054 reads/s against 2,994 and 8,002.

## The page's load

`/status` calls one replica of each partition for each request: 142 calls for each viewer and refresh. Asking only the
node's own peers would be cheap, but it would miss the hot keys of all other partitions. The page instead shares one round of at
most five calls a site among all viewers, and rotates through larger sites from staggered starting points. With 14 nodes a
round took 6 to 8 ms, and a request that shared it 1 ms. The schedule for 994 nodes was tested with stand-in nodes only.

## Alert rules

Unit tests with invented series cannot show that label matching works on real ones. Prometheus 2.42 therefore scraped a secure
cluster of seven nodes with the example configuration. No alert was pending while it was healthy. 15 s after three sites
were killed and one clock was moved by 500 ms, exactly these were pending: node down (3), link down (12), site not voting,
quorum at risk and clock skew.
