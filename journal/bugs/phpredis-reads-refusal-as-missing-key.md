# phpredis reads a refusal as a missing key

Script `phpredis_reads_refusal_as_missing_key`. **Found** by a model that tested the clients. Fixed for the class `Redis`, and open for `RedisCluster`.

**Symptom.** At a site that was cut off, `get`, `hGet` and `sIsMember` of phpredis 5.3.7 returned `false` and threw nothing, as for a missing key. So a sold seat read as free.
`set` with `nx`, `setNx`, `exists` and `decrBy` returned `false` too.

**Cause.** `NOQUORUM` is also a code of Redis Sentinel, and among the few for which the class `Redis` does not throw. Against a mock server, it throws for `OVERLOADED` and `UNKNOWN`.
A method that returns an array returns `false` for any error, which differs from its empty result.
Debian and conda-forge had no phpredis 6, so it was not run. A later version of `library.c` has the same list of codes. Whether it sends a library name was not established.

**Fix.** A connection that may be of phpredis gets `-OVERLOADED NOQUORUM ...`, whose code also means that the attempt has no effect (`server/refusal_format.go`).
That is one without `HELLO`, a library name or `COMMAND`, and with the command's name in upper case. Common commands for which `false` can only mean a failure keep their code, and so does a script's own error.

**Cost.** Other clients without a handshake, such as `redis-cli GET key`, get that code too. A program that retries both codes, as the guide does, is unaffected.
One that tells them apart must send its library name. Statistics, metrics and `onetrip bench` still count `NOQUORUM`.

**Open.** Against the mock server, `RedisCluster` returned `false` for `NOQUORUM`, `OVERLOADED` and `UNKNOWN`, and threw only for `CLUSTERDOWN`.
It sends `CLUSTER SLOTS` on a connection of its own, so the connection of its commands has the same bytes as one of `Redis` or redis-cli. These were considered and not built:

- `-CLUSTERDOWN` for each such connection, or for each from an IP address that has sent `CLUSTER SLOTS`. The released manual says that it is never sent, so programs do not retry it, and other cluster clients resend pipelines on it.
- Closing each such connection without a reply. Every client without a handshake would get an unknown outcome instead of a definite refusal.

**Tests.** `server.TestNoQuorumHasAnotherCodeOnlyWherePhpredisWouldMisreadIt` and `clients.TestPhpredisThrowsForARefusal`, whose case `RedisCluster` is an expected failure.
The clients of four tests of `server` that expect `NOQUORUM` now send a library name.
