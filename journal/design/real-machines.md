# Runs on real machines

All machines were virtual, on shared hosts, with ring7's delays set in the network and traffic through software tunnels on their own cores. A
client's hop to its node added about 2 ms. Machines lost from 1% to over 50% of their busy time to other guests, and that changed from minute to minute.

## Faults

Seven machines of 2 cores with one node each, a generator at each site, the on-sale at scale 0.01 for 330 s (0f2a930). Every key was checked:
2.5 million operations, no wrong answer, and equal digests afterwards.

| Fault | Slowest write at an unaffected site | What happened |
| --- | --- | --- |
| Power loss at one site, dropping unsynced writes | 574 ms | It served within a second of its restart |
| At two sites, 0.4 s apart | 632 ms | |
| At all seven | | Writes resumed 1.4 s after the restart |
| Three sites cut from four, 10 s | 548 ms | The three refused, and served 2 s after the heal |
| A one-way cut from one site to three | Under 450 ms | No command failed |
| 5% packet loss at one site | Under 450 ms | 631 ms there; no command failed |
| A disk of 100 operations/s | Under 450 ms | The replica stood by after 2 s and returned after the fault; no command failed |
| A full disk | 513 ms | The node stopped with "no space left on device", and rejoined once there was room |
| Wall clocks stepped by +3 h and -5 h at two sites, and back | Under 450 ms | No command failed |
| A machine destroyed, and replaced by an empty one | 505 ms | Its own clients timed out; it served within a second of its start |

A second run, at 08d0dd5 and for 290 s, was harsher by accident. After the power loss at all sites, `scripts/hosts.py` failed on three empty PID files, so the partition, 5% loss, slow disk, full disk and
stepped clocks all hit a bare majority. It refused commands whenever that majority was broken, and failed many during the loss, with CUBIC and before the fix of the repeated seals. 1.8 million operations had no wrong
answer, and the replaced machine served again. The digests were not compared.

A third run, at 40180ee with an MTU of 1,500 and for 295 s, had all ten faults on all seven sites. Its 2.3 million operations had no wrong answer, and the seven digests were equal afterwards. The slowest write at an
unaffected site took 466 ms after one power loss, 600 ms after two, 527 ms in the partition, 353 ms with the full disk and 483 ms with the destroyed machine. No command failed under the one-way cut, the packet loss, the slow disk or the
stepped clocks. After the power loss at all sites, writes resumed about 2 s after the restart.

## Scale

98 machines of 8 cores for the nodes and 14 for generators (0292308), with the on-sale scaled so that each partition gets the same load.
The figures are in `docs/performance.md`. Nothing that was measured grows with the cluster: CPU for each write, connections, memory and idle CPU a node are the same at 35,
252 and 994 nodes, and start-up goes from 4 to 7 s.

The latency target was missed: 1.26 floors at 994 nodes, and 1.17 at a quarter of that load, against 1.14 for 35 and 252 nodes on the same machines.
The machines were 40% idle, but lost 8 to 9% of their time to other guests, and 7 to 10 of the 98 lost over 20%. A write waits for all seven replicas, so about half
of the partitions had such a machine. The standby does not cover stalls this short. In the run that killed a site, one generator's machine was starved (lateness of 0.8 s at p99), and its timeouts say nothing about the nodes.

A partition with 1,000 writes/s costs a quarter of a core at each replica, nearly all of it for flushes. So 994 nodes use eight times the CPU of 35 for the same
total load, and a cluster should have no more partitions than its load needs.

The explanation by stolen time alone was incomplete: these runs also had [BBR's stalls](congestion-control.md). With CUBIC, 35 and 252 nodes took 1.098 and 1.132 floors. Two more clusters of 994 followed:

| Generators a site | At the clients | At the replicas | Start-up | A killed site serves after |
| --- | --- | --- | --- | --- |
| One | 7.1 / 34, and 1.5 million timeouts; two more runs alike | 1.054 | 13.6 s | 4.0 s |
| Four | 1.26 / 3.7 to 1.37 / 5.0 | 1.079 | 12.0 s | 12.8 s |

The first was my mistake: the earlier run had two generators a site. With 142 nodes nothing is batched, so one machine sent and received 79,000 commands a second as single packets through its tunnel. In the second, one
machine lost 74% of its time, and the slowest writes and the `-UNKNOWN` replies were far worse than before. I did not establish that this machine was their only cause, nor why start-up took twice as long as
before; first faults on huge pages are a candidate.

## Catching up at the full load

A node that was down for 20 s needed a whole snapshot, because only 96 MiB of log, 11 s, was kept for it and a restart alone took 10 s. The limit is now an eighth of the
row table's, 380 MiB by default (0a1572f). The snapshot itself took 49 to 107 s, depending on its source, and the log that had to follow it was gone by then;
see [the archive](proposal-archive.md).

## Wrong guesses

- The first three comparisons of settings on seven machines were worthless, because one machine was starved at random times. Stolen time must be read first.
- Taking the nearest source for a snapshot was expected to halve the transfer. It took longer, because that machine was a starved one. Only a stream that carries the later
  checkpoints made the duration irrelevant.
- A first run of ten minutes was stopped after 7.5 to repeat it on newer code, and the repeat never started, because that code also had a new payload
  format and refused the data. The published run is the third attempt, and the only complete one.

## Overload on 35 machines

At four times the rates, six sites behaved as designed. In the seventh, the replica of the partition with the hottest keys stood by. Its delay then no longer
throttled the others, so it fell behind, and its node still had to read, forward and refuse 60,000 commands a second. Commands there went unanswered for over 5 s. The cause and the fix are in
[admission.md](admission.md#a-starved-node-under-overload).

## Ten minutes on 35 machines, with prefetching

At 058babb the full load took 1.105 / 1.29 floors and 0.178 CPU seconds per 1,000 writes, against 1.133 / 1.62 and 0.21 before. That is one run on other machines, which also lost less time: 3% at the median. So it does not
show how much [prefetching](cache-misses.md) gave. The replicas measured 1.054. With a generator on each node's own machine, and so no tunnel before the node, seven machines at the same load each took 130 to 133 ms, or 1.05 to 1.07 floors.

## Choosing quiet machines does not work

I probed 62 machines for 20 s and kept 35 that lost almost no time. Five minutes later three of those lost 37 to 61%, to a Python loop as much as to the node. Stolen time moves between
machines within minutes.
