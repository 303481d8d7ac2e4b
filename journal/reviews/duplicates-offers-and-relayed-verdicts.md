# Review of duplicates, early offers and relayed verdicts

A model that did not write them read these changes at 2a0c4d10, for ways to break atomicity, strict serializability, a connection's order,
the meaning of a refusal, tokens, and the agreement on verdicts.

| Commits | Change |
| --- | --- |
| 3182528a | Rule X1: offers follow decided epochs |
| c2324d8a, a2e98477, 338ac337 | Rule 7: duplicates of lost writes; a pipeline's affinity to one site |
| 9a30c9bd, 18c35c38, f6ffc448, 863132fc | Rules V9 to V11 |

## Fixed: a duplicate followed an unknown write

A connection sends `SET a 1`, and 1.5 s later `ONCE t SET a 2`. Their link fails, and the router rightly sends no duplicate. The first write gets `-UNKNOWN`.
`pruneUnknownWrites` then deleted that record, since it counted the tasks of flows and holds but not the lost writes. At the next failure of any link,
`sendDuplicates` saw no write in doubt, and sent the second one. Rule 7 forbids that dispatch.

The first write's deadline has passed by then, so the two could change their order only under wrong clocks. That was not reproduced: the test shows the dispatch.
fb538d8c keeps the record while a lost write precedes it, and adds `TestRule7WriteIsNotRepeatedAfterAnEarlierOneHasBecomeUnknown` and a mutation.

## Open: a false alarm of the simulator

`go run ./cmd/onetrip-sim --seed 2000000940069` fails with `derives the input "5@…" …; another replica had "4@…"`. The inputs belong to two attempts with different IDs.
The first was in the epochs 4 and 6, and the offers of the second name it as void. The second is in the epochs 5 and 7. One offer had the same `Minimum` in both rounds,
so both got the same timestamp. No rule forbids that, but the checker identifies an attempt by its timestamp (`transaction.attempts` and `effectiveTimestamp` in `internal/testing/sim`).

The checker is unchanged, so the rest of that seed is unchecked. It should identify an attempt by its ID, which `PieceMachine` does not get today. A key of participant and position
would be simpler, but would accept an input of the other attempt.

## Read without a find

| Question | Why it holds |
| --- | --- |
| Can a duplicate overtake a later command? | One that was answered or lost sets `isOvertaken`. `lostKeyCounts` blocks all further ones, and a hold prevents the duplicate |
| Can a transaction be refused while its duplicate runs? | A duplicate needs all pieces lost, or one executed. Neither leaves a piece to refuse or restart |
| Can a reply that no token records settle a write? | The null of a failed `WATCH` does. A marker is a position and never returns, so the original fails too |
| Can the duplicate that reads a cart's reply execute it? | The assembler stores the token after a pass and a failure, and keeps its key until then (V7) |
| Does affinity affect order? | It only selects a route. `canUseRoute` still drains the flow first |
| Can two pieces wait for each other across an epoch change? | A decided epoch has all its proposals, and both lanes' horizons bound the offer from below |
| Can a provisional or conditional verdict be relayed as an input? | `relayInput` sends only partners' recorded inputs. The own one goes through `buildInputAnswer` |
| Can an old report confirm too much? | Inputs only accumulate, so it has a superset of the dependencies |
| Can a continued forecast keep a stale set? | A member that leads a key reads the row again, and a skipped one makes its keys unknown. A canceled batch or a snapshot starts again |

## Runs

These ran without the fix, for nine minutes on four cores.

| Simulator | Seeds | Result |
| --- | --- | --- |
| `onetrip-sim`, with verdicts | 2,200: 200 from 2,000,000,940,000 + i × 31,250,200, for i from 0 to 10 | Only the false alarm |
| `TestMixedLoadUnderRandomFaults` | 94001 to 94058 | Pass |
| `TestLedgerIsStrictlySerializableUnderRandomFaults` | 94001 to 94028 | Pass |

With the fix, the router's tests pass, and so does seed 1 of those two and of the two tests in `nodesim/forwarded_write_test.go`. Nothing ran on real processes.
