# Slow disks at all sites gave `-NOQUORUM`

**Symptom.** A slowdown of all disks refused nearly everything for 11 s, a fifth of it with `-NOQUORUM`, although all sites were connected.

**Cause.** A replica sends nothing during a sync. From 200 ms, the silence timeout, its peers drop it after each message. A little above that timeout
majorities come and go, so writes are proposed, closed over and retried until they get `-UNKNOWN`.

**Options.** The node simulator on ring7, with 1,100 commands a second. The counts are `-NOQUORUM` / `-UNKNOWN`, from one run each. Runs near 200 ms vary widely.

| Variant | Slow for | Syncs of 250 ms | 500 ms |
| --- | --- | --- | --- |
| Before | 8 s | 3,275 / 1,181 | 9,148 / 24 |
| The silence timeout is twice the replica's own sync | 8 s | 34 / 476 | 2,413 / 1,242 |
| Refuse writes after four slow syncs, if a majority was lost within 1 s | 8 s | 21 / 631 | 100 / 24 |
| Stop serving after three slow syncs, and count a slow sync as overload (chosen) | 5 s | 204 / 165 | 0 to 8 / 13 to 29, in 18 runs |
| The same, and the router renames its `-NOQUORUM` after a replica's `-OVERLOADED` | 5 s | 56 / 164 | 0 to 7 / about 20 |

I expected the derived timeout to be the cure. It keeps the majority, but a write that is excluded once needs more syncs than fit its deadline, so refusals became unknown outcomes.

The last variant was not kept, since it gained little for a second place that names refusals. Most `-NOQUORUM` that remain at 500 ms are for commands behind an unknown write on its keys. Up to two in a run have another cause, which I did not find.

**What remains.** Syncs of about 160 to 300 ms still give some `-UNKNOWN` and `-NOQUORUM`. Above 1 s no message shows that the sites are connected, so the refusal is `-NOQUORUM`.

**Test.** `nodesim.TestSlowDisksAtAllSitesRefuseWithOverloaded`.
