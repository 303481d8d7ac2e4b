# The cached inputs of transactions exceeded a small node's memory

Row C7, script `exchange_caches_exceed_memory`. A model that tested overload found it.

## How it showed

Nodes of 256 MiB with 16 partitions exceeded that under scripts that read a bitmap of 125 KB in one partition and wrote in another, with 6 MB of data.

## Cause

Each replica keeps finished pieces and early answers in two generations of 32 MiB each, whatever the heap limit and the number of partitions.

## Fix

`Limits.ExchangeCacheBytes` replaces the constant, and `fitRetention` lowers it to a thirty-second of the partition's share of the heap. The script's peak is now 140 MiB.
It is local to a replica and needs no gate. From a share of 1 GiB on nothing changes.

Cost: on a small node, an input that has left the cache is asked for again, and is read from its row. If no replica of the partner runs, a lagging replica needs a snapshot sooner.

## Tests

`TestExchangeCachesStayWithinTheirLimit` in `internal/consensus/replica`, and `TestExchangeCachesOfManyPartitionsFitSmallHeap` in `internal/partition`.
