# Where the time goes at full size

**At the full booking load a typical write takes 1.4 floors, but 12% of the writes are refused and the slowest 1% take over 7.5 floors, while 37% of the processors idle.**
The cause is the tail: a partition runs at the pace of its slowest replica.

## Method

Commit 6a67d0c6 on 35 shared virtual machines (AMD EPYC, 4 cores, 16 GiB), five at each of seven sites, with ring7's delays in the network and an MTU of 60,000. Each site has a generator on a further machine.
`scripts/hosts.py` ran the nodes with a cache of 3 GiB and tokens kept for 120 s. The load is `workloads/booking.json`: 150,000 writes and 400,000 reads a second, on 60 million keys.
`scripts/sample_host.py` recorded every machine once a second. Traffic passes through software tunnels on the machines' own cores, so these machines are slower than on a real network, and they differ in speed.
Each case is one run, in the order below. The booking figures are those of seconds 130 to 300, when tokens expire.

## The table

The shares are means over the 35 machines, in percent of their four cores, up to the 90% mark or over the steady load. Some ticks are in no state, so a row sums to about 99.

| | Preload of 60 million keys | Booking load, each write | Restart of all nodes under that load |
| --- | --- | --- | --- |
| Took | 79 s | 212 ms on average | 58 s until all serve; writes resume after 14 s, and reach 80% of the offered rate after 24 s |
| Limit | 37 s | 128 ms | 14 s |
| How the limit is counted | The processor time used, on cores that never idle. The disks were busy for 12 s | 1.03 floors, the [best latency with these conflicts](../../docs/performance.md#the-booking-workload) | The processor time used up to the 90% mark, on cores that never idle |
| Half had finished | Nodes 79 s, generators 69 s | Typical write 172 ms; median node's mean 201 ms | Open 13 s, serving 16.5 s |
| 90% had | Nodes 79 s, generators 79 s | Node's mean 268 ms | Open 16 s, serving 24 s |
| The last had | Nodes 79 s, generators 79 s | Slowest 1% above 939 ms, slowest 1,723 ms; node's mean 294 ms | Open 18 s, serving 58 s |
| Long tail | Under 1 s | 767 ms from the typical write to the slowest 1% | 33 s |
| The node computes | 32, with its system calls | 35 | 61, with the next three rows |
| It sends and receives | Not split; 37 MB/s | 2; 14 MB/s | 8 MB/s |
| It calls the disk | Not split; 107 MB/s, disk 15% busy | 2; 25 MB/s, disk 13% busy, syncs of 1.1 ms | 6 MB/s written, disk 12% busy |
| Tunnels, the kernel's network and the sampler | 15 | 19 | |
| Waits for the disk | 0.5 | 0.4 | 0.4 |
| Waits for its host (stolen) | 2.5, at most 22 | 3.0, at most 25 | 0.6, at most 8 |
| Idle: waits for other sites, or for admitted work | 49 | 37 | 37 |
| Why the last were last | They waited for the last generator. Singapore has the longest floor and was last, and Canada has the shortest and was first, at 59 s | Slower machines, and the others wait for them | More work: a late replica must execute faster than the load that it missed |

The first and third limits are those of today's code on this hardware, not rooflines. The [roofline](../design/booking-roofline.md) of a booking write is 11.3 µs at each replica; it took 59.
The split of the node's time comes from a profile of 15 s on each node, in which system calls on sockets were 5.6% of the samples and those on files 5.2%.
No stage dominates the rest: ordering 10%, execution 23%, the store's tables and flushes 19%, routing and parsing 15%, tokens 5%.

## The slowest replica sets the pace

Two thirds of the writes conflict on a show's counters, and so wait for every voter. The refusals of a partition follow the stolen time of its worst machine:

| Partition | Most stolen time of its seven machines, % | Refusals by its replicas a second | Mean write at its replicas, ms |
| --- | --- | --- | --- |
| 0 | 0.4 | 730 | 155 |
| 3 | 2.7 | 1,780 | 166 |
| 1 | 9.5 | 6,070 | 216 |
| 2 | 16 | 9,110 | 226 |
| 4 | 25 | 9,920 | 236 |

The forwarding nodes refuse about twice as many again. By single seconds, a partition whose machines all lost under 10% refused 2,200 commands, and one with a machine above 30% refused 12,000.
In 366 seconds a partition refused over 1,000. In 240 of them the replica with the oldest stable position was on one of five machines, of which four lost over 9% of their time.
The fifth lost 2%, so stolen time is not the only cause. No thread was saturated: the busiest ran for 23% of the time, and waited for a core for another 14%.
All seven sites kept voting, so the planner never left a slow one out. That is [row O5](../bugs/slow-replica-refuses-healthy-sites.md).

## Beyond the main job

| Offered | Writes answered a second | Typical and slowest 1%, ms | Errors | Checks |
| --- | --- | --- | --- | --- |
| The full rates, 300 s | 132,000 | 172, 939 | 23.4 million `-OVERLOADED`; 4,500 not sent | No wrong answer in 182 million calls. Inconclusive: one audit's `MGET` had no successful reply in a minute of retries |
| A twentieth, 25 s | 7,480, all | 133, 197 | None | Passed |
| Twice, 45 s | 166,000 | 210, 1,021 | 23.3 million `-OVERLOADED`; 156 not sent | Passed |
| The full rates with a tenth of carts, 45 s | 78,000 | 291, 1,213 | 11.7 million `-OVERLOADED`, 88 `-NOQUORUM`, 82 `-UNKNOWN`; 2,994 not sent | Passed |
| The full rates, and SIGKILL of all nodes for 5 s | 103,000 over 90 s | 165, 725 | Refusals and disconnections; 682 `-UNKNOWN`; 2,476 without a reply in 5 s | Passed, with no acknowledged write lost |

Afterwards `onetrip verify` found equal digests at all seven sites in each partition.

The hard cases that this showed:

- **One read can be refused for a minute.** The audit's key was readable at every site after the load. The benchmark does not report which errors it got, but `-OVERLOADED` was the only error reply that it counted.
- **Carts halve the throughput** with 30% of the processors idle, and they give the errors of [row O4](../bugs/carts-get-noquorum-with-a-majority.md).
- **Replies are late after a full restart.** 19 of 35 nodes logged that their replica's loop was blocked. The commands without a reply were all at Oregon, whose first node logged that and then nothing for 7 s.
- **A late replica catches up slowly.** That node then executed about 35,000 writes a second against 25,000 new ones, and voted 41 s after it had opened.

## What stands in the way

A typical write is within 1.35 times its limit, and the mean within 1.7. The slowest 1% are at six times their limit of 1.27 floors, and the processor time is at five times its roofline.
The machines are not busy, so less work for each would help least. First a slow voter must stop limiting its partition: partition 0, which had none, averaged 155 ms.
No speed work was done here. The cluster used 51 core-hours.
