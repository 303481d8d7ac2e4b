# Reading the code as a newcomer

## Problem

Many features had been added in parallel, so a model read the whole code again. The architecture page named none of the new
packages, nothing checked its claim that imports go one way, and several utility functions existed in up to a dozen copies.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the layers are defined | A list in the test, or the table on the page | The table. The test parses it, so an unlisted package or a renamed function on the write path fails. It was seen to fail for an upward import, an unlisted package and a wrong function name. |
| Two dispatchers for calls between nodes | Keep the three fixed methods, or register them like the others | One dispatcher. That changes the wire format of calls, which is version 2 now. The 16 MiB limit on a response, which only the fixed methods had, applies to all. |
| The scheme names | A third package for the list, or `config` importing `synthesis` | The import. `config`, `placement` and `membership` became a layer above the pure packages. |
| `getToken` and `getHorizon` | A shared function with a local decoder, or with one in the pooled executor | The executor's, since a decoder passed to a function value escapes. `BenchmarkExecute/ONCE_INCREX` has 4 and 3 allocations before and after. |

## Findings

- `deadcode -test ./...` found nothing. Most rows of the duplicate search were import blocks and constant
  lists; the real copies were below its six-line threshold, and were found by listing function names.
- One of 105 mutations survived, before any change of this audit: counting the barrier reply of a replaced
  incarnation. The product was right. A later fix had made such an incarnation stop replying once it learns of
  its replacement, and in the named test it learns of that before it replies. A second test delivers a reply
  from before that moment, and catches the mutation. `make test` checks only that each mutation applies, so
  `make mutations` must be run after a change of the core.
- `admission` meant both the limit on work in flight and the position from which a new incarnation may vote.
  The latter is `getJoinPosition` now.

## Second pass: `node`, and the packages beside the write path

A model read every file other than tests in `node`, `admin`, `membership`, `placement`, `handover`, `transfer`, `rowstream`,
`security`, `config`, `statuspage` (its scripts too), `telemetry` and `cmd/onetrip`.

| Question | Options | Choice |
| --- | --- | --- |
| Three loops for failover between replicas | One loop with a predicate for the result, or one with a callback | The callback, `tryReplicas`. Only the status needs a predicate, and it expresses that as an error. The final error wraps the error of every replica; two of the loops had kept only the first. |
| The error for an unknown partition | `ErrInvalid`, as the slot calls had it, or `ErrUnavailable`, as the backup had it | `ErrUnavailable` with `errNoPartition`. A transfer does not retry `ErrInvalid`, so a retirement would have ended a backup. The handover, which abandons a retired destination, tests for `errNoPartition`. |
| Eight concurrent fan-outs | An iterator in order of completion, or a slice in order of input | The slice, `mapConcurrently`, which needs no mutex at the caller. Only `pollFounding` ends early, and it cancels its context. The drain keeps its own group, because it must have no limit. |
| `errSlotMoving`, recognized by its text | A second format for the row stream's refusal, or the response of an ordinary call | The ordinary response, followed by the rows. Calls are version 3. |

- Without TLS, `init`, `status`, `safe-to-stop`, `scheme` and `slots` never returned from a paused node, even with
  `--timeout` or `--wait`. Only `reconfigure` had a timeout for a request, and they share it now.
  `TestRequestToPausedNodeTimesOut` failed before. `verify` still has none, since the node sends nothing until its scan ends.
- The stop check loaded the cluster before the placement, so a change of membership between the two loads could
  index a node that the cluster lacked. It was found by reading, and has no test. The check uses one view now.
- `deadcode ./cmd/...` found nothing in these packages, and the duplicate search listed only idioms such as ticker loops. The
  real copies were again shorter or spelled differently: the range of `--speed`, a `tabwriter` and a response header.
