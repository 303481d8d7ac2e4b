# A user with key patterns can abort another user's write

Row S2: `restricted_user_aborts_foreign_write`. A model that tested the documented limits found it. It is open.

A user with the pattern `cart:*` sends `RESOLVE cart:{show:1} order-81 1`. Another user's first `ONCE order-81 SET {show:1}seat sold` then gets `-ABORTED`.
The write has a clear error and no effect, so no data is lost. The token must be known in advance.

## Cause

A token is a slot and a name, and a hash tag reaches any slot.

## Why each fix breaks something

Compare two histories. In one, the restricted user resolves its own lost write. In the other, it asks about the other user's write, which has yet to arrive.
The cluster has the same request and the same rows in both. The first requires the reply `aborted`, so the second gets it too.
The other write must then either fail, which is this bug, or commit although an observer got `aborted`, which is [the earlier one](partial-abort.md).

| Option | Verdict |
| --- | --- |
| One record for each owner | It takes the second branch. A retry under a new user name would also run twice, unless it searched all records |
| Reply `-NOPERM` for an unused token | A restricted user could not settle its lost write, and could still use the token for a write of its own |
| A token's name must match the patterns | Sound, and needs no format. But every write with a random token, as the manual recommends, would fail for a restricted user until its program is changed |

None was built. The last is the only complete fix. It would break the programs that random tokens already protect, for the sake of those with predictable ones.

Test: `TestRestrictedUserCannotAbortWriteOfOtherKeys`, expected to fail.
