# The Lua runtime is our own interpreter

## Problem

Seven replicas run each script, and a later release replays it from the log. All must compute the same reply and
commands, and fail at the same step at a limit. Replies and error texts must be those of Redis 8.8. A hold with ten
calls may cost twice the CPU of a native transaction.

The plan was to use a Go interpreter as an unmodified module, instrument the syntax tree, and supply the libraries.

All times are from two pinned cores of a shared AMD EPYC machine with a load average of 15 to 30. They vary by a half.

## Attempt with existing modules

`arnodel/golua` was refused by the module proxy, and was not tried. `Shopify/go-lua` is Lua 5.2, and was not tried again.

For `yuin/gopher-lua` 1.1.2, a pass over its syntax tree put a counting call into each block, and replaced `..` and
reads with a variable index by native calls. `mmcdole/lunar` 0.1.3 exports neither a syntax tree nor an instruction
hook, so the counting and concatenation calls were written into the source. The host returned constants.

| Hold with ten calls, three runs | µs | Allocations | Bytes |
| --- | --- | --- | --- |
| gopher-lua | 8.0 to 9.1 | 61 | 7,048 |
| gopher-lua, instrumented | 7.2 to 9.8 | 61 | 7,048 |
| lunar | 28 to 30 | 44 | 2,100 |
| lunar, instrumented | 29 to 34 | 44 | 2,100 |
| Own interpreter, with all metering (four runs) | 2.1 to 3.2 | 0 | 0 |
| Redis 8.8, including 6 to 9 µs in the commands | 13 to 19 | | |
| For scale: executing the native `HoldFourSeats`; compiling it | 1.7; 2.7 | | |

The guess that instrumentation would be the expensive part was wrong: it is within the noise. The obstacles are elsewhere.

| Probe | gopher-lua | lunar |
| --- | --- | --- |
| `local a, b = 1, 2 a, b = b, a return a .. b` | `22` | correct |
| Length of a constructor with 40,000 numbers | 25,550, after 4.5 s | correct, 16 ms |
| `t[6e7] = 1` | 13.6 s and 4.7 GB with the default settings | 0.1 ms |
| 50,000 times `#t` on an emptied array | 10.4 s | 6 ms |
| 20,000 times `next(t)` on an emptied table | 38 ms | 630 ms |
| 2,000 comparisons of 1 MB strings | 1.9 s | 44 ms |
| `pairs` with tables as keys, in two states | same order | `643192578`, `674931285` |
| `'1e2' + '010'`; `0.1 + 0.2 .. ''` | 108; `0.30000000000000004` | correct |
| Four runtime error texts | all differ, and one contains an address | correct |
| One syntax error text | differs | differs |

What each would still need:

- **gopher-lua.** Its tables, `#`, comparisons, arithmetic, calls and indexing would all become native calls, for bounded
  time or for the error text. Assignments and constructors would be rewritten around wrong results. The syntax errors
  need another parser, and metering needs other libraries. Only the dispatch loop would remain, at five times the
  execution cost of a native hold before any command runs.
- **lunar.** It is far more correct. But instrumenting it needs our own parser and printer, and a deterministic, metered
  `next` needs our own tables, behind native calls. The hold already takes ten times the budget. We did not profile why.
- **Either.** The module's version would be frozen for good, since any upstream fix can change the replay of a log.

So an unmodified module cannot meet the requirements, and most of an interpreter would have to be written around it anyway.

## Design

- **A tree of Go closures, not bytecode.** Steps are defined on the syntax tree, one for each node of a statement, charged once when
  the statement starts. A later, faster implementation can reproduce them. A bytecode machine was not built or measured.
  The price is that there are no coroutines, and that the Go stack needs a bound: each call adds the height of its function's tree to a limited sum.
- **Values of two words**, and small arenas that each run reuses.
- **Tables in insertion order.** No result or charge depends on a hash value, so the hash seed is random and a script cannot
  construct collisions. Reproducing Redis's order would need its fixed hash function, and a charge for each probe.
  The visible cost is that `cjson.encode` orders an object's keys differently. This was [later reversed](../bugs/lua-table-length.md).
- **Memory counts allocation, not live data**, since Go's collector is not deterministic. A loop of `s = s .. x` is charged quadratically.
- **Errors and aborts are panics.** `pcall` recovers only while a Lua error is pending, so an abort is never caught and raised again at each level.
  Any other panic of the runtime becomes `ErrInternal`, since a crash would repeat at every replica and at every replay. A panic of the host propagates.
- **Patterns** compile to a list of items, and backtrack on an explicit stack.
- **Elementary functions** use double-double arithmetic, with every product explicitly rounded. In 40,000 generated calls, `%`, `fmod`, `sqrt`,
  `exp`, `log`, `asin`, `acos` and `atan` had the bits of Redis. `pow` differed by one unit in the last place in 3 of 5,008, and `sin`, `cos` and `atan2` in 5 of 5,536.
  `log10` differed in 4%, and the hyperbolic functions in 12%, by at most two units.
- **Replies** are the typed replies of `resp`, in both directions.

A shortcut for `OK` and one-digit replies took the hold from 32,800 to 28,800 instructions (callgrind). The rest of the
profile is flat. Lookups of constant names are 15%, and could be cached because the libraries are read-only.

## What the tests found

- Comparison with Redis: 359 edge cases in both protocols, 30,000 scripts from each of ten grammars, and five workloads. Recollection of
  Lua was wrong for nested `[[`, `pcall()`, the extra result of `pcall` for an error table, `%c` out of range, and the offsets of
  `cmsgpack` and `struct`. Two differences stay, and are not compared: Redis sign-extends `struct` integers wider than 8 bytes wrongly,
  and returns a reader's error from `load` as a table.
- Timing 92 hostile scripts against an ordinary loop (7 ms for 2 million steps) found two stalls. Moving one integer key between the hash
  part and the array lengthened its probe sequence each time (2.5 s). Reducing a huge angle with `math.Mod` took 260 ms, and was inaccurate too.
  The other scripts that reach the step limit take up to 32 ns a step. Those that reach a memory limit of 16 MiB allocate up to 77 MiB, because buffers grow by copying,
  and took up to 0.4 s when the heap first grew.
- Without the explicit rounding of products, the golden tests fail on arm64: `1e17 % 3` is 4.
- Four fuzz targets ran 2.4 million inputs without a failure.
