# Diagnostics showed secrets, omitted patterns, and needed too high a role

Rows S3 and S4. A model that tested access control and the documented limits found them. No fix is gated, or touches reads and writes.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `diagnostics_show_secrets` | The role `monitor` read a stored value in `INFO errorstats` | A script's error code is any word | A user who may not read every key sees only the server's own codes, and the rest as `OTHER` | `TestErrorCodesOfScriptsNeedAccessToAllKeys` |
| The same | The slow log had the password of a refused `CONFIG SET requirepass` | Only `AUTH` and `HELLO` hid their arguments | `CONFIG SET` shows its first parameter's name, and nothing after it | `TestSlowLogShowsNoValueOfConfigSet` |
| `rq_worker_needs_admin` | An rq worker could not start without access to all keys and backups | It calls `CLIENT LIST`, which needed `admin` | Other users get the connections of their own account | `TestClientListShowsOnlyOwnUserUnlessAdmin` |
| `audit_record_omits_key_patterns` | The record of a changed user ended before the pattern `*` | Every detail was cut at 512 bytes | That record is exempt, since the configuration bounds it | `TestChangeSinceTheStartIsAppliedAndRecordedWholeBeforeAnyTaskRuns` |

`TestLoginRepliesAsRedisDoes` used `CLIENT LIST` as its example of a command that needs `admin`. It now uses `CLIENT KILL`.
