# Review of delayed execution

Four mechanisms can delay a proposal that could otherwise execute: time slices, postponement for a prefetch, the journal's
backlog, and global proposals (rule 17). They were written separately, and one had let the stable position pass the frontier
(fixed in 7c33744). A model that wrote none of them reviewed the code at 3ed3169 against docs/safety.md.

It found no further fault in `internal/replica`, one in `internal/partition`, and gaps in three sets of tests.

## A queued stale read lost its connection's order

A large `STALEGET` waits in a queue of its own. Later commands of its connection did not wait for it, so it could return a
value that the connection wrote afterwards. Two tests in `partition/stale_test.go` show the wrong start order on the old code:

- While all 16 readers were busy, a later `SET`, `GET` or small `STALEGET` started first.
- `SET`, `STALEGET`, `SET` in one step started in the order 1, 3, 2 if the read had to run as a linearizable one. That needs
  no load, only a lagging replica or an arriving slot.

| Option | Verdict |
| --- | --- |
| Start the session's queued reads before its next other operation | Chosen. Without a free reader they run on the loop, as all did before the queue existed |
| Do so only if they share a key | Compares each operation with up to 16,384 keys of each queued read |
| Refuse the queued reads | A burst of 17 seat maps and one write would get `-OVERLOADED` |
| Queue the later operations too | Writes would wait for readers, for up to 1 s |

The fix adds one map lookup for each operation. Its cost was not measured.

## What the simulator did not draw

Ordinary seeds had none of the delays. Two tests of 100 seeds had paused steps and long rows. No seed had a global proposal or
a command that loads its rows over several steps. None had a shared reply, because each read had a unique payload.

Half of the seeds now draw a combination of the delays, and about 21% draw all of them. Equal consecutive reads have equal payloads in all seeds.
Each execution is checked against rule 17. Seeds 0 to 15,999, and the first 5,000 with slot handovers, pass.

Injected faults show what the seeds can detect:

| Injected fault | First failing seed |
| --- | --- |
| A global proposal overtakes earlier ones | 2 |
| A delayed proposal overtakes a global one | 2 |
| A request is reused while its successors refer to it | 3 |
| `drainJournal` is not called | 8 |
| A shared reply outlives a write | 16 |
| `releaseDeferred` is not called | 47 |
| The stable position passes a paused frontier | 2851, the only one of 5,000 |
| Early votes clear a proposal more than 1 s above the frontier | None of 5,000 |
| `resumePostponed` is not called | No result within 200 s; `ExecuteLog` cannot return once a proposal is postponed |

The two faults that seeds rarely or never expose have scripted tests and mutations. No seed reaches the limit of 2 MiB of replies in one step.

## Suspicions that were wrong

| Suspicion | Why the code is correct |
| --- | --- |
| The stable position passes a delayed proposal | It stays pending in its stream, and `advanceStable` stops before the first pending one |
| A read misses a delayed write | The write stays in its keys' queues, from which the read takes its limit. A paused frontier only delays barriers |
| A ticket outlives its prefetcher at a snapshot | `Install` keeps the prefetcher, and each ticket times out after 100 ms |
| An earlier global proposal overwrites `deferredBehind` | Its resolution offers all deferred proposals, and they defer again if necessary |
| `executeAndAdvance` loops on a postponed proposal | That keeps `isCandidate`, so it is not offered twice |
| A barrier or a successor refers to a reused request | Only `tryRead` marks one reusable, as it leaves its list. A read that times out becomes a proposal, and is never reused |
| The server reuses a payload that `evaluateRead` still compares | It pools argument buffers and its own requests, not payloads or replies |

Two imprecisions affect only latency, and remain. `retryWaitingReads` skips a read with the same limit as a blocked one, even on
another key. `loadCursor` passes to the next candidate if its own stops being executable.

## Adapted tests

| Test | Result |
| --- | --- |
| Cache accounting in `machine` | Weaker: it summed the eviction queue, so a row that left the index could keep its value. It now requires such a row to be empty |
| Overlay counts | As strict: they add the journal's rows to the cache's |
| Hot key | As strict for the store: one batch with one write. A batch now keeps each small change until it is written, by design |
| `store.TestFault01PowerLoss*`, `TestFault05IOError*` | The assertions are unchanged, and the cases are resident and evicted as named. Pebble's path for large batches was replaced by streamed batches, which neither test ran. Both now do, and pass |
