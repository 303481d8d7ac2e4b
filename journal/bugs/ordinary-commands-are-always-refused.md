# Some reads of collections are refused at every call

Row O9. Found by models that tested the collections, the streams and the clients. All fixes belong to cluster version 2.

| Script | Cause | Fix |
| --- | --- | --- |
| `updated_set_fails_intersection` | Readahead tried each page number, and skipped a collection with over 8,192 of them. Each write skips a number, so small sets outgrew that | Such a collection is read through its trees, if its page count fits |
| `script_intersection_exceeds_read_limit` | Readahead covered only listed keys | It also covers those that a script has reached |
| `group_read_across_partitions_is_refused` | A read ended at the first stream with a missing page, so each stream took rounds of its own | It continues, and one round requests a page of each stream |
| `multi_stream_read_never_advances` | Each stream returned at least one entry, and nothing bounded the sum | Streams beyond 2.75 MiB are omitted. An empty list would have told a consumer that its history had ended |
| `pending_read_exceeds_work_limit` | The read was bounded by entries and bytes, but each scattered entry loads a page | It stops when 5 MiB of the work limit remain |

**Cost.** While the first streams of a read each have long entries waiting, the last ones wait.

**Tests.** `TestReadaheadCoversOftenUpdatedSetsAndThoseOutsideKEYS`, `TestGroupReadRequestsThePagesOfAllStreamsTogether`, `TestReadOfManyStreamsReturnsAPrefix` and `TestReadOfScatteredPendingEntriesReturnsAPrefix`.
Each first shows the refusal under cluster version 1.
