# Executing a transaction across partitions

## Problem

Each participant has only its own rows, and all must reach the same result. The plan was one exchange: each sends the records of its keys,
and each runs the whole program. That fails for a large collection, whose members are in B+tree pages. Which pages a command reads can depend on
another partition's data: `ZREM b (LPOP a)` in a script, or `SMOVE`. So can the keys that a script builds.

## Options

| Option | Result |
| --- | --- |
| Send whole collections, up to a limit | Not built. A list of 50,000 short members is 772 KB, for an `LMOVE` that needs 2.3 KB. A job queue would stop working once it grew |
| Each participant runs its own commands, and sends their replies | Not built. Its inputs are smallest for collections, but scripts, `RENAME` and the `STORE` forms still need rows. So it is a second mechanism, and it must also merge the limits, the raised interval and the rollback of a checked transaction |
| Void the attempt, and propose again with the missing pages named | Not built. A wide-area round trip for each dependent read, and a busy collection changes its pages meanwhile |
| **Send the rows that a run has read, in rounds** | Chosen |

The ordinary executor runs on a `State` that has the inputs. A run that reads any other row stores nothing, and its own new rows form its next round.
A run on the first n rounds of all inputs is the same everywhere, so any site can supply a round, and all participants finish in the same one.
No command knows about partitions. Streams and key events were written at the same time, and streams needed no change.

The first round runs each command as if the foreign keys were absent, so a command whose keys are in one partition needs no second round.
A string from 4 KiB is sent as its length, until a run reads it.

| Transaction, on collections of 50,000 members and a string of 1 MiB | Rounds | Bytes of all inputs |
| --- | --- | --- |
| Three `INCR` | 1 | 90 |
| `APPEND` and `EXPIRE` of the string, `INCR` | 1 | 60 |
| `LMOVE` | 1 | 2,292 |
| `RPUSH`, `ZADD`, `STRLEN` | 1 | 6,755 |
| A script with `ZREM b (LPOP a)` | 3 | 5,900 |
| `RENAME` of the list | 1 | 772,036 |

## Details that were easy to get wrong

- **Undeclared keys.** Only a key's owner knows whether it is declared. If the executor checked that, a participant that already had the row would finish while the owner voided. So the `State` checks it when it reads an own row, and the round says so.
- **Time.** Each piece gets ordinary time bounds, which its input carries. All use the first closed interval and the highest payload version. The first version re-encoded the bounds with the node's active cluster version, so sites could have differed during a finalization.
- **Tokens.** Replicas discard expired token rows at different times, so the owner sends the result of the lookup, not the rows.
- **Random choices** use the transaction's ID in place of the epoch, which differs between participants.
- **Pages are stored by slot,** so a `RENAME` to another slot copies them, under a new generation. With the old one, renaming back collided with pages that the sweep had not freed.

## Cost

`BenchmarkCartPiece`, on a busy machine: the two calls of one participant take 14.7 µs and 39 allocations. The same cart as one proposal takes 3.6 µs and none.
The program is decoded twice and the inputs go through a map; neither is optimized.

Each piece carries the whole program. On seven sites with three nodes each, one run each: an `MSET` of 1,000 values of 1 KB took 340 ms instead of 180 ms in one slot, and a
pipeline of 500 `MSET`s of 100 keys 2.3 s instead of 0.8 s. Omitting the values of foreign keys from a piece would reduce that.
