# The command executor: payloads and working copies

## Problem

Seven replicas execute every write, within a budget of 60 to 140 µs of CPU per write for the whole cluster, and
each payload crosses six wide-area links. Execution must also be able to end with no effect: on a failed check, on
an error in a checked transaction, and on a refund counter that the proposal did not declare.

## Choice

The origin parses once, into canonical instructions (opcode, option bits, varints). Replicas never see keywords.
`INCREX stock:1 BYINT -2 LBOUND 0` is 27 bytes of arguments and 13 of payload. A plain `SET` has no keyword to
save: 19 bytes against 18. The canonical form also makes a token's fingerprint independent of letter case and
option order. Sending the raw arguments was not built.

An execution loads each record once into a working copy and writes the changed ones at the end. Rollback is then
"do not commit", with no undo log.

## What each part gains

`BenchmarkExecute`, no reply, state writes discarded; three alternating runs on a shared AMD EPYC with a load
average near 6. Each variant changes one thing.

| Case | As built | Variant | Its time |
| --- | --- | --- | --- |
| `SET` | 309, 360, 362 ns; 1 allocation | a new executor per call instead of a pooled one | 1237, 1279, 1341 ns; 11 allocations |
| `INCREX` | 226, 289, 302 ns; 1 allocation | the same | 937, 1071, 1130 ns; 10 allocations |
| `MSET` of 1,024 keys | 288, 312, 327 µs | linear search of the working copies, no index above 16 | 1153, 1201, 1202 µs |
| 10,000 `APPEND`s in one transaction | 2.4, 2.6, 2.7 ms | a copy of the value per `APPEND` | 702, 803, 838 ms |

The remaining allocation is the record that the store takes over. The profile is flat: no function has more than
4.2% of the samples.

## Wrong guesses about Redis

Probing Redis 8.8.0 before writing the parsers showed behaviour that the option lists do not suggest:

- `GETEX missing EX 0` is null and `DELEX missing BAD x` is 0: the key is looked up before these arguments are
  validated. That needed an instruction whose reply depends on the key's presence.
- `SET k v IFEQ a NX` is accepted, while `SET k v XX IFEQ a` is a syntax error.
- `SET` accepts a repeated option; `INCREX` does not.
- An `INCREX` that is out of bounds sets no expiry, even when it moves towards the bound.

400 seeds of 1,000 random steps then matched Redis with no difference.
