# A write's duplicate got another result than its first attempt

Row W3. Models that tested transactions, pipelines and the documented limits found these.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `input_limit_leaves_token_open` | A transaction across partitions exceeded the limit on its inputs, and its duplicate committed once the data had shrunk | `runRounds` replied with both limits of the inputs without an executor, so no token was stored | `refuseProgram` records them with the same `storeFailure` as every other final error | `TestLimitsOfInputsAreRecordedUnderTheToken` |
| `refused_once_commits_later` | `ONCE APPEND` exceeded 1 MiB, and its duplicate committed after the value was shortened | A refused single command left no record | A limit that execution meets is recorded. A bad argument is not, since no duplicate can take effect | `TestLimitErrorUnderOnceIsRecorded` |
| `token_repeat_changes_publish_count` | A repeated `EXEC` with `PUBLISH` had another count than the first, and than `RESOLVE` | The client's node puts its present count into every reply | With `TOKEN`, `PUBLISH` replies 0, as under `ONCE` | `TestRepeatedTransactionWithPublishGetsItsFirstReply` |

The first two change rows, so they need cluster version 2. Each costs one token record for a failed write. A program that retried such a write with the same token needs a new one.

Putting the count into the payload would have kept it, but the token's fingerprint covers the payload, so a repeat at another node would then be a different command.

`TestRefusedCommandLeavesNoRecord` asserted the second bug. Its two cases of limits now pin cluster version 1, whose execution must not change.
In `TestDuplicateOfWriteOverLimitCannotCommitOnceSettled` the duplicate now gets its first reply instead of `-ABORTED`.
A first attempt recorded bad arguments too, which two tests of the documented rule caught.
