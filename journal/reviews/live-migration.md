# Review of `import --follow`

The reviewer wrote none of this code. The review began on 170ba5e9, with real processes: Redis 8.8, and three sites 10 ms apart with one to three partitions, on a busy machine.
It found six ways to exit 0 with wrong data, three needless exits, one delay and one gap in the manual. All but one exit and the delay are fixed by a59bbe2f.

## Exit status 0 with wrong data

Each came from reading the code, showed in its first run, and was absent without its trigger. Each script was run again after the fix.

| Trigger | Result | After the fix |
| --- | --- | --- |
| `--follow` exits 1 at an `HEXPIRE`, and the user falls back to an import without it | Expiry stayed suspended. An imported hold never ended, and a new one never refunded. Neither a message nor `status` said so | The plain import is refused, and both errors name `--stop-following` |
| A kill, a plain import with `--overwrite`, and `--follow` again | A `DECR` was applied twice: 98 instead of 99 | The plain import is refused |
| A kill, and a resumption with another database in the address | The stream of database 1 was applied to the copy of database 0: -1 instead of 99 | Exit 1 without `--overwrite` |
| A client creates an unrelated key in Onetrip, and the backlog then overflows | The second copy deleted that key | It lists the key, and exits 1 without `--stale-keys` |
| A pending hold refunds to a counter that the source has, with `--overwrite --stale-keys keep` | The counter ended at 103 instead of 100. A plain import refuses this | Refused |
| The source is a replica, and its link is silent but still reported as up | The cutover lacked a write that the primary had acknowledged 5 s earlier | It waits, with equal contents if the link returns after 8 s. Otherwise it exits 1 after 121 s |

## Exits, a delay and the manual

| Trigger | Result | State |
| --- | --- | --- |
| `XADD` with `MAXLEN ~ 1 LIMIT 5` | Exit 1. Redis sends an exact threshold with the `LIMIT`, which no client may combine | Fixed |
| `CLUSTER MIGRATION IMPORT` | Exit 1 at `CLUSTER SYNCSLOTS`, instead of a new copy | Fixed |
| A `MOVE` between two ignored databases, or a `SET` of 30 MB in one | Exit 1 | `MOVE` is fixed. The `SET` is open |
| A primary of a Redis cluster gets SIGSTOP, and its replica is promoted | The cutover took 89 s in both runs, and 0.7 s after SIGKILL instead. The contents were equal | Open |
| An address with a database other than 0, and only the listed permissions | `NOPERM` for `SELECT` | The manual lists it |

## What held

Unless stated, the check compared the type, value and deadline of every key after the cutover.

| Check | Result |
| --- | --- |
| The manual's script, extracted from the page, beside a writer | Equal |
| 35,000 random commands on strings, lists, hashes, sets, sorted sets and streams, with extreme scores and most options; 10,000 more after the fixes | Each key equalled that of the primary or of a real replica. One exit 1 caused a new copy; see below |
| Transfers by `MULTI` across three partitions during kills of the command and of its node, a resize, a power loss of all sites, an isolated site and `FLUSHALL`; before and after the fixes | Equal. Each `MGET` of the 200 accounts that got values summed to 0 |
| Keys of five types that pass their deadlines while the command is down, with `PERSIST` or `RENAME` in the backlog, and a resize | Equal, also `DBSIZE` after the cutover |
| Deadlines that pass during a slow snapshot, or before their transaction is replayed | Equal |
| A second copy in which keys have changed their types, or are deleted and past their deadlines | Equal |
| Six kills before the end of the copy with a changing source, and then SIGTERM during it | Equal |
| A Redis cluster: `CLUSTER FAILOVER`, a killed primary, and `redis-cli --cluster reshard` under load | Equal |
| A promoted replica that lacks an applied write | It demanded `--overwrite` for the new address, and was then equal |
| A replica whose link is down | Exit 1 |
| TLS with a client certificate; a user with only the listed permissions and a snapshot from disk; a cluster with `--secure` | Equal |
| A backup during the migration, restored into another cluster | Keys expire there |
| `DEL` or `SADD` with 100,000 arguments, and `SUNIONSTORE` of such a set | Exit 1 with the command's name, as documented |

Redis does not send the key that `BITFIELD ... OVERFLOW FAIL` creates without a write, nor a consumer that `XCLAIM` or `XAUTOCLAIM` creates without a claim. A real replica lacks them too.
The one exit of the random commands was `no such key` for a `RENAMENX`. Such a key of `BITFIELD` is the likely cause, which was not confirmed.

Not tried: Redis 7, Valkey, Sentinel, seven sites, and more than 8,000 keys.

## What remains

- The frozen primary probably costs two timeouts in turn: about 60 s until the sample of its offset fails, and 30 s because its address is also the first seed of the next session.
  Asking all seeds at once would remove the second. Asking another primary for the slots' owners while a sample is late would remove the first. A shorter timeout would drop the buffered stream whenever Redis stalls.
- `ReadTransaction` applies the limits of a client's request before it knows that the database is ignored. It should skip such a request and count its bytes.
- `onetrip status` does not show that expiry is suspended. After a kill, nothing reports it until the next import.
- A second `--follow` from another source stops the running one, even if it is then refused itself. The first resumes when it is started again.
