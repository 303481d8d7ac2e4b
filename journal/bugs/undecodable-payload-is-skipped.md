# A committed payload that could not be decoded was skipped

## The problem

A review found it by reading. Only an unknown payload version stopped a node. An unknown opcode or a truncated payload got
`-ERR malformed encoding`, and these were executed as if the unknown part were absent:

- an option bit that no opcode has, or that another opcode has, such as `APPEND` with the bit of `NX`;
- a flag of the time bounds;
- a mode of a row write, which ran as an overwrite, or a result of a slot migration's step, which was stored.

A replica of a later release would apply such a payload, so the two would differ without any error. No released binary writes one.

## The fix

`command.Execute` validates the decoded payload and returns an error before it changes anything. The state machine reports
`ErrVersion` with the partition and the position, and never returns. It is not `ErrDamaged`, since a quarantine would discard intact data.

Each opcode lists its own options. One mask for all opcodes would have missed the likeliest case, a known bit on a further opcode.

A payload that stops one replica stops all of them, at every restart, so no input may compile to one. `TestEveryCompiledPayloadDecodes` gives every
command the arguments of every other, and the harness of every test and of `FuzzCompile` fails on that error. One producer did not validate:
a slot migration copied rows as it found them. A step with an invalid row now compiles to an error reply.

## Options

| Where to validate | Result |
| --- | --- |
| In a separate call before `Execute` (a2aee8e) | It decoded each payload twice unless the lookahead had it. Replaced |
| In the decoder | Not built. Dry runs, prefetches and retries decode too, and would each validate every row of a restore |
| In `Execute` | Chosen |

A stored *row* that cannot be decoded still gets an error reply. That is outside this change.
