# `ONCE` recorded a refusal

Found by a model that tested the commands.

`ONCE` with an `APPEND` beyond 1 MiB, a seventeenth `ONEXPIRE` or `GETEX key EX 0` replayed its error after the cause was gone, and `RESOLVE` called it committed.
These errors arise during execution, and every reply of an execution was recorded.

From payload version 5, a single command with such an error leaves no record. An error about the stored value, such as `INCR` of text, is still recorded like a false condition.
So is a transaction without a `CHECK`, whose other commands ran. There is no cost.

Test: `TestRefusedCommandLeavesNoRecord`.
