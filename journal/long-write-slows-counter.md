# A long value in an `MSET` slows a counter's later writes

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** After an `MSET` of a counter and a value of 1 MB, 2,000 pipelined `DECR`s of the counter took 7.9 s instead of one round trip.

**Cause.** The node recorded the size of the whole write under its first key, and charged it to every later write of that key.

**Fix.** The size of a write of several keys goes to a second table, which only predicts replies. The `DECR`s now take 0.2 s.
A write that returns the counter's value, such as `GETSET`, is still charged until that key is read at that node.

**Cost.** 32 KiB a node, and two more table lookups for each read.

**Test.** `server.TestLongValueOfAnotherKeyDoesNotLimitWritesOfACounter`.
