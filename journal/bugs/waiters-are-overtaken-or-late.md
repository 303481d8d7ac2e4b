# Waiters are overtaken, wake late or saturate their node

Row R3, scripts `later_waiter_overtakes_first`, `waiter_on_many_keys_wakes_late` and `idle_waiters_saturate_node`. **Found** by models that tested the blocking commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A later `BLMPOP` with `COUNT 10` took both members of a push, and the first waiter timed out | A claim counted as one member, and concurrent pops have no order | A claim counts all that its pop may take. A second pop starts only if the members suffice for both |
| A consumer of 2,000 streams at another node noticed an entry a second late | Each probe waited for the previous reply | 128 probes run at a time |
| 15,000 idle waiters slowed every command of their node | Each polled another node every 50 ms | The node's polls share 20,000 a second |

**Cost.** Beyond 1,000 awaited keys of other nodes, a push is noticed later than the 50 ms that the manual promised: after up to 750 ms with 15,000 keys.
Keeping both needs the key's node to notify the waiter's, which is a new message between nodes and was not built.
A probe that waits at the key's replica would need no new message, but was rejected by reading: a flow changes its route only once it has drained, so each failover and slot move would wait for those probes.
`server.TestPushToOneOfManyRemoteKeysIsNoticedWithin50Milliseconds` is expected to fail: 2,000 keys are probed every 100 ms.

**Tests.** `waitqueue.TestWaitersClaimMembersInArrivalOrder`, `server.TestWaitKnowsHowManyMembersItMayTake`, `TestProbesOfOneWaiterRunConcurrently` and `TestProbesOfRemoteKeysShareARate`.
