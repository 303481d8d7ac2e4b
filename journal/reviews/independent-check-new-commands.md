# The independent check of the commands added after 482090b

A model that wrote none of the code extended an earlier external checker, which is not in the repository. It records each request and reply on seven sites of
real processes with ring7's delays, and searches for a linearization of each group of five keys against a model of the commands.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged write survives; reads are linearizable | The search; 7,000 keys with versioned values, read at every site at the end; `verify` |
| A refused write has no effect, nor has one unanswered at SIGTERM | It is omitted from the search |
| `-UNKNOWN` resolves one way, before later commands on its keys | It occurs once or never, and not after a later command without a token |
| Transactions are atomic in `MULTI`, `onetrip_exec` and `EVAL`; `CHECK` and `WATCH` hold | The model; snapshots of up to 1,000 equal keys |
| A token runs once, across `MULTI` and `onetrip_exec`; it records `-CHECKFAILED` and rollbacks; `RESOLVE` is final | Repeats and `RESOLVE` at other sites, also with a retention of 40 s |
| No key expires early; a refund applies once, and ends with its counter | The model, with bounds from the client's clock |
| `RENAME` moves the deadline and refunds, and refuses counters; `GETRANGE`, `SETRANGE`, `INCRBYFLOAT` | The model, with values of up to about 20 kB |
| A transaction's `TIME` is never ahead; `ROLE` and `WAIT` in a transaction | The model |
| `KEYS`, `SCAN`, `DBSIZE` and `export` see acknowledged writes, each key once | The model and the versioned keys |
| A pipeline keeps its order on shared keys; `STALEGET` is at most 5.5 s old | Constraints of the search |
| Replies take at most 4 s; a majority keeps committing | Replies above 4.3 s, gaps and errors are reported; every node must be ready 90 s after a round |

The faults were kills, stops, power-offs, pauses, partitions, one-way cuts, loss, jitter, wiped and old disks, clocks wrong by up to two hours at a minority, slot moves, scheme switches, resizes, replacements and bursts.
A power-off here drops no unsynced write. Restore, import, TLS, clock faults of a majority and full load were not checked. Up to three clusters shared six cores, each with about 1,000 requests a second.

## Runs

| Commit | Groups | Modelled operations | Result |
| --- | --- | --- | --- |
| 73f611e | 1,503 | 111,970 | One false violation (1); one search reached its limit, and passed with `MGET` split by key |
| e96e9a5 | 3,195 | 254,876 | One false violation (1); two searches reached their limit; one export seemed to lack a key (3) |
| e96e9a5 | 636 | 51,895 | Passed, with 259 exports |
| ab1755b | 3,803 | 254,314 | One false violation (2); 181 exports passed |
| 761c331 | | | The search is void (4); the other checks passed |
| 23fddd6 | 1,083 | 57,387 | Passed, with scripts |
| c6a333c | 2,557 | 191,134 | No violation in 24 rounds; one search reached its limit (5) |
| **dcca8df**, the last run | 1,634 | 86,313 | Passed, in 9 rounds |

1. The checker dropped an unknown write whose `RESOLVE` said `aborted`. That write had recorded a failure, which a repeat rightly got.
2. The model let a `SET` of an absent key with a past `PXAT` invalidate a `WATCH`. Redis 8.8 agrees with Onetrip that it does not.
3. **Not proven.** The checker read standard output and standard error through one pipe, and skipped a line if a progress message split its `"key"`. The output was not kept.
   In about 180 later exports read that way, a message split a line 23 times before its checksum, once after the first byte. That gives this cause a chance of about 5% in the earlier runs.
   With separate pipes no export lacked a key, and the export's code showed no cause.
4. The checker's script took the name `TOKEN` from `ARGV`, and got an error. The name must be a literal, which the manual now says.
5. The reply at which it stopped follows if three writes that were in flight when all sites stopped each ran once. The rest of that group's history is unchecked.

Healthy sites sometimes got `-UNKNOWN`, `-NOQUORUM` or `-OVERLOADED` during a minority's faults, up to about 50 sampled replies in a round. One replica stood by for 60 s.
The cores were shared, and timers were up to 150 ms late, so these runs do not show whether that happens with spare processors.

## The checker can fail

Each binary had one deliberate bug, and ran one round.

| Bug | Groups with a violation |
| --- | --- |
| A token records no failure | 1 of 105 |
| A refund ignores its counter's incarnation | 13 of 116 |
| `RENAME` drops refunds | 3 of 115 |
| `SETRANGE` truncates | 16 of 117 |
| An issued write gets `-NOQUORUM` instead of `-UNKNOWN` | 3 of 47, and 3,101 other failures |

## Findings

About 68,000 replies of 73f611e were compared with Redis 8.8, in RESP2 and RESP3: floats, renames, ranges, watches, patterns with tags and argument errors. Only the first finding differed.

- **A pipeline does not order `KEYS`, `SCAN` or `DBSIZE` with its writes.** In 160 pipelines each, they missed the preceding `SET` 10 to 12 times, and saw the following `DEL` 69 to 71 times.
  The docs promise order only on shared keys, and now list this difference. A barrier was not built: on a multiplexed connection, each page of a scan would delay all holds by up to two round trips.
- **A chain of renames is not paced.** 4,000 pipelined renames of one 1 MB value, each to a new name, got 2,003 `-UNKNOWN`, and another client's write got one. Only the first source has a known length.
  1,500 renames between two names were paced, and all succeeded. A fix needs the lengths of pending writes, a further mechanism for a rare use, so this is a known issue.
- **No hint follows refunds through a pending `RENAME`.** 200 pipelined pairs of `RENAME hold same-name` and `EXPIRE same-name 0`, each hold with its own counter, got 365 `-UNKNOWN`.
  1,000 pairs with distinct names took 0.3 s. This is a further trigger of [a known issue](../bugs/immediate-expiries-stall-pipelines.md), without a test of its own.
- 8,000 pipelined `INCRBYFLOAT`s of a number with 4,900 digits got 804 `-OVERLOADED`, and another client got two.

## Changed tests

The changes of 3f13c4d and 46a51ca add cases or follow a new error text, and weaken nothing. In `test/promises`, a failed check may now be true at any time since its token's first unrefused attempt, as recorded failures require.
That checker also rejects a commit or another error after a failure, which is stricter. Its wait for `onetrip_data_is_copy` follows the new refusal of `trust-disk`.
