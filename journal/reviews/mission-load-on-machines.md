# The full load on separate machines

## The questions, written before the runs

One machine of 32 cores saturates at 125,000 to 142,000 booking writes a second on 35 nodes, and at about 250 nodes under a light load.
So it can answer none of these. The scripts were rehearsed on it with 14 nodes and seven generators.

1. **Do seven machines now carry one share?** [They did not](seven-machines.md), because one slow voter limited all, and a restart needed a snapshot.
   The fixes for both were tested only against simulated stalls. This takes seven machines of 4 cores and one generator, and decides how the next run is set up.
2. **Do 35 machines of 4 cores carry the booking workload over 60 million keys?** The target is the full rates for 15 minutes and twice them for 3, with none refused,
   within 0.04 / 0.2 floors of the same cluster at a twentieth of the load. What does a minute at four times them give? Does a power loss at one, two or all sites at the peak lose an acknowledged write?
   This takes those 35 machines and one generator a site.
3. **Do 994 nodes match 35,** with the same load on each partition? The target is within 0.05 / 0.3 floors, no `-UNKNOWN` without a fault, and no write elsewhere above 600 ms when a site is killed.
   Such a node needs about a quarter of a core and its tunnel about as much, so a machine of 8 cores takes twelve.

The third run did not take place, and the second was shorter than its question asks. Each case is one run, with tokens kept for 120 s.

## Seven machines, at 84a4cb3b

**No.** From second 180 to 300 they answered 24,500 writes/s at 1.68 / 6.74 floors, and refused the rest with `-OVERLOADED`. Every check passed.
Three machines lost 29 to 40% of their time to other guests, and a fourth 15%. This build has the restart fixes, but [none for slow voters](../design/stolen-time.md).

## 35 machines, at 73017dbe

**No.** They lost 2 to 32% of their time, 7% at the median. Every check passed in every case.

| Offered, on 60 million keys | Duration | Writes answered a second | Floors | Failed |
| --- | --- | --- | --- | --- |
| A twentieth | 20 s | 7,500 | 1.12 / 1.41 | None |
| The full rates | 180 s | 138,700 | 1.56 / 6.56 | 8% `-OVERLOADED`; 676 not sent |
| Twice | 20 s | 236,000 | 2.43 / 8.97, with the next row | 25% |
| Four times | 20 s | 207,000 | | 69%; 20 `-UNKNOWN` in both rows |

482090b answered 141,000 and 149,000 at the full and the double rates, on other machines. The same cluster answered 236,000 writes/s, yet refused 8% of 150,000.
So average capacity is not the limit at the full rates. That fits a slow voter that throttles its partition for some seconds at a time, which was not traced here.

The power losses ran at the full rates on a new cluster without the preload, because the disks that can lose unsynced writes are too small for a snapshot of 12 million keys.
One site was off for 10 s, then two, then all seven for about 6 s. **No acknowledged write was lost and no answer was wrong,** in 13.5 million writes.
Writes elsewhere took up to 1.9 s, against 1.5 s before the first fault. The former rate was back about 8 s after the last restart.
No command timed out, but these stores were small, so the known issue about late replies stays. Digests were not compared.

The two clusters used 58 core-hours. The first was idle for about 29 minutes, which wasted 17 of them.
