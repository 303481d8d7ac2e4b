# Connection commands accept arguments that Redis refuses

**Found** by a model that tested the clients, for `COMMAND GETKEYS`, `SELECT 00` and `CLIENT NO-EVICT x`. A comparison of about 150 unusual requests with redis-server 8.8.0 showed the others.

| Request | Reply | That of Redis, and now |
| --- | --- | --- |
| `SELECT 00`, `HELLO +3` | Success | Not an integer |
| `SELECT 2147483648` | The index is out of range | The value is out of range |
| `CLIENT NO-EVICT x`, `CLIENT NO-TOUCH x` | `OK` | A syntax error |
| `CLIENT HELP x`, and the other `HELP`s | The help | A wrong number of arguments |
| `CLIENT LIST x`, `COMMAND LIST x` | A wrong number of arguments | A syntax error |
| `COMMAND GETKEYS PING` | An empty array | The command has no key arguments |
| `COMMAND GETKEYS` of an invalid command | That command's error | Three errors of its own |
| `HELLO` with a wrong password and then a bad option | `-WRONGPASS` | The option's error. Only the last `AUTH` counts |
| A keyword with a letter that Unicode folds to ASCII | Accepted | Refused |
| `CONFIG GET SAVE`, `CONFIG GET sav[f-d]` | `save`; nothing | `SAVE`; `save` |

**Cause.** The handlers used Go's parsers for integers, keywords and patterns. The differential test covers only `internal/command`, which has those of Redis.

**Fix.** The handlers use that package's integers, patterns and arity check. No stored or replicated format changes.

**Kept, and now listed in the manual.** Redis runs the rest of a transaction after a failed `SELECT`, and so writes to a database that the client did not mean. Onetrip discards it.
Absent subcommands, filters and fields would be features. `SCAN` still refuses cursors that it cannot have returned.

**Test.** `server.TestConnectionCommandsCheckArgumentsAsRedisDoes`. `TestConnectionCommands` expected `databases` from `CONFIG GET DATABASES`, and now expects the reply of Redis.
