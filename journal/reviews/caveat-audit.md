# Audit of the documented limits

The worst faults of 358d835 were already in its documents, as caveats. So every limit and caveat of its README and docs/ was read with one
question: can it give a wrong answer or lose data under default settings? The pages on monitoring, schemes, testing, performance and the benchmark were only searched.
The verdicts are from reading, unless they name a test. Rolled-back disks, replicas that disagree and the late clock have their own entries.

## Faults

| Caveat | What could happen | Verdict |
| --- | --- | --- |
| Import: "stop its writers first" | Old or missing keys, with status 0 | Fixed by [a second scan](../design/exact-imports.md). `TestRedisImportDetectsChanges` |
| Import: "put a counter before the keys that refund to it" | The counter overwrote its refunds | Fixed: holds are written last. `TestImportAppliesEachRefundOnce` |
| Import: an expired entry deletes its key | An earlier hold recreated an expired counter, without a deadline | Fixed: the sweep orders them. The same test |
| Import: resumes while a file's size and time are the same | Old values | Fixed: the content decides. `TestFileImportChecksTheFile` |
| Import: "deadlines are exact from Redis 7 on" | They are on the source's clock, so a late one ended holds early | Refused above 2 s. `TestRedisImportChecksTheServer` |
| Import: a Onetrip node is a Redis cluster too | Its refunds were dropped | Refused. The same test |
| "A failed export leaves valid lines" | `export \| import` lost keys, with status 0 | Fixed: the last line is incomplete after every write, and each write to a pipe is atomic. An empty input is refused. A trailer line would not survive `grep` or `head`, and white space for no keys breaks readers that parse each line. `TestFileImportChecksTheFile` |
| A transfer resumes "within 24 hours" | A run that lasted beyond them could repeat a chunk without its token | Fixed: it stops then. `TestJobIsNotResumedAfterItsTokensExpire` |
| Replacing the CA: "concatenated" certificates | One was skipped | Fixed. `TestConcatenatedPEMFilesAreUsedWhole` |
| "An acceptor that loses its disk forgets its vote" | Two memberships with one version | Narrowed; see below |
| Runbook: "delete any `*.damaged`" | It could be the only copy of a write | Fixed: only after `verify` passes |
| "A backup that was read at that site may hold the wrong data" | A wrong backup | Fixed once the difference is known: a halted replica does not serve, and a backup reads only one that does |
| `STALEGET`, `SCAN` and `export` hide expired keys by the local clock | A fast clock omitted live keys | Fixed: they use the lower bound of the time |
| ioredis "hides the unknown attempt" | A refusal was taken as final | Fixed: a refusal covers one attempt and names `RESOLVE` |

### The vote on the next membership

Its acceptors are nodes, not replicas, so they have no incarnation and no proof of their disks.

| Option | Outcome |
| --- | --- |
| A node that starts without the file abstains | Misses a rollback |
| Both phases need f+2 acceptors | A dead node of three sites could never be replaced |
| Lower that to the acceptors that the target keeps | Two dead sites of five could not be replaced one at a time |
| f+2, or f+1 if the change removes or readdresses an unreachable acceptor | Kept. `TestBareMajorityChoosesNoSecondSuccessor` |

Quorums of f+2 and f+1 share two acceptors, so one lost vote is harmless. A fork still needs two competing repairs at different bare majorities, whose only
common acceptor loses its disk between them. The cost: with three sites, other changes wait while one acceptor is down.

## Open

| Caveat | Why it stays |
| --- | --- |
| Clients see a partial state during a restore, and can sell a seat that is not restored yet | [Fixed later](../design/restore-phase.md). A new cluster still answers as an empty one before the restore starts |
| A client that writes an imported key before the import ends is overwritten, and can find a sold seat absent | An import is a series of `SET`s beside live traffic. Refusing clients, as a restore does, would stop every other sale |
| A library resends a `DECRBY` without a token | The server cannot tell it from a second command, as in Redis |
| A token is new again after the retention, also one that `RESOLVE` aborted | An attempt would have to be delayed for an hour. Bounded space needs some retention |
| "Never start two processes as the same node" | A copy of the disk has no local proof, and counts as rolled back. A copy of the memory is outside the model |
| A salvage "can lose its last writes"; a restore lacks the writes after its backup | A majority of the disks is gone, which is beyond the promises |
| Adding the first user needs a restart | Until then the node needs no login. It listens only on loopback, unless `insecure` is set |

## No wrong answer

| Caveat | Why |
| --- | --- |
| Site counts, size limits, one slot for each transaction, no Lua | A refusal that names the cause |
| Dormant partitions, slow or lossy links, starved nodes, overload, fenced slots, watched pipelines | Latency, a definite refusal, or a true `-UNKNOWN` |
| A write with `-UNKNOWN` may take effect after later commands | That is the meaning of the reply |
| Pipelined commands on different keys, or a refund and a read of its counter, run in any order | They are concurrent, and each key stays linearizable |
| A backup, an export and `MGET` are atomic only for each slot | No write spans slots |
| `STALEGET` is stale; `DBSIZE` counts expired keys | The first is bounded and its purpose; the second is as in Redis |
| A watch of an absent key lasts an hour | `EXEC` then fails, and has no effect |
| An overwrite cancels a refund; one to a non-integer is dropped; sums saturate | Specified results of the client's own commands |
| "Reject a request that lists a seat twice" | The example does |
| `RESOLVE` replies `forgotten` | It does not guess |
| `verify` skips silent replicas; `safe-to-stop` reserves nothing | The first lists them; too many stops cost only availability |
| An empty node can join a lost cluster's founding | It then refuses service, or serves that cluster's data |
| Roles cover all keys; hot keys are shown to all users; no encryption at rest | Limits of access control, which change no answer |
| The benchmark's checks can be inconclusive | It says so |

## A second reading, at c749b63

A model read the README and docs/ against the promises of 387382e; it only searched the pages on test clusters and the benchmark. Three caveats broke a promise, and are now known issues, with no fix tried:
a provisional deadline whose node has restarted, one that is exported, and the fork after a wrong `--trust-disks`. The fix of replica moves had outdated one assumption of the safety page.

These suspicions remained from the testing of 387382e:

| Suspicion | State |
| --- | --- |
| Headers grow with each retained epoch | [Confirmed and bounded](../bugs/headers-grow-with-epochs.md) |
| `redis-cli --pipe` exits during a long load | Not reproduced with 1.5 million small `SET`s, or 3,000 of 100 kB. [A pause of its input](../bugs/pipe-mode-exits-silently.md) has that effect |
| A rolling restart on busy cores gave 310 `-OVERLOADED` | Not reproduced. Six nodes at three sites restarted in turn on four fully busy cores, under 3,000 to 48,000 writes/s. No restart caused an error reply in four runs, or in two of 387382e. One run had 68,000 in its first seconds, before any restart, as [saturated cores](../bugs/unknown-writes-under-cpu-overload.md) can cause. The original run's load is not recorded |
| `INFO` has no key count | Documented, but it misleads `redis-cli --stat`, which is [a known issue](../bugs/info-lacks-key-count.md) |
| [1,801 violations on lists](independent-check-booking.md), and [three `STALEGET` mismatches](review-of-storage-changes.md) | [Neither showed a wrong answer](suspected-wrong-answers.md) when run again |
