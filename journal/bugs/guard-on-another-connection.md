# A library can separate a write from its guard, or send it twice

Open. The project's own checks knew the first and last cases, and a model that tested the clients showed the second.

| Case | Result in the test |
| --- | --- |
| A cluster client's pipeline has `CHECK` outside `MULTI`, and a write that goes to another node | The `CHECK` gets its error, and the write overwrites a sold seat |
| ioredis, or redis-py's cluster client, reconnects or changes its master between `WATCH` and `EXEC` | A stock of 1 ends at -1 |
| A library resends a write without a token after its reply was lost | `DECRBY` 2 takes 4 |

## What was fixed

A drain closed a connection at any point, so each planned restart cut the watched transactions that were under way. It now keeps reading such a
connection until its transaction ends, for up to 3 s, and closes it before the next one (`server.TestDrainLetsAWatchedTransactionFinish`). That
does not cover a longer transaction, a crash, a lost connection, or a client that reloads the topology of a changed site.

## Why no server can fix the rest

In each case the second connection carries a complete, valid request, and nothing that names the first. Take a run in which the first connection's
client stops, and an independent client on the same host sends those same bytes. Every node receives the same input at the same times, and must execute the request. So it
executes it in both runs.

Refusing on suspicion, such as any write from a host that has just lost a `WATCH`, would refuse those independent clients. It would also fail in the
common case, in which the node that saw the first connection has crashed.

The request has to carry its own condition and identity. `CHECK` and `TOKEN` inside `MULTI`, and `ONCE`, do. [unqueued-guards.md](../design/unqueued-guards.md) has
the rule that covers one connection.

## Tests

`clients.TestGuardCoversWriteOnAnotherConnection` and `TestWriteWithoutTokenRunsOnceDespiteLostReply` are expected to fail.

**Since then.** This is a [documented limit](../../docs/clients.md#limits-of-the-libraries), and the expected failure became `TestGuardDoesNotCoverWriteOnAnotherConnection` and `TestResentWriteWithoutTokenRunsTwice`.
