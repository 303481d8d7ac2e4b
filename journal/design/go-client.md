# A Go client

## Problem

Safe code needed tokens and their lifetime, three error prefixes, the deadline of 4 s and a rotation of sites. The manual's own `run_with_retries` never changed site, and gave up after 83 s beside six healthy ones.
The target is that a call completes elsewhere within 1.5 s of its site's death or isolation, exactly once.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A silent site | A short read timeout, or a second attempt beside the first | The second, after 500 ms. A timeout under 1.5 s would fail every call while latency is above it, and turns refusals into unknown outcomes. A cut-off site answers its writes in flight only after 3 s |
| Later calls | Each starts at home; a background probe; one call a second is the probe | The last. It needs no goroutine and no probe key, and tests the real route. That call takes 500 ms longer |
| Pipelining | go-redis's autopipeliner, or a connection for each call | A connection. The autopipeliner is experimental, [resends whole batches](../bugs/resent-pipeline-is-reordered.md), and has one connection a master, whose replies wait for each other; see [the measurement](shard-topology.md#results) |
| go-redis's own resends | Keep or disable | Disabled. Otherwise a refusal says nothing about earlier attempts, and `RefusedError` could not exist |
| Which writes have a token | Those that the caller marks, or all | All. A second attempt can outlive its call, and only a token keeps it from running after the next call. It costs a record for each confirmation, which the raw recipe saves |
| A `token_retention` below the retry time | Ask the cluster, or `TOKEN ... EX` | `EX 60`, and at most 30 s of resends. It is constant, since a repeat must be the same command |
| `-MOVED` | Follow it, or use a client address | A client address, which never redirects. go-redis reloads meanwhile |

The first version ended its attempts at `RetryTimeout`. One that was in flight then made a run of definite refusals unknown. Now only new attempts stop.

The Python example makes the same second attempt with threads, and has no memory of a failed site.

## Results

Three sites 60 ms apart with two nodes each, 16 callers, a quarter of them with carts, on four busy cores. The client's connections to other sites have that delay too. One run each.

| Fault of the client's site | Slowest call | Slowest at a surviving site | Python example, sites 10 ms apart |
| --- | --- | --- | --- |
| Killed | 500 ms | 164 ms | 20 ms |
| Paused | 758 ms | 162 ms | 520 ms |
| Cut off | 753 ms | 166 ms | 520 ms |

On ring7 with one node a site, a client in Tokyo with Singapore next took at most 0.69 s (killed), 0.89 s (paused) and 0.93 s (cut off), in two runs. Every list had each value once and in order, after the site had returned. A call to another site costs two more round trips than one there, for its new connection, and three with TLS. If the next site is silent too, the third attempt starts only after 1.5 s.

## Changed tests

| Test | Change |
| --- | --- |
| `booking.TestRecipes` | Its two kinds were go-redis's plain and cluster clients. They are now package `client` at client addresses, and at the owners. The cases are the same |
| `booking.checkDuplicateOfRefusedPayment` | It records the request at the socket instead of wrapping `FCall` |
| `booking.TestSevenSitesUnderFaults` | Each client has only its own site, so the test still rotates and resolves by itself |
| `booking.TestClusterClientConfirmsHoldAfterItsMasterDies` | It disables the package's periodic reload, at client and at shard addresses. [A review](../reviews/owners-go-client-and-version-3.md#changed-tests) restored that |
| `clients.TestResendIntoPartition` | `OpenSale` is canceled after two refusals instead of by a hook, and its error must also be an `UnknownOutcomeError` |
| `clients.TestDocumentedRetryHelperRepeatsAfterEachConnectionError` | The helper takes a list of clients |

## What remains

- When all sites are slower than `HedgeDelay`, second attempts double the load. A budget for them, such as a tenth of the calls while the first site still answers others, would bound that.
- A call needs a connection, so a stall opens up to `PoolSize` of them at once. Batches of concurrent calls would cost the nodes less, if their replies were read one by one.
- `-PAUSED` is a plain error. It should become a refusal once `writes pause` exists.
