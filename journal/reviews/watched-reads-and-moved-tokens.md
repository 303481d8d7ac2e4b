# Review of watched reads of one slot, moved tokens and replaced tests

A model that wrote none of them tested 70868226, 7ff7644f, dfa0c3d3, 21c941eb, dc417e05, 15b28c33 and f02ad373 on real processes, at three sites. It saw no lost data, wrong answer or crash.

## Finds

| Find | State |
| --- | --- |
| [`EXISTS` before `SUNION` is still refused](../bugs/exists-before-sunion-is-refused.md#with-a-writer) while the `SUNION`'s other key is written | Open |
| The simulated test of the predicted latency cut both directions of a link, and its predecessor one | Restored |
| The manual still said that a later `SUNION` converts an `MGET` | Corrected |

## What held

| Commit | Test |
| --- | --- |
| 70868226 | 181,000 pipelined commands on private keys matched Redis, in RESP2 and RESP3. They included set operations, `XREAD`, read-only `MULTI`, type errors, expired keys and values of 70 KB. Another 77,000 reads of shared counters never went back within a pipeline. The runs had three resizes, a kill and a pause, or local reads, or replicas of 05be01f4 |
| 70868226 | Reads with 5,000 keys, oversized replies and blocking reads replied the same behind an `MGET` as alone. All of 120 blocked `XREAD`s got their entry |
| 7ff7644f | No long token ran twice or changed its reply, through resizes to 1, 3 and 2 partitions with kills, after a reboot 2 h ahead. The same held through a shrink with tokens of 05be01f4, both with mixed binaries and after a finalization and such a reboot. The replicas' digests agreed |
| dfa0c3d3, 21c941eb, dc417e05 | The original histories pass |
| 15b28c33, f02ad373 | 2,000 increments got no error through three scheme switches and a kill, with one site's clock 4 s ahead. Bursts of up to 4 MB got none, on links without a bandwidth limit |

The first comparison with Redis had two keys that were still present about 120 ms after their deadline, with three clusters on four busy cores. With a wait of 1.2 s that did not recur.
One run with mixed binaries had 554 refusals under the same load, and its repetition on its own had none.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestReadThatCannotBeWatchedFollowsATransaction`, deleted | It asserted the removed conversion. A new case asserts the order instead |
| `TestMovedLongTokenDelaysTokensOnlyToItsHorizon` | Same assertions. Its earlier setup, one foreign horizon, was the bug |
| Three expected failures of long tokens, and that of `SUNION` | Now plain tests |
| `TestResizeAfterRebootWithClocksAheadKeepsLongToken` | Same assertions. It no longer has a destination with a bound |
| `TestPredictionFollowsCutLink` | As strict with the one-way cut. No test under `test/` compares the prediction on real processes any more |
| `TestBackupsUnderMixedLoadKeepTheirPromises` | Stricter: its text is that from before 53266ed3 |
| `checkCutsHavePrefixes`, `checkPublicationPipeline`, `ReservePorts` | Same checks |

## Not tested

Tokens of restricted users through a move, a move that resumes with such a row, and bursts on limited links.
