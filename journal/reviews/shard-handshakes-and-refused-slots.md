# Review of the topology at shard addresses, refused slots, and two fixes of commands

A model that had not written 8ece9207, f5069c84, b475348b and 52eba7ca tested them on real processes for about 30 minutes, mostly with three sites, on a busy machine.

## What did not hold

| Commit | Result |
| --- | --- |
| f5069c84 | go-redis's full-duplex autopipeline was still refused after an outage had ended. [Fixed](../bugs/resent-pipeline-is-reordered.md#refusing-the-rest-of-the-pipeline) |
| 8ece9207 | ioredis with `disableClientInfo` still reordered carts. [Fixed](../bugs/cart-is-reordered-at-shard-addresses.md#clients-without-one-of-those-names) |
| | So does node-redis with RESP2 and `disableClientInfo` only in `rootNodes`. Open: a node cannot tell which connections belong to one client |

## What held

| Commit | Test |
| --- | --- |
| 8ece9207 | Of 17 configurations of ioredis, node-redis and valkey-glide, all but those three kept the order or got `-CROSSSLOT`. On 05be01f4, 14 of the 17 reordered |
| | Five configurations of redis-py ran a cart. `redis-cli -c` gets `-CROSSSLOT` for several slots unless it has `-3`. `redis-benchmark --cluster`, the booking demo at both addresses, and the benchmark's booking workload (also with TLS), recipes and commands worked |
| | go-redis with `DisableIdentity` ran across a rolling upgrade from 05be01f4, and kept the order from the second interval of 2 s after the finalization on |
| | With the fix above, ioredis and node-redis reordered no cart in 16 kills, drains, starts and resizes, with or without their names |
| f5069c84 | With the fix above, pools of go-redis, and of redis-py with TLS, `WATCH`, blocking pops, scripts and carts, had no refusal from 6 s after overload, isolations, kills and pauses on. Each counter was between its successes and those plus its unknown outcomes |
| | Carts with a partner that was down refused no other write of their slots, in pipelines of up to 900 |
| | The heap stayed at 28 MiB from 150,000 to 400,000 refused writes, on 4,000 connections |
| | Under overload, pipelines of 200 and 1,000 with a success behind a refusal were 79 and 524 before it, 21 and 25 with it, and 2 to 12 and 9 to 13 with the fix above. Throughput varied fivefold between those runs |
| b475348b | A retry of `PUBLISH` or a script without keys under another user published once: with RESP3, as `EVALSHA`, after an error, and after a restart of all nodes. An abort refused it. `verify` passed |
| 52eba7ca | A joining node gave `-NOQUORUM` for `MEMORY USAGE` and transactions of 1,500 keys, and ran them after `reconfigure`. Until then `COMMAND` omits `MEMORY`, and a `MULTI` with it gets `-EXECABORT` |

None of the commits changes a message or a file. b475348b changes execution only for scoped records, which need cluster version 2. The tests of the last two fail without them, and the mutations of the first two are caught.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestMisroutingLibraryIsShownOneMasterAtShardAddress` | As strict. Its last line moved to a test that checks both cluster versions |
| `TestPipelineKeepsOrderOfCartAndLaterWriteWithoutLibraryName` | Stricter: it was an expected failure |
| `TestResentWriteThatWasOvertakenIsRefused` | The same. Only its table moved |
| `TestRestrictedUserCannotUseUpTokenOfWriteWithoutKeys` | Stricter. Its control line is implied by the former expected failure, which now passes |
| `TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2` | Stricter: it has three cluster versions and a transaction |
