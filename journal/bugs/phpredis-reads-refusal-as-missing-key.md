# phpredis reads a refusal as a missing key

Script `phpredis_reads_refusal_as_missing_key`. **Found** by a model that tested the clients. Open. A fix for the class `Redis` was built, and undone.

**Symptom.** At a site that was cut off, `get`, `hGet` and `sIsMember` of phpredis 5.3.7 returned `false` and threw nothing, as for a missing key. So a sold seat read as free.
`set` with `nx`, `setNx`, `exists` and `decrBy` returned `false` too.

**Cause.** `NOQUORUM` is also a code of Redis Sentinel, and among the few for which the class `Redis` does not throw. Against a mock server, it throws for `OVERLOADED` and `UNKNOWN`.
A method that returns an array returns `false` for any error, which differs from its empty result.
Debian and conda-forge had no phpredis 6, so it was not run. A later version of `library.c` has the same list of codes. Whether it sends a library name was not established.

**Attempt, 7fb135f9.** A connection without `HELLO`, a library name or `COMMAND` got `-OVERLOADED NOQUORUM ...` for most commands in upper case, and the class `Redis` then threw.
It was undone, because phpredis sends the same bytes as every other client without a handshake. `redis-cli GET`, hiredis and each raw socket lost the `-NOQUORUM` that the README guarantees, in every outage.
The tests and scripts that allow `-OVERLOADED` but no `-NOQUORUM` through such a connection could no longer fail, either. phpredis compares a prefix, so no reply both starts with that code and makes it throw.

The node's reply is right, and `getLastError` has it. A refused write has no effect, so its `false` sells no seat.

**`RedisCluster`.** Against the mock server, `RedisCluster` returned `false` for `NOQUORUM`, `OVERLOADED` and `UNKNOWN`, and threw only for `CLUSTERDOWN`.
It sends `CLUSTER SLOTS` on a connection of its own, so the connection of its commands has the same bytes as one of `Redis` or redis-cli. These were considered and not built:

- `-CLUSTERDOWN` for each such connection, or for each from an IP address that has sent `CLUSTER SLOTS`. The released manual says that it is never sent, so programs do not retry it, and other cluster clients resend pipelines on it.
- Closing each such connection without a reply. Every client without a handshake would get an unknown outcome instead of a definite refusal.

**Test.** `clients.TestPhpredisThrowsForARefusal` is an expected failure for both classes.
