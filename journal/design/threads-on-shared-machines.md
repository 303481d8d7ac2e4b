# Threads and wake-ups on shared machines

## The question

A write costs 38 µs on the shared machines, against about 27 on an idle one, and a node there [saturates at two of its four cores](run-queue-waits.md).
Which functions cost more there, and do fewer workers, rarer polls or longer batches gain there what they did not gain on one machine?
Seven machines of 4 cores with one partition, and a small generator at each site, give a node the work that it has at full size.
The machines differ too much to compare with each other, so every node changes its variant every 8 s.

## The second question

The replicas' backlog rose by 150 to 560 ms in some seconds with a flush of the store. Does a lower priority of the flushing thread, or a paced flush, remove that?
Three machines with a generator each suffice. Each flush takes the next variant, and redirection is off.
