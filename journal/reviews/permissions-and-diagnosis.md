# Review of key patterns, the role monitor and diagnosis

All trials used seven local nodes with TLS, three partitions and redis-py.

## Findings

| Finding | Result |
| --- | --- |
| A write committed after a restricted user's `RESOLVE` had replied `aborted` | [Fixed](../bugs/partial-abort.md) |
| `scheme set` leader, auto, leader was logged as leader, auto until the end of the minute. Three `CONFIG SET` gave one record without a value. A reload did not say what it changed, nor a `started` record what had started | Fixed, see below |
| The slow log had the password of a refused `CONFIG SET requirepass`, with a threshold of 0. Only admins read it | Open |
| An rq 2.4.1 worker needs the role `admin`, since it calls `CLIENT LIST` at its start and does not catch `-NOPERM` | Open, and documented. Listing a user's own connections would solve it, but changes a documented permission |
| A restricted user gets `-NOPERM` for `RESOLVE` of a token that a different restricted user has aborted | As documented. Its retry gets `-ABORTED` |

## Audit records

Writing every request was rejected: `reconfigure` polls five times a second, and a restore sends one request for each chunk. So an action has one of three aggregations.
Each action with its own record first ends the sums of earlier ones. A client's command waits for its record, which bounds the memory if the output blocks.
A writer's `SCRIPT FLUSH` stays summed, since it takes no round trip and changes only a cache. Records are written but not synchronized, so a power loss can lose the latest.

## What held

- For 4,372 tokens, a transaction or script across slots raced with `RESOLVE`, and both were then repeated. Each request chose one of three users and one of three nodes.
  Every 1.5 s one user's patterns changed, and `CLIENT KILL USER` ran, which closed 399 connections in all. Meanwhile a node was killed, a site was partitioned, slots moved twice, and a node was paused.
  After the fix, no token had two outcomes, both counters of each token agreed with its outcome, and `verify` passed.
- The records of three `scheme set` and a `CONFIG SET` were complete and in order after an immediate SIGKILL.
- Ten clients were killed in `BLPOP`. None took one of the ten members that were pushed afterwards.
- A restricted user ran redis-py's `Lock` and cluster client, and the three strategies of limits.
- A marked key, a marked value, a password and the hashes appeared neither in a node's log nor in the replies to eight commands and eight routes for the role `monitor`.

## Not covered

The Go, Node.js and PHP libraries as restricted users, and refunds and notifications beyond their existing tests.
The cost of the statistics was not measured again or reduced. Reading the path showed no allocation or lock to remove.
