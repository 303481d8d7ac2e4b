# A node with a blocked disk stayed ready and failed its clients

Two models that tested disk faults found one cause each.

| Symptom | Cause | Fix | Test in `partition` |
| --- | --- | --- | --- |
| After one read blocked, every command failed for a minute, and `/readyz` was 200 | Only the loop published whether it serves | A timer outside the loop clears that after 1.25 s, when the peers have dropped the replica too. It [returns](excluded-replica-keeps-requests.md) the operations that the loop has not taken | `TestBlockedLoopStopsServingAndReturnsItsOperations` |
| While only the store's syncs blocked, every write got `-OVERLOADED`, and `/readyz` was 200 | The replica sheds writes from a backlog of 32 MiB on, but votes on time until 128 MiB | It stops serving after 2 s of backlog | `TestVoterWithBlockedStoreDoesNotServe` |

Standing by would not do for the second, since it needs a spare site. The replica's votes are on time, so it keeps voting.

## Cost

Operations that the loop had taken when it blocked still time out. Writes are refused for the first 2 s of a backlog.
If every site's store stalls for 2 s, no node is ready, although reads still work.
