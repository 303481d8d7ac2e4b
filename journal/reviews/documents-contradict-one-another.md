# The documents contradicted one another

Found by a model that listed the promises of 387382e. In eleven places, two pages promised different things.

| Subject | Result |
| --- | --- |
| Two old disks | The stronger promise now holds, however late the other sites start |
| Sites needed after reboots | Six of seven on every page. Five [cannot be safe](../bugs/rebooted-majority-refuses-writes.md), which is a known issue |
| Early expiry | Two cases [remain](../bugs/holds-end-early-after-clock-faults.md), as known issues. docs/commands.md now says so |
| Refunds within a second | The simulator requires it, also through two site crashes and slot moves. A sweep's proposal fails, and is repeated after 2 s, only for overload, a lost majority or a timeout. The 2 s of the check on real processes is that check's limit |
| Commands on moving slots | They wait, except for [one known issue](../bugs/moving-slots-refuse-commands.md) |
| Upgrades | [A wrong instruction](../bugs/documented-procedures-fail.md), corrected |
| Descriptors | A wrong number, corrected |
| `forgotten` | A wrong number in docs/booking.md, corrected. The margin of 30 s covers the time that `RESOLVE` itself is under way. Removing it could turn a committed write into `aborted` |
| Exit status 1 of `import` | A wrong count, replaced by two complete lists |
| Users need no restart | A wrong instruction, corrected: changed users need none, and turning logins on or off does. A reload that turned them off would open a node on a truncated file |
| `cache_bytes` is a ceiling | Open; see below |

## The token index exceeds `cache_bytes`

It now [moves to files](../bugs/token-index-exceeds-cache.md).

## A second list

A model that listed the promises of 05be01f4 found 27 more. Where the product falls short of a promise, the promise stays, and its page links to the known issue.

| Subject | What is true | Evidence |
| --- | --- | --- |
| Sites needed after reboots | Four unrebooted ones, any six, or an operator. The list of promises had only the six | The table of restarted replicas |
| A reply within 4 s | It holds for each command. The guide now links to how a long pipeline counts | The client reference |
| Refunds within a second | With a majority, and within the sweep's capacity. "Normally" is gone | The first list |
| Tokens and limits | A limit that is exceeded during the execution is recorded | Run with the step limit and the work limit |
| Errors of scripts | A script's own `CHECK` that held undoes nothing. A queued `CHECK` rolls the script back | Run in all three forms |
| One round trip | The page now names the two exceptions of the others | |
| Local `SCAN`, `KEYS` and `DBSIZE` | They are local with local reads | 0 to 5 ms on one partition with a floor of 16 ms |
| Effects of clocks | They also affect the order of `-UNKNOWN` writes, and of unrelated writes in a backup | The limits of both proofs |
| Errors under overload | The promise stays; the page links to the known issues | |
| Keys of a transaction | A script reaches more keys than a transaction may name | `getKeyLimit` and `getScriptLimits` |
| Data of every release | It opens if each cluster version is installed in turn | `formats.MinCluster` |
| Detection of copies | Most are detected, and the linked section lists the others | |
| Audit records | They pass through the log's queue, which drops lines while standard error is full | `logQueue` |
| The binary for a backup | Only another version of the data API is refused | `connectCluster` |
| A backup while a partner is down | It retries for a minute, and then fails | `downloadCut`, by reading |
| Other partitions after a loss | They serve, except for blocked keys | |
| A full disk | The cluster needs no operator, but that node does | |
| Fields of an import | The sample error lacked three | `internal/backup/line.go` |
| Moving slots | The page named only one of the two known issues | |
| `/readyz` | 1.25 s is for a blocked loop, and 5 s for a stable position that stands still | `progressTimeout` |
| A lost partition | Salvage it | |
| `onetrip local` on macOS | It is built for that too. It was not run there | `process_darwin.go` |
| The conversion at the first start | It waits for a majority of a partition's nodes. The changelog of the fourth release is less exact | The upgrade guide |

Fixes of the product or of a page had already settled the other four: the order at a shard address, range removal, OnetripClockSkew and a damaged `changes.log`.
