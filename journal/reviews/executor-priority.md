# Review of the executor's batches, priority and fingerprints

This covers ecaf3344, 4f8f735b, 1e47b134, 337cf739 and 52b4523e. It found no wrong answer. The real processes shared a heavily loaded machine, so their timing says little.

| Check | Result |
| --- | --- |
| Order and starvation, by reading | A proposal still has to lead the queues of its keys. Each batch begins with the 64 lowest positions of both heaps, so a postponed one cannot starve |
| The short tests of package `command`, with each precomputed fingerprint compared with a replica's own | 6,852 equal: 5,004 single commands and 1,848 transactions |
| Race detector: three sites, 600 writes a second and pipelines of 800 commands, 70 s; then two partitions with 10% carts, 30 s | No report; equal digests |
| Seven sites, 21,000 writes a second for 30 s, load average about 75 | 5% `-OVERLOADED`, no other error, equal digests. An earlier run's 2,800 `-NOQUORUM` and `-UNKNOWN` remain unexplained |

Retries across releases and the copying of frames were only read. The review missed that 337cf739 and 52b4523e made `TestSlowestSiteCommitsDuringABulkLoadElsewhere` fail. Both were reverted after these runs.

## Changed tests

- The simulator let a checkpoint with any suspended proposal lack any write. Each missing write now needs its own suspended row.
- The check of global order is unchanged for one partition. With several, `isLate` exempts any position up to the stable one while anything is suspended. That is wider than needed, and remains.
- The three deleted tests of split reads covered a split that no longer exists. The five rewritten ones check the same deadline, order and memory bound.
- The test of the sweep window only reads another queue.
- The mutant of rule S3 is the same, with a unit test. The tombstone mutant is a different one, so no mutant covers the loader's placeholder layer.

## Refusals at the start of a partner's outage

They did not repeat in nine loads of the node simulator, with up to 36,000 writes or 8,000 carts a second, nor in one real run with 30,000 writes and 1,000 carts.
`TestPartnerOutageRefusesNoWriteOnOtherKeys` keeps one of those loads.
