# A pipeline that alternates `EXISTS` and `SUNION` is refused

**Found** by a model that reviewed [the order of snapshots](later-mget-sees-earlier-state.md). That fix caused it.

**Symptom.** On an idle cluster with round trips of 100 ms, one connection pipelined `EXISTS {s}1 a b` and `SUNION {s}1 {s}2` in turn. A pipeline is promised to be slowed without errors.

| Pairs | At 6a67d0c6 | With the fix |
| --- | --- | --- |
| 500 | 0.2 s | 0.7 s |
| 1,000 | 0.2 s | 0.8 s, and 487 `-OVERLOADED` in 3 of 3 runs |
| 3,000 | 0.3 s | 2.9 s, and over 3,000 `-OVERLOADED` in 2 of 2 runs |

Without the common key nothing was refused. A stream of 1,000 commands a second, of which each twentieth was the `SUNION`, had two thirds refused in one of two runs on starved processors.

**Cause.** A later read of several keys that could not be split turned the reads before it into transactions across partitions. The connection counted them as reads,
so they exceeded the replica's window of 512 for the common key. A write in place of the `SUNION` converts them in the same way, as the manual says.

**Fix.** Any later read of several keys in one slot is watched, as a dependent `MGET` is, with the whole read as its only part. A watch goes by declared keys, so it covers collections, also at replicas of 05be01f4.
Letting converted reads wait for the window was not built, since they would still cost a proposal each.

**Cost.** Such a read waits for one more hop inside its site.

**Tests.** `nodesim.TestPipelineOfAlternatingExistsAndSunionGetsNoError` and `router.TestSnapshotOfOnePartitionFollowsThatOfAnEarlierRead`. The latter replaces a test of the conversion.

## With a writer

**Fixed.** A model that reviewed the fix found that the same pipeline is still refused while another client writes `{s}2`, which is no key of the `EXISTS`.
With 20 writes a second, on real processes:

| Pairs | Now, errors in each run | 05be01f4 |
| --- | --- | --- |
| 500 | 0, 0 | 0 |
| 1,000 | 487, 487, 487, 0 | 0 |
| 3,000 | 2,946 to 3,812 in four runs, after 2.8 s. Up to 595 are `-NOQUORUM`, the others `-OVERLOADED` | 0, after 0.2 s |

Writes of an unrelated key cause no error. An `MGET` in place of the `EXISTS` is refused too, and at 05be01f4 it is not, even after a transaction across partitions.

The write fails the watch of the `SUNION`, and `repeatConnectedReads` then converts its predecessors as well as its successors. Their keys have not changed.
Repeating only the changed read and its successors would spare the earlier reads, but most of such a pipeline are successors. Converted reads would have to wait for the window. Neither was attempted.
Such reads are now [repeated as one transaction](chained-reads-are-refused.md#the-fix).

A pipeline of 1,000 `MGET a b` alone also gets 345 to 552 errors while `a` is written, as the manual's limits of hot keys allow. At 05be01f4 that showed only once the cluster had run a transaction across partitions.

**Test.** `nodesim.TestPipelineOfExistsAndSunionGetsNoErrorWhileASetIsWritten`.
