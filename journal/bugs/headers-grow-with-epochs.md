# Headers grow with every epoch while a site is down

**Found by** a model that read 387382e; an audit of the documents confirmed it.

**Symptom.** Five sites were 20 ms apart, one was killed, and `scheme set` alternated between two presets. One client wrote at each other site. One run of each build, on four cores shared with other tests:

| Switches | A node's sent MB/s; median write | With the fix |
| --- | --- | --- |
| 0 | 0.12; 25 ms | 0.12; 28 ms |
| 100 | 1.16; 28 ms | 0.95; 40 ms |
| 200 | 2.29; 28 ms | 0.19; 29 ms |
| 400 | 2.25; 71 ms | 0.21; 26 ms |
| 500 | 1.31; 122 ms | 0.19; 28 ms |
| 700 | 1.68; 179 ms | Not run |

No write failed, and the absent site returned with equal rows.

**Cause.** The log is kept for the absent site, and each header lists every retained epoch without a seal. The receiver's work is quadratic in their number.
The only bound was on bytes. At 83 kB an epoch, the default of 380 MiB allows over 4,000 epochs. Beyond that bound the log is discarded, and the site needs a snapshot.

**Fix.** The same now happens beyond 128 epochs. Retention for an absent site only saves a snapshot, and rule 5 still bounds the floor.
Omitting finished epochs from the header would remove the growth itself, but a replica that saw less of one can still need its seal. That change of the protocol was not tried.

**Cost.** A site that misses 128 epochs returns by snapshot; a move of slots takes two for each batch. The bound at first [ended the comparison of its history](snapshot-replaces-contradicting-history.md) too.

**What remains.** For a connected site that lags, and for one that was last seen fetching a snapshot, only the bytes count. A bound on epochs could restart a long transfer without end.

**Test.** `sim.TestAbsentSiteRetainsBoundedEpochs`.
