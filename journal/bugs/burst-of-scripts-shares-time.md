# Scripts of a long burst shared results of TIME

Found by a model that reviewed the fix of [row W12](concurrent-calls-share-results.md).

**Symptom.** One connection sent 20 pipelines of 5,000 scripts on one key. In two runs they got 85,574 and 96,328 distinct results of `TIME`. With pipelines of 50, all 1,000 were distinct.
A limiter that names requests by `TIME` counts two such requests as one. Release 05be01f4 gave 5,000 scripts 2 to 11 distinct results.

**Cause.** `TIME` has the millisecond of the time bounds, and the timestamp modulo 1 ms. A burst has the same bounds, so two scripts whose timestamps are a whole millisecond apart get one result.
For the same reason `TIME` can fall by up to 999 µs between two scripts of a connection. In that release it did not fall in five pipelines.

**Fix,** under cluster version 2. A writing script stores its result in the records of its first key and of the named keys that it modifies. It gets at least 1 µs more than the times in its named keys, and than an earlier script of its transaction.
That covers two sites and several partitions too. An absent key keeps the time for 10 s, as it keeps a watch marker. A time over 2 s beyond the upper end is from wrong clocks, and is ignored.

The time is a prefix of the stored watch marker, which earlier releases treat as opaque. A field of its own would have needed four more record formats.
A time from the position alone, with 8 µs between a site's scripts, needs no row. But a position can be ahead of the true time, and no rule bounds its distance from the time bounds.

A restore first kept the time, whereas release 05be01f4 drops it with the marker. So a backup of cluster version 2, restored into a cluster of both binaries, made `verify` report differing replicas.
A model that reviewed the fix found that. Only a slot move now copies the time.

**Cost.** A script that calls `TIME` writes its first key even if it changes nothing, with 11 more bytes. Its time can be ahead of the one by which it judges deadlines, by the lag of its lower end behind an earlier script's.

**Tests.** `script_time_test.go`.
