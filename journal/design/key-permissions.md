# Key patterns are checked at the client's node, and travel with scripts and tokens

## Problem

Any writer could delete sold seats, and the monitoring login could read customers' data. Each node has its own file of users, so a replica must never consult its own.

## Where the check runs

| Option | Verdict |
| --- | --- |
| In each command | Not built: a new command could omit it |
| At the replica, for every payload | Not built: each write would carry the patterns, and seven sites would match them |
| On the compiled payload | A second decoding, and `MULTI` could not refuse while queueing. It serves only an `EXEC` whose user's patterns have changed |
| In the dispatch, on the keys that the registration names | Chosen. Nodes forward only compiled operations, so nothing is checked twice |

A test compares that check with the keys that each registered command declares. A command for which it sees no refusal must be in an explicit list.

Only a replica knows a script's undeclared keys, so that payload has the patterns. They are in the header, outside a token's fingerprint, so a retry after a reload is still the same write.
The header's four flags were taken. A watch count of 0, which no encoder had written, now announces them, and every earlier payload decodes as before.

`SCAN`, `KEYS` and notifications are filtered at the client's node. That needs no format, and follows a reload at once.
The role `admin` cannot have patterns, which covers backups, exports, imports and profiles. The only other route that names keys is the status page's list of hot keys.

## Tokens

A token is a slot and a name, and a hash tag reaches any slot. Checking only the key of `RESOLVE` would let a user read or cancel any write whose token it knows.

| Option | Verdict |
| --- | --- |
| One namespace for each user | Rejected. After a change of user, which is how a password is rotated, a retry would run twice, and `RESOLVE` would call a committed write aborted |
| The token's name must match the patterns | Sound and stateless, but every client with random tokens would fail |
| Shared names, and an owner in the record | Chosen. Any doubt gives `-NOPERM`, never another outcome |

The owner is 8 bytes: a hash of the user's name and one of its patterns. Either may be equal, so it survives a change of one.
The abort of a restricted user stores its patterns, and yields to another user's write on none of those keys. That write replaces the record, so the aborted write still cannot run.
Such an abort could hide that an earlier record has expired, so an unrestricted `RESOLVE` checks the horizon again.
A user who knows a token in advance can still use it first. Only separate namespaces would prevent that.
The yielding abort [gave two outcomes for one write](../bugs/partial-abort.md), so `RESOLVE` now aborts the writes of all keys.

## Measurement

`BenchmarkBookingRequests`, `BenchmarkKeyPatterns` and `BenchmarkExecute` ran with fixed iteration counts, alternated three times on three cores of a busy machine.
The figures are the process's CPU microseconds for one request, with its client. Stolen time was below 0.1%.

| Without users | Before | After |
| --- | --- | --- |
| A hold in the server | 13.6, 12.3, 12.7 | 13.8, 11.5, 11.8 |
| A hold in the executor | 3.8, 4.0, 3.8 | 4.0, 3.9, 3.9 |

The first version tried each pattern in turn. A binary search over the patterns' literal prefixes now selects the first candidate, and the linear search runs only if that one fails.
The two versions ran at different times, so compare within a column.

| Request | Patterns | Linear | With the search |
| --- | --- | --- | --- |
| Hold | 0 | 11.9, 12.9, 12.9 | 14.8, 15.8, 14.6 |
| Hold | 1 | 16.2, 14.4, 15.2 | 16.9, 17.8, 14.7 |
| Hold | 100 | 133, 124, 131 | 18.1, 19.2, 16.8 |
| `STALEGET` of 5,000 keys | 0 | 1,406, 1,351, 1,083 | 1,444, 1,584, 1,298 |
| `STALEGET` of 5,000 keys | 1 | 2,069, 1,949, 1,897 | 1,809, 1,720, 1,732 |
| `STALEGET` of 5,000 keys | 100 | 31,137, 32,989, 34,425 | 2,073, 1,981, 1,555 |

Three real nodes then ran with three different pattern lists for one user. A script across partitions got the answer of its client's node, and `verify` found equal replicas, also after all were killed.
Owners and partial aborts survived that, and a backup and restore. On 60,000 keys, redis-py measured these milliseconds for the first version:

| Request | Without patterns | One pattern |
| --- | --- | --- |
| `KEYS` that returns half | 87, 59, 72 | 73, 79, 96 |
| The same `SCAN` | 192, 173, 174 | 210, 187, 179 |
| A script of 5,000 `INCR` | 22, 13, 7 | 59, 14, 16 |
