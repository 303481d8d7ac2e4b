# A script with undeclared keys conflicts with its whole slot

## Problem

Job-queue libraries build key names inside their scripts, often from a counter. Replicas order only proposals that share a declared key, so [such a script was refused](eval.md).

## Order among proposals

| Option | Verdict |
| --- | --- |
| Retry with the missing keys, as for refunds | Not built: a name from a contended counter differs in each attempt |
| Conflict with the whole partition | Not built: a job queue would delay the reads of unrelated keys |
| Every proposal declares its slot as a shared key | Not built: 8 bytes and one queue operation for each hold, whether or not any script runs |
| A *slot key*, whose queue all pending proposals of the slot join while some proposal declares it | Chosen. Without scripts it costs a few comparisons |

A key's hash does not tell its slot, so the replica asks the state machine, once for each proposal and only while a slot key is pending.
The first slot-wide proposal of a slot scans all pending ones. A proposal of several slots, such as a sweep, joins every such queue.

Early votes clear a proposal before the frontier, when an earlier slot-wide one may still be unknown. So any early vote closes over all earlier slot-wide proposals, whatever their slot,
and a census counts that. A replica gives no early vote for 5 s after a slot-wide proposal, as after any conflict, so those closes rarely reject one.

Every replica executes the attempt without effect, so every node of the partition remembers the script. That is only a hint.

## Order on a connection

The first attempt of a script has no effect, and a pipelined `GET` of its undeclared key would pass it. Nobody knows in advance which scripts do that,
so every script is ordered with all requests of its connection in its slot, in the replica and in the router. The price is that such a read runs as a proposal.
An attempt that names a predecessor also declares one of its keys, since the predecessor's outcome must be known first.

Pausing the connection instead was rejected, because it would cost a shared connection a round trip for each script.

## Expiry

A program removes its expired keys first, so that all its commands see the refunds. A script that read a counter and then found an undeclared hold expired
would see neither the hold nor its refund. It therefore runs again locally, with that key loaded first. After three runs it gets `-OVERLOADED`, and the sweep removes the keys.

## Tests

5,000 simulated seeds with scripts passed at the first try, which proved less than it seemed: five of nine mutants survived the first 60 seeds.
Fewer keys caught one more. The other four, for reads and early votes, needed directed tests. The denser workload then passed 5,000 seeds, and 2,000 more with local reads.

asynq runs unmodified. BullMQ 6.9 fails at its first stream command. A copy whose scripts skipped `XADD` and `XTRIM` completed a plain, a delayed and a prioritized job.
rq 2.4 fails at its first transaction, which spans slots.

## Measurement

Seven nodes with the delays of ring7 shared three cores with the client, at Tokyo, on a busy machine. Stolen time was not recorded.
Unloaded, the medians of 15 calls were 132 ms for `SET` and for a script with declared keys, 261 ms for the first call with an undeclared key, and 130 ms for later ones.

`redis-benchmark` then kept 1,000 scripts of an `INCR` and a `SET` in flight, for 25,000 requests. These are closed-loop runs of 4 s, alternated three times.
The declared script overwrote its counter, and the other created a key.

| Keys | Slots | Median, ms | p99, ms | Requests a second |
| --- | --- | --- | --- | --- |
| Declared | One | 137, 140, 136 | 156, 152, 146 | 7,070, 6,972, 7,165 |
| Undeclared | One | 138, 137, 143 | 165, 154, 156 | 6,999, 7,118, 6,751 |
| Declared | Random | 137, 139, 141 | 155, 153, 186 | 7,127, 7,090, 6,851 |
| Undeclared | Random | 145, 145, 143 | 176, 168, 171 | 6,651, 6,819, 6,805 |

Rows of undeclared keys are not prefetched, so the executor waits for those that are on disk. That was not measured.
