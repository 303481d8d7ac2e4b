# Review of chained reads, lost pieces, `KEYS` and malformed pages

A model that had not written them read c643bb36, c7c9f961, 1b1a476d, 302a3c18 and d7972ce7, and tested them on real processes for about 25 minutes, on an overloaded machine.
It found no wrong answer, reordering, lost write, hang or crash. It found two regressions of c643bb36:

- One pipeline [stalled every client of its node](../bugs/chained-reads-are-refused.md#a-stall-that-the-fix-caused) for up to 2.2 s. That is fixed.
- A write behind a long chain [is refused on long links](../bugs/write-behind-long-chain-is-refused.md). That is open.

## Method

Clients sent random pipelines of 20 to 600 overlapping reads of six types, in RESP2 and RESP3, with writes, tokens, transactions, scripts and publications between them. Each write had a unique value, which showed whether one with `-UNKNOWN` took effect.
Redis then ran the commands that had taken effect, and every reply and the final state had to agree. Another client wrote four further keys together; a read had to show them equal, and no older than its predecessors did.
With the mutation "a read overtakes a deferred write", that check failed in 11 of 185 pipelines.

## What held

| Test | Result |
| --- | --- |
| 7,210 pipelines with 709,000 commands, under 189 kills, pauses, partitions and resizes. Some runs had local reads, expiring keys, values of 150 KB, or nodes of 05be01f4 | No violation, and every reply within 4 s of the pipeline's last command |
| 3,894 of those, under 127 faults | None was refused for an unknown write that it did not have |
| 23 pipelines of large or costly reads behind a changed `EXISTS`, some beyond the limits of a transaction | Each reply equalled that of the read alone, or was a refusal. The costliest were partly refused before c643bb36 too, except 200 `SSCAN`s of 10,000 members, of which 122 were now refused in one run |
| The scripts of the two finds on `EXISTS` before `SUNION`, of the later `MGET` with an earlier state, of `KEYS` after `WATCH`, and of the malformed page | All pass |
| 415 `KEYS` after random watches, scripts, deadlines, renames and deletions | None omitted a live key |
| A malformed page at one replica of three while another is down | The node restarts until that one returns, and is then repaired with the acknowledged write |
| The same page at two or three replicas | No copy is quarantined. The nodes restart about once a second, and the partition is down |
| `make test-all`, with `go test` replaced by a recorder | Each of 150 packages runs once; `nodesim` runs in `simulation` |
| Eleven mutations of these rules, and the tests of 1b1a476d and 302a3c18 without their fixes | All fail as they must |

No message or execution of a write changes, so nothing needs cluster version 2. 05be01f4 does not read the file `MALFORMED`.

## Changed tests

`TestPipelinedChainOfReadsAndWritesGetsNoError` and `TestPipelineOfExistsAndSunionGetsNoErrorWhileASetIsWritten` are stricter: each requires what was an expected failure.

## Not tested

Restricted users, a `WATCH` that guards a transaction behind a chain, clock faults, and random pipelines on more than three sites.
A merged read runs on the partition's loop, and its cost is that of all its members; only one connection at a time sent costly ones.
