# Owners, the Go client, `slots top` and cluster version 3

A model that had not written these features read their code, tried them on real processes, and compared the changed tests with 06045ccd. The sites were 20 ms apart, on four busy cores. Each trial ran once.

## Finds

| Find | Repeated by | State |
| --- | --- | --- |
| **A node of 0.5.0 at cluster version 1 got links from a converted cluster,** against rule U4, and served by that version's rules. Only the acceptor checked the versions, and 0.5.0 accepts every dialer whose formats it reads. The tests had this release's handshake at both ends | Start 0.4.0, upgrade to 0.5.0 without finalizing, and restart two of three sites with this release. The third still ran `INCR` | Fixed: the dialer checks the version in the answer. The third site now replies `-NOQUORUM` until it is upgraded. `TestDialerRefusesLinkToAcceptorAtClusterVersion1` |
| **A node that was added to a converted cluster had no fence** until its first restart, so 0.5.0 started on its directory | A full stop from version 1, `add-node`, and 0.5.0 on the new node. After one restart of that node, 0.5.0 exited | Fixed: it writes the layout before its first membership. `TestClusterOfVersion1ContinuesAtVersion2OnceAMajorityIsUpgraded` |
| The manual's `run_with_retries` took a wrong password for a lost connection, and reported an unknown outcome without a cause after 10 s. redis-py's `AuthenticationError` is a `ConnectionError` | Clients with an unknown user | Fixed: it raises that error, and chains the last one to its timeout. `TestDocumentedRetryHelperRepeatsAfterEachConnectionError` |
| A `booking.Hold` without `CreatedAt` got `ErrUnknown` from `PlaceHold` and from every `ResolveHold`. The code of 06045ccd used that field only for the age | A `Hold` literal | Fixed. `TestRecipes` |
| `NewStep("DEL", "1")` without `Key` deletes the call's first key, and a `Key` in place of a value is stored as its index | `Run` with those steps | A misuse that the client cannot detect without the table of commands. The manual now states the consequence |

`CheckFailedError.Key` has spaces for a key's CR and LF, as the error reply does. Its `Index` is right.

## Trials without a find

| Area | Trial | Result |
| --- | --- | --- |
| Rolling upgrade | From 06045ccd with two nodes a site: upgrade, backup, rollback of all, upgrade again. Finalize with earlier binaries, with a node down, and then with all. Start 0.5.0 after that, also on a disk from before it. Twelve callers of package `client` counted meanwhile, a third of them on two slots | No call failed or counted twice, the slowest took 160 ms, and each refusal was as documented. `verify` passed |
| The same with TLS | The booking workload with 30% carts, a following backup of each release, a pause during `finalize`, and then a killed site | No wrong answer in 114,412 calls. Both backups restored to the 4,361 lines of the source's export |
| Data of 0.4.0 | Through 0.5.0 without finalizing, one node with this release and back, a full stop, `add-node`, `finalize`, and a reboot of all | Tokens, a stream and a pending refund survived |
| Package `client` at owners | Three resizes, a paused node and a replaced one, with one site listed and with three. With TLS and a login, a killed node | No error and no wrong count. The slowest calls took 1.6 s with one site, and 0.57 s with three |
| A late attempt | `token_retention` of 5 s, and the first site paused for 75 s with the call in its socket | The write ran once |
| Steps | Scripts, `PUBLISH`, `BLPOP`, errors inside replies, an empty key, 900 kB and 40 MiB, RESP3 types through `Resolve`, reused and old tokens | As documented |
| redis-py's cluster client and redis-cli at owners | Scripts, locks, blocking reads, both kinds of pub/sub, `WATCH` after `-MOVED` and on two slots, bare `CHECK` and `TOKEN`, invalid arguments | No write ran unguarded |
| `run_with_retries` | Two of five sites killed, paused or cut off | Each increment ran once, within 1.6 s |
| `slots top` | 13 kinds of command at 50 a second, with local reads; a resize; a paused node | Rates of 44 to 51, right classes and partitions, and an empty list after 11 s. Nodes of 0.5.0 add nothing to the rates |

Not tried: the Node.js libraries and phpredis beyond their existing tests, and package `client` as a user with key patterns.

## Changed tests

| Tests | Verdict |
| --- | --- |
| `TestClusterClientConfirmsHoldAfterItsMasterDies` | Restored. The client now honours `Redis.ClusterStateReloadInterval`, and the test sets an hour, at client and at shard addresses. Both cases fail without the reloads in `markSuspected` |
| `TestResendIntoPartition` | Restored. After a fixed second, `OpenSale` need not have had a refusal, and a pending attempt is unknown anyway. It now waits for the refusals, and requires one as the cause |
| The others of [the Go client](../design/go-client.md#changed-tests), and `permissions_test.go` | As strict or stricter |
| Those of [the scheduler and the transactions](../design/scheduler-and-transaction-packages.md#tests) | Each moved test, and each reworded assertion, has its counterpart |
| Those of [cluster version 3](../design/cluster-version-3.md#deleted-and-changed-tests) | One assertion was lost: that `COMMAND` omits the commands of a later version. `TestCommandOmitsCommandsOfLaterClusterVersion` restores it. The other deletions concern conditions that are gone |
| Mutations | Six are deleted, each with its condition. One of them was the only check that the dialer reads the acceptor's version, which the first find needs |

The two tests of owners in `test/clients` already run in parallel, in 54 s together. Most other tests there are sequential. `TestEachKeyIsCountedOnce` takes 69 s and could run beside them,
but it requires commands to succeed during a resize, which a busy machine can prevent.
