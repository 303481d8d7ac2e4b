# One share on seven machines

## The question, written before the run

Seven nodes on one machine of 32 cores carry one steady share at 1.12 / 1.45 floors, with 1.6 cores a node. Seven machines of 4 cores did not:
they answered 28,400 of 30,000 writes/s at 237 ms in the first five minutes, and then declined. One machine cannot show why. There, a node borrows
idle cores for a flush, a compaction or a garbage collection, all nodes share one page cache and one speed, and no packet crosses a network.

1. With 12 million keys and expiring tokens, do seven such machines now carry one share? If not, which thread or device is the limit?
2. At that load, does a real power loss at one, two and all seven sites lose an acknowledged write, and how long do writes elsewhere take?

The smallest cluster for that has seven machines of 4 cores, and one for the generator, with no delay to any site, so that one checker sees every call.
