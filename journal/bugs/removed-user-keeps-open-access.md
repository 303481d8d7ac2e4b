# A removed user kept a stream, and access to a node that opened its stores

Row S1. A model that tested access control found both.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `removed_admin_keeps_receiving_writes` | A removed admin's `backup --follow` received every later write | A request was authorized only at its start | Each write of a response checks the account's role, with the function that admitted the request | `TestOpenResponseFollowsChangeOfItsUser` |
| `opening_node_ignores_user_change` | A removed user wrote at a restarted node for as long as that opened its stores | The reload started after the stores, and clients before them | The node reloads once before it serves, and starts the reload with the client address | `TestNodeAppliesRemovalOfUserWhileItOpensItsStore`, `TestChangeSinceTheStartIsAppliedAndRecordedWholeBeforeAnyTaskRuns` |
| None; found by reading | `EXEC` ran a queued `TOKEN` whose key the user's new patterns exclude | The payload has only the token's slot | The transaction keeps that key, and `Compile` checks it | `TestReloadedPatternsApplyToQueuedToken` |

All are local to a node, so none is gated. A check costs one atomic load. Cancelling the request's context was rejected: it needs a signal for each account, and leaves a window in which data is still written.
An administrative action that a user began before the change still finishes.
