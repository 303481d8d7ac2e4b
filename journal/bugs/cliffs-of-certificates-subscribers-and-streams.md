# Cliffs of certificates, subscribers and streams

Each was reproduced on real processes with 06045ccd, and passes there now, on two busy cores.

| Symptom | Cause | Fix | Not chosen |
| --- | --- | --- | --- |
| Renewing the CA's certificate with its own key closed every peer connection | An open connection was verified for the time of its start, when the renewed root was not yet valid | If that fails, it is verified for the present, without the expiry of the presented certificates | One verification at the leaf's expiry, which a later renewal fails too |
| 3,000 pipelined keyspace subscriptions took 9 s | Each blocked the connection until the replicas had its slot in their filter | Before it waits, the reader requests the slots of the subscriptions that follow in its buffer | Asynchronous acknowledgements: later commands depend on the subscribed mode |
| One message of 1 MB disconnected some of 2,500 reading subscribers | Each had its own copy, so the client memory was full | A message from 16 KiB on has one copy, which counts once. Each subscriber's limit of 32 MiB still counts it | Charging each subscriber its fraction, which would undercount what one slow subscriber retains |
| `XTRIM ACKED` failed at every attempt with 3,000 scattered pending entries, and `XADD ACKED` added nothing behind 70,000 | Both failed at the limit of work | From cluster version 3 on they stop at half of the remaining work, and a pending entry costs 64 bytes instead of 256. `XPENDING` pays only for its pages | A trim in the background, whose reply could not be the count |

An exact `XTRIM ACKED` can now remove fewer entries than Redis does. It replies 0 only if it can remove none, and still fails if it cannot reach the first such entry within the limit.

Three small gaps were found by reading, and have only unit tests or none: valkey-py resends pipelines as redis-py does; BullMQ's `moveToFinished` had 12 and 13 keys in 2023; and the processor count ignored a changed `cpu.cfs_period_us`, which has no test.
