# `KEYS` and `DBSIZE` are refused when a partition is retired

**Found** by a model that reviewed the fixes of listings. 6a67d0c6 has it too.

**Symptom.** 18 clients polled `KEYS` and `DBSIZE` while each of three sites shrank from three nodes to two, without a fault. At the last step, one to six of them got `-NOQUORUM`, most after about 3 s, in 4 of 4 runs.

**Cause.** A cut that had begun before the retirement still needed that partition. By reading, a call to its stopped replica waits until the deadline, and a failed call ended the listing.

**Fix.** A node cancels an attempt once one of its partitions is retired, and takes another cut. Two further runs had no error.

**Cost.** A goroutine for each attempt, which checks the placement every 100 ms.

**Test.** `nodesim.TestListingsGetNoErrorWhileAPartitionIsRetired`, which failed with each of four seeds before.
