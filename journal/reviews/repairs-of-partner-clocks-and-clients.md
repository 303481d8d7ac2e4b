# Review of three repairs: partner clocks, go-redis and ioredis

A model that had written none of 9fe86c44, 2950d78b and 7af151a3 tested them on real processes, on four cores of a busy machine. Each original script passes, and each commit's test of the simulator or server fails without its fix. No existing test became less strict.

| Commit | Result |
| --- | --- |
| 7af151a3 | A regression, now fixed: with a varying source address, ioredis without its library name [changed its master and lost a `WATCH`](../bugs/cart-is-reordered-at-shard-addresses.md) |
| 2950d78b | It [widens an open bug](../bugs/resent-pipeline-is-reordered.md#refusing-the-rest-of-the-pipeline) for long pipelines whose request size divides 32 KiB |
| 9fe86c44 | No stale or reverted read and no partial cart, in six runs of about two minutes with 81,000 `GET`s and 6,300 carts |

## Clocks

Fifteen clients at three sites incremented and read keys of two partitions, singly and together, with a `max_clock_error` of 1 ms. Each value had to include every one that had been returned before its request.
The mixed faults were pauses of a node or a partition, restarts of either, reboots, one-way cuts, 25% loss and up to 1.5 s of jitter.

| Case | Local reads |
| --- | --- |
| Right clocks and mixed faults, with round trips of 100 and 500 ms | On at the end. A jitter of 1.5 s turned them off in one partition twice, for 2 s each; the cause was not isolated |
| Right clocks; 15 restarts in one partition, beside peers that were paused most of the time | No node of the other partition doubted its clock, with or without the commit |
| Right clocks; restarts on a link with 600 ms of jitter | Only the restarted node was seen to doubt its clock. After three such faults in a row, the other partition excluded that site for 24 s, and its reads were not local meanwhile |
| One partition 600 ms ahead, and mixed faults | Off in the other partition, as documented |
| The same, and then a reboot with right clocks | On in both partitions within 15 s, under carts |

By reading, a partner's time is a lower bound: the loop reads its clock after it takes the messages, so a pause cannot add to it.

## Versions and changed tests

9fe86c44 and 2950d78b change no execution, message or file. The topology of 7af151a3 needs cluster version 2.
`TestOnlyClientWithoutHandshakeIsShownSeveralMasters` and `TestPipelineKeepsOrderOfCartAndLaterWriteAtShardAddress` only gained cases. The mutation of the step under local reads still disables it, by reading.

## Not tested

Mixed versions, slot moves, more than two partitions, and a node's failure or return between `WATCH` and `EXEC` of ioredis without its library name, whose `WATCH` is not refused.
