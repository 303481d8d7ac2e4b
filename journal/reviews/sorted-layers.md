# Review of the sorted layers and of transfers by difference

No check found a lost row, a reappearing row or a wrong reply. Real clusters had three sites on three cores of a shared machine.

## Found

- **Some deleted rows kept their disk space (fixed).** A row of unknown size counted as about 26 bytes of garbage, so 150 MiB of deleted values caused no merge.
  That held for the changes of a transfer, during a warm-up, and without fingerprints. A transfer now carries the sender's replaced sizes, and any other such deletion
  reads the row. That read's cost was not measured. An overwrite by a shorter value in those two states is still underestimated.
- **One transfer took 68 s (open).** The receiver had a cache of 1 MiB, over 200,000 tokens and a FUSE file system, and the writers were unthrottled.
  Without writers it takes 1.5 s, and 1.0 s at 04962e75. In another run a node that restarted after a full disk did not vote within 45 s. The causes are unknown.
- Keys with a common prefix of 1,000 bytes make trailers 19% of the files. The key of a record has a hash before the client's key, so records do not cause that.

## Checked

| Check | Result |
| --- | --- |
| `recovery_model_test.go`: power loss at a random file operation, installations, streamed batches, four cache sizes, writes during the warm-up | 75 power losses; 300 more in the instrumented build with the race detector |
| Stores of 358d835, 387382e and 482090b: 2 million keys with a tenth deleted, 400 values of up to 1 MiB, 300 tokens. One node stopped and two killed; one of those killed three more times in its migration | Every value, token and digest is equal. Ready within 4 s for the first two |
| The instrumented build against redis-server, with strings, four collection types and tokens: power loss of all sites, a full disk, a stale, a rolled-back and a corrupted receiver | Equal replies, and equal digests after each of these rounds |
| 3.4 GB written over about 160 MB of live rows in 200 s, with a cache of 32 MiB | From 24 s on, 290 to 443 MiB on disk and 249 to 296 MiB resident, with no trend |

The instrumented build overwrites journal memory, chunks and read buffers when they are released, and checks each replaced size of 0 against the layers.
It has files of 128 KiB, and merges three layers.

## Changed tests

Each deleted test of lost or wrong rows has a successor, or tested Pebble's own scheduling. These tests of cost have none:

- `TestOverwritesOfTheSameLengthAreNoGarbageDebt`: such overwrites are garbage by design now.
- `TestWarmUpReadsLongValuesOfADeepLevel0AFewTimes`: its successor counts the reads of a scan, but not those of a warm-up.
- `TestSmallCacheIngestsManyLongRowsAtOnce`.

`TestChangesOfLongTransferLeaveFewLayers` does not wait for the loader's merges, so catching its mutation depends on timing.

## Not checked

- A full disk during the migration of a real process. Only `TestFault05FullDiskAtEveryStepOfMigrationKeepsTheRows` covers it.
- The race detector on real processes, and carts, scripts or streams in the instrumented build.
- Disk space and memory over hours, or with gigabytes of live rows.
- The final comparison of all rows with redis-server: each run ended early, at a node that was not ready.
