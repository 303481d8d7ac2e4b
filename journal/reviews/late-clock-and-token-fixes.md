# Review of the step to a partner's clock, and of two refusals

A model that had not written a551a6a8, 65a00047 and f4693e11 tested them on real processes for about 15 minutes, mostly with three sites, on a busy machine.

## What did not hold

| Commit | Result |
| --- | --- |
| a551a6a8 | A healthy partition that restarted after its step refused transactions with other healthy ones. [Fixed](../bugs/local-reads-refuse-transactions-after-late-clocks.md#a-restart-after-the-step) |
| | One partition that is two hours ahead turns off the local reads of its partners. A repair of its clocks and `accept-time` did not end that, and carts then took 0.5 to 1.1 s. By the slew rate it lasts 40 hours. `status` blames right wall clocks. A restart of all nodes at once ended it. Without the commit, the healthy partition kept its local reads, and every cart was refused until that restart |
| f4693e11 | A node that has yet to join still has two more rules of cluster version 1. It gives `ERR` for `MEMORY USAGE`, and for a transaction of 1,500 keys. Both are refusals, and were left |

## What held

| Commit | Test |
| --- | --- |
| a551a6a8 | With one partition two hours ahead, at round trips of 60 and 240 ms, no read was stale, a hold kept its time and a token its record. One write of the healthy partition was refused, at the first step |
| | One clock that was two hours ahead or behind did not turn off local reads, also after a reboot of all sites |
| | The first case beside 05be01f4, with one upgraded node in each partition. `verify` passed. The healthy partition's writes at a site of that release took two round trips |
| | With five sites and one partition 3 s or two hours ahead, pauses and isolations gave 197 `-UNKNOWN` replies. Each read after the next acknowledged write returned that write |
| | `restore --until` was exact for seven times from just before a step of ten minutes to 8 s after it |
| 65a00047 | No `RENAME` was refused for the time, or lost its key, under pauses of 1.5 to 3.5 s, round trips of up to 1.8 s, loss, jitter, restarts, reboots, an isolation, a wipe or a resize. Nor was one with a single clock an hour ahead or behind, also with a site down |
| f4693e11 | Absolute deadlines, `ONCE`, `ONEXPIRE`, `KEYS`, `MGET` and scripts that a joining node had held got the replies of a member. A proposal gets its cluster version when it is issued. `verify` passed |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestProvisionalDeadlinesOfACartAreSettledTogether` | As strict. It has the same steps, and fails on an early or a late deadline |
| `TestVoteProofWithoutReplicasIsVoidAfterEarlierReleaseRanElsewhere` | As strict. Each case has a new file system, and the same comparison |
| `TestRestoreRefusesLaterClusterVersionBeforeItWrites` | As strict. Only its write became a parameter |
| `router/spanning_chain_test.go` in 7d1ac4c6 | `TestChangedChainIsRepeatedAsOneTransaction` no longer failed the later watches or checked a reply. It does both again. The other removed cases needed a deferred write behind watched reads, which are now merged at once |

## Leads

- No run had seven sites.
- By reading, a suspended piece that is 3 s to a minute ahead after such a restart delays or refuses transactions for that long.
- By reading, a `KEYS` that a joining node holds is not read from one cut, as under cluster version 1.
