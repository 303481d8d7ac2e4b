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
