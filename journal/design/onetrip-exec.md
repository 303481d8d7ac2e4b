# One command for a whole transaction

**Problem.** Libraries [misroute Onetrip's own commands and omit their key prefixes](../bugs/libraries-miss-keys-of-own-commands.md), and `MULTI` depends on connection state that
they [lose](../bugs/guard-on-another-connection.md) or [mishandle](../bugs/phpredis-mishandles-exec-errors.md). Every library knows where the keys of `FCALL` are.

**Design.** `CompileCall` replaces each key index with its key, in place, and adds the commands to the same `Transaction` as `MULTI`. The payloads are identical, so tokens match across both
forms and replicas need no change. `FuzzCallMatchesMulti` checks that for every command.

| Question | Decision |
| --- | --- |
| Keys in `COMMAND INFO` | The first key, instead of Redis's `movablekeys`. For that flag redis-py sends `COMMAND GETKEYS` before each call, always to the same node |
| A command that cannot be queued | Its own error with its index. `EXECABORT` would hide the cause, since there is no `+QUEUED` reply to carry it |
| A refused sole `RESOLVE` or `STALEGET` | The error is not wrapped in an array, so retry code sees `-NOQUORUM` as for any call. The server adds the array header while it writes the reply |
| An earlier `WATCH` | It does not apply, as with any single command in Redis. A pooled connection's leftover watch would otherwise fail an unrelated call |
| The throttle | It goes by the first key, before compilation. `MULTI` is compiled first |

## Cost

The server's work for a hold of two seats, from `go test ./internal/frontend/server -run '^$' -bench BookingRequests`. The times are five alternating runs on four cores of a busy machine.
The instructions are the difference between runs of 24,000 and 4,000 holds under callgrind.

| Form | Time | Instructions | Allocations |
| --- | --- | --- | --- |
| `MULTI` | 5.4 to 7.1 µs | 47,900 | 4 |
| `onetrip_exec` | 5.3 to 7.2 µs | 47,400 | 4 |
| `STALEGET` of 5,000 keys | 0.45 to 0.55 ms | | 6 |
| The same in `onetrip_exec`, which has twice the arguments | 0.52 to 0.64 ms | | 6 |

The first version allocated 19 times: `errors.Is(err, errCrossSlot)` converted a struct to an interface for each command, also without an error.
A hold also has more than the 64 arguments for which a connection keeps slices. Such a request took the reader's slow path, and allocated when it returned its list to the pool.
It now takes the pooled list before the fast path, and reuses the pool's entry.

**Not tried.** A call knows each key's index, so it could skip hashing a key at each use. That needs a second path into the key table.

`onetrip bench` now counts the arguments of the call, in which each key appears once. Its ratio of wide-area bytes to argument bytes is therefore not comparable with earlier runs of the booking workload.
