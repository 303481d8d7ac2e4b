# `ONCE` recorded a refusal

Found by a model that tested the commands.

`ONCE` with an `APPEND` beyond 1 MiB, a seventeenth `ONEXPIRE` or `GETEX key EX 0` replayed its error after the cause was gone, and `RESOLVE` called it committed.
These errors arise during execution, and every reply of an execution was recorded.

From payload version 5, a single command with such an error leaves no record. An error about the stored value, such as `INCR` of text, is still recorded like a false condition.
So is a transaction without a `CHECK`, whose other commands ran. There is no cost.

Test: `TestRefusedCommandLeavesNoRecord`.

## Can a duplicate of the refused write give a wrong answer?

A failed `CHECK` is now recorded, because a library's duplicate could commit after it. The same sequence exists here: `ONCE t APPEND k x` gets the error for 1 MiB,
another client shortens `k`, and a delayed duplicate appends. A program that took the error as final is then mistaken.

The behaviour stays, because that history is legal and documented:

- The docs of 482090b say that a write refused for a limit "can be sent again with the same token". That retry has the same bytes as the duplicate. It may use any connection
  of a pool, at any site, so neither the connection nor its age separates them. Recording the error would break those programs.
- The error is true of its attempt, and the write still runs at most once. `-NOQUORUM` and `-OVERLOADED` have the same rule, and cannot be recorded. So a program needs
  `RESOLVE` to give up a refused `ONCE` in any case. After `aborted`, no duplicate runs.
- A limit on the request itself, or a bad argument, refuses every duplicate too. Only limits on stored state are affected.
- `TOKEN`, which the recipes use, records these errors.

Test: `TestDuplicateOfWriteOverLimitCannotCommitOnceSettled`.
