# A user with key patterns can abort another user's write

Row S2: `restricted_user_aborts_foreign_write`. A model that tested the documented limits found it.

A user with the pattern `cart:*` sends `RESOLVE cart:{show:1} order-81 1`. Another user's first `ONCE order-81 SET {show:1}seat sold` then gets `-ABORTED`.
The write has a clear error and no effect, so no data is lost. The token must be known in advance.

## Cause

A token is a slot and a name, and a hash tag reaches any slot.

## Fix

From cluster version 2 on, the record of a user with patterns keeps those patterns as its scope. A write that names no matching key, and is not the owner's, runs, and its row keeps the earlier records.
A retry names the same keys, so it finds its record under any user. That also covers a token that the restricted user has used for a write of its own.

The cluster cannot tell whether a restricted user resolves its own lost write or asks about one that has yet to arrive. So at first `aborted` spoke only of the writes in its scope, which include all that this user could have sent.
[An earlier rule](partial-abort.md) did the same, and was removed because it ignored the key of `TOKEN`, and left the first use open. The payload now has that key unless the transaction names it anyway.
Once any write with the token has committed, no user gets `aborted`.

| Option | Verdict |
| --- | --- |
| One record for each owner | A retry under a new user name would run twice |
| One record for each key of `TOKEN` | `RESOLVE` with another key of the slot would call a committed write aborted |
| Reply `-NOPERM` for an unused token | A restricted user could not settle its lost write, and could still use the token for a write of its own |
| A token's name must match the patterns | Sound, but every write with a random token would fail for a restricted user until its program is changed |

## Cost

A restricted user's payloads and records with a token have its patterns, which are at most 4 KiB. A transaction whose `TOKEN` names a key that it does not access has that key too.

`RESOLVE` by a user without patterns gets an error if a restricted user has committed the token, and may not access the key of the `RESOLVE`. `committed` could be a forged answer about another write, and `aborted` a wrong one about this write.
So a restricted user who knows a token in advance can still make its victim retry a lost write instead of resolving it.

## The abort

With that scope for `RESOLVE`, two observers [disagreed](restricted-observer-gets-aborted.md) about one write, so it was undone. While the reply is `aborted`, the other write must either fail or contradict it.
So that `RESOLVE` must not get `aborted`, and every fix changes the programs that resolve writes as a restricted user.

**Fix.** From cluster version 2 on, the client's node refuses a restricted user's `RESOLVE` unless the token matches its patterns. An abort still applies to all writes, so all observers agree,
and a user can abort only within the names that the operator has given it. Writes keep any token. No execution or format changes.

| Option | Why not |
| --- | --- |
| Another reply than `aborted`, for the user's scope only | Each such program must learn a reply, and no configuration can spare it that |
| Refuse only a `RESOLVE` that would store an abort | The same programs must change, but would notice it only at their first lost write. It also changes execution |

**Cost.** Before `upgrade finalize`, such a program must prefix its tokens, or its user needs a pattern for them. Otherwise it can still settle a write by retrying it.

## A node that has yet to join

**Found by** a model that tested the fix. A node without a membership has the lowest cluster version, and holds its clients' commands until it joins. A `RESOLVE` that was sent to a new node
just before `reconfigure` added it therefore aborted any token in a cluster of version 2, and a write recorded its token without a scope. That showed in 3 of 3 runs.

**Fix.** Such a node refuses a restricted user's commands with a token, by `-NOQUORUM`. **Cost.** They no longer wait for the join. The test is `TestNodeWithoutMembershipRefusesTokensOfRestrictedUser`.

## Tests

`token_isolation_test.go`, with `TestRestrictedUserCannotAbortWriteOfOtherKeys` for the abort. The users of the other tests have a pattern for their token.

## A write without keys

**Found by** a model that reviewed the fix. A write without keys, such as `ONCE token PUBLISH`, was within every scope, so that a retry under another user found its record. A restricted user's earlier write with that token therefore refused it.

**Fix.** Such a write is within the scope of another user's write only if it has that write's fingerprint, and so is its retry. An abort still applies to it. **Cost.** One more digest for such a write, if its token has a scoped record.

**Tests.** `command.TestRestrictedUserCannotUseUpTokenOfWriteWithoutKeys` and `TestWriteWithoutKeysOfRestrictedUserRunsOnceUnderAnotherUser`.
