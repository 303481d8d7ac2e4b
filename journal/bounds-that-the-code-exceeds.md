# Promised bounds that the code exceeds

**Found** by a model that compared the manual with that of 387382e, and read the journal's notes on what a fix does not cover. The manual had followed the code.
It states the promises again. The cases in the table are open, and no fix was attempted.

| Symptom | Cause | Why it has no small fix | Test, expected to fail |
| --- | --- | --- | --- |
| 200,000 holds with two refunds each take at least 2.4 s to sweep. On saturated links, the node simulation saw a refund after 1.3 s | The sweep's window is bounded | Without the bound, [other writes fail](mass-expiry-fails-writes.md) | `partition.TestMassExpiryIsSweptWithinASecond` |
| `verify` misses a row that is only in the row table | The digest visits stored rows | The table has neither order nor snapshots | `store.TestSnapshotFindsRowThatIsOnlyInTheRowTable` |

## Cases that break no promise

- `EXEC` waits 1.9 s for a pipelined `WATCH`, instead of 0.65 s. It still runs only with its guard, and answers within 4 s. Fewer transactions are refused.
- `EXEC` gets `-EXECABORT` after a `WATCH` that was refused for the user's role or for lack of memory. The manual promises that reply.
- A cluster answers as an empty one between a plain `init` and a restore, as the manual has always said.
- An export that another program cuts at a line end is a valid file, and `import` stores exactly its keys.
- A restore that is killed after it admits clients has written every row. The same command finishes it, and must not write them again.
