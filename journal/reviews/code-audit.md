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

## Third pass: 41 later commits, and the remaining packages

A model read the diff since the second pass, tests included, and the files other than tests of the packages that it had skipped.
In `partition`, `replica`, `transport` and `sim` it read only the diff. It found no wrong answer and no loss of data.

| Question | Options | Choice |
| --- | --- | --- |
| Two keep-alive loops and two idle timeouts for long admin requests | Keep each beside its request, or share them | Shared, in `admin/keepalive.go`, for `verify`, row writes and transfers. |
| The stub that sized the heap on systems other than Linux | Keep it, or remove it | Removed. `cmd/onetrip` imports `localcluster`, which builds only on Linux, so nothing could compile the stub. |
| The wait in `server`'s tests | `testutil.WaitUntil`, or its own | Its own. With the race detector on two cores the slowest tests take about 9 s, too close to the shared 20 s. |
| Functions that only tests call | Remove all, or keep those that tests of other packages need | A snapshot's `ComputeDigest` and `WriteTo` are removed. `GetProcessID`, `ReadValue` and `GetMembership` stay. |

- Step 2 of the write path named `router`'s `Submit`, but clients' commands had moved to `SubmitFrom`. The architecture test passed,
  since it checks that a function exists and not that it is on the path.
- `deadcode -test ./...` found nothing. Without `-test` it missed the snapshot's two methods, which a list of the identifiers
  that only tests use found. The duplicate search listed 115 pairs, nearly all imports and constants.
- The wait in `store`'s tests had no timeout, so a failure showed only as a hang of the package.
- The adapter for the Node.js clients had no type annotations. It passes `tsc --strict` now, but no test runs that.
- `server` computes a command's slot for the throttle, and `Compile` computes it again. Passing the key to `ShouldRefuse` would
  limit the first to the time in which a throttle exists. That was left, and its cost was not measured.
