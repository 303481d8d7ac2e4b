# An import that succeeds equals its source

## The problem

An independent check of 358d835 found four imports that exited with 0 and had stored something else.

| Input | Result | Cause |
| --- | --- | --- |
| The address switches to an identical Redis | A quarter of the keys missing | The client reconnected silently. A `SCAN` cursor depends on the process's hash seed |
| Interrupt, change the source, import again | Old values | A job was identified by the source's location and `run_id`, or a file's size and time |
| A replica without its link; a second database at another primary | Stale or skipped keys | Only the first node's `INFO` was read, and not its role |
| 2,000 expiring holds, twice | About 2,060 refunds | The second run reset the counter while the first run's holds were still refunding to it |

They have one root. The import wrote while it read, so it knew neither what it had stored nor whether that was a state of the source.

## The design

1. Read the whole source into an external merge sort, in an unlinked temporary file. The last entry of a key wins.
2. Identify the job by the SHA-256 of the sorted rows. Only the same content resumes, and a pipe now can.
3. If the cluster has keys, scan it for pending refunds that involve the source's keys, and for stale keys.
4. Write through the loader of `restore`: keys with refunds last, each chunk at most once.
5. Scan Redis again, and compare each key's name, value and deadline. A key may be absent only if it has expired.

## Detecting a change of Redis

| Option | Outcome |
| --- | --- |
| `rdb_changes_since_last_save` | Rejected by reasoning: a background save resets it, and it counts other databases |
| The replication offset | Rejected: it stands still without a backlog, and counts expiry and pings |
| `CLIENT TRACKING` in broadcast mode, or keyspace events | Rejected: more permissions or a changed configuration, and nothing after a failover |
| `PSYNC` and an RDB parser | A true snapshot, but managed services forbid it, and the format changes with each version |
| A second scan | Kept. It needs no further command, and accepts a failover that lost nothing |

The second scan follows the writes, so it also catches a writer that was still running then. The price is that a busy source
fails late, with its keys written. `INFO` follows each `SCAN` in its pipeline, since two broken scans could otherwise agree.

`master_link_status` is not enough for a replica. In the test, the replica of a replica reports `up` after the primary was
killed. The import therefore waits for the replication offset to advance, which a primary's ping causes every 10 s.

## Keys that the source has lost between two runs

| Option | Outcome |
| --- | --- |
| List every key of the cluster that the source lacks | Useless in a cluster with other data, and a retry loop would end in status 0 |
| Store a digest of those other keys at the start | Every import would download the whole cluster |
| Store 8 bytes for each imported name until the job finishes, and delete the stale keys | Loses the only copy if Redis has restarted empty |
| The same, but refuse until `--stale-keys` decides | Kept |

The first plan treated any unfinished import of the same path as the same source. `test/promises` writes new keys to one path
for each import, and would have been refused for good after one failure. A file now counts as the same source only if it shares a key.
That rule also recognizes a Redis at a new address.

## Refunds

| Option | Outcome |
| --- | --- |
| Replace a hold without refunding it, with the sweep paused | Wrong: a client's read still expires the old hold between the two writes |
| Remember the checksums of finished files | Misses a second export with the same holds |
| Refuse while the cluster has a hold that the source replaces, or whose counter it replaces | Kept |
| Refuse an expired hold whose counter is in the cluster and not in the source | Kept: nothing records whether it was refunded |

That check ran only once, so a hold placed after it lost its refund, or refunded to a replaced counter, with status 0. A resumed import could be a day later.
The write now keeps a key with a pending refund, and the scan is repeated before resuming and at the end. A counter does not know its holds,
so an atomic refusal would need every old value, and thus a download of the cluster.

Two imports that start together both pass that check. The record of a job is written under a token that names its predecessor, so only
one of them starts. The sweep is paused only in slots where a counter has a deadline or a refund, so an interrupted import
of booking data delays no refund of a live sale.

## Measured

`onetrip local` (ring7, one partition) and `import --input` with 100-byte values, alternating, on 32 shared cores at a load average of 46 to 61.

| Keys | 358d835 | Now |
| --- | --- | --- |
| 1,000 (one run) | 0.8 s, 31 MiB | 1.3 s, 43 MiB |
| 1 million | 19.2, 19.3 and 15.5 s; 365 to 419 MiB | 22.1, 17.1 and 16.3 s; 147 to 165 MiB |
| 3 million (one run, load average 24) | Not run again | 43 s, 210 MiB |

The guess was that full proposals would make it much faster. The rate limit dominates, and reading no longer overlaps
the writes. A small import has several more round trips. A CSV of a million lines gets 1.6 kB of output in 1.7 s.

Valkey 9.1 with a second database at another primary, and Redis 6.2 with 250,000 keys of which 1,000 expired each second, were run
once outside the tests. Both gave the right result; the deadline from Redis 6.2 was 7 ms late. The tests imitate both through a proxy, because
a Redis 8.8 cluster node exits when it loads a second database.

## Counterexamples that remain

Later changes closed those on [abandoned and simultaneous imports](../bugs/superseded-transfer-overwrites-data.md), [ended holds](../bugs/import-misses-ended-hold.md) and
[moved sources](../bugs/import-deletes-keys-of-another-source.md), and removed [the pause of the sweep](../bugs/import-stops-refunds.md).

- A key that changes and changes back between the scans is not noticed. The result is still the source's final state.
- A chunk of an abandoned import that waits at a paused node can take effect after a later import, as any write with an unknown outcome can.
- Two imports with different content and common keys that run at once overwrite each other, as two clients do.
- A hold on an imported counter is not seen if it begins after the first check and ends before the last. The import overwrites its decrement, as a client's `SET` would.
- After a *finished* import, a key that the source loses stays in the cluster. An import adds keys, and says so when the cluster has some.
- A source that has moved is recognized only if no other import has started since the interrupted one.

## PEM files

`AppendCertsFromPEM` and `LoadX509KeyPair` skip a block that follows a byte-order mark or a missing line feed, or is damaged. One reader now
finds every boundary, and fails unless it belongs to a valid block. It verifies a self-signed certificate, since a changed bit often still
parses. Damage inside a root's own name makes it look like an intermediate, and shows only at the handshake. All 144
certificates of Debian's bundle pass.
