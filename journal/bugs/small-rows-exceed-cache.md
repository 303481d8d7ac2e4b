# The filters of short rows exceeded `cache_bytes`

Row C7, script `small_rows_exceed_cache`. A model that tested storage found it.

## How it showed

With a cache of 2 MiB and 1.6 million keys with values of 32 bytes, the cache exceeded `cache_bytes` while the files took under 50 times that. The manual promises the bound up to 100 times.

## Cause

Every layer but the oldest has a bloom filter of 2 bytes a key, which was never freed. With rows of 55 bytes that is about 3% of the files, where the bound allows 1% for all indexes.

## Fix

After a flush, a start or a snapshot, `LimitFilters` frees filters from the oldest layer on, until fences and filters take half of the partition's share.
A run without a filter matches every key, so no answer changes. The files keep their filters, so there is no change of format.

Cost: beyond that point a read from disk takes one block of each layer without a filter. Nothing changes while the indexes take under half of the share.

The first attempt had no minimum, and freed the few bytes of filters of a store whose cache is nearly zero. `TestPointReadSkipsTheLayersOfOtherKeys` then read 9 blocks instead of 1. Indexes below 16 KiB are now kept.

The script then still measured 1.15 times the cache, with files of only 5 times. The fingerprints could take half of the whole share, and the rows kept half of what the indexes left, besides their hash index.
Now the fingerprints get half of what the file indexes leave, and the rows keep a quarter.

A merge's new filters stay until the next flush, and a start loads all filters before it frees them.

## Test

`TestFiltersOfShortRowsStayWithinTheCache` in `internal/storage/store`. Without the fix it measured 134,935 bytes in a cache of 131,072, after which it stops.
