# A user with key patterns gets "aborted" for a write that then commits

A model that reviewed the [scope of token records](restricted-user-aborts-foreign-write.md) found it. It is [an earlier bug](partial-abort.md) by a narrower trigger, and release 05be01f4 does not have it.

On three real nodes, `orders` had the pattern `order:*`, and `app` had none. The write was delayed on its connection.

```
orders: RESOLVE order:{81} order-81 1          aborted
app:    ONCE order-81 DECRBY wallet:{81} 30    -30
app:    RESOLVE order:{81} order-81 2          committed
```

Under that release, or with a user without patterns in the first line, the write got `-ABORTED` and both observers got `aborted`.
The key of `RESOLVE` only names the slot, and an unknown outcome is to resolve the same way for every observer.

## Cause

From cluster version 2 on, a restricted user's abort applied only to writes that name one of its keys. Its reply was the same as that of an abort for all.

## Options

This history is also the one in which a restricted user aborts another's write. While the first reply is `aborted`, the write must either fail or contradict it.

| Option | Result |
| --- | --- |
| `RESOLVE` sends the pattern `*`, as under cluster version 1 | All observers agree, and a restricted user's write still preempts no other. Whoever knows a token in advance can abort its write again |
| Another reply than `aborted` for a restricted user | It fixes both bugs, but every program that resolves its own writes as such a user must change |

## Fix

The first option, which undoes that part of the earlier fix. A wrong answer about a payment is worse than a write that fails with a clear error and no effect, and the second option breaks documented programs.
An unused token gets the record of the release, so another restricted user's `RESOLVE` of it gets `-NOPERM` again; two cases that were written for the undone design now expect that.
That reopened the abort of row S2, until [tokens had to match the patterns](restricted-user-aborts-foreign-write.md#the-abort).

Tests: `TestRestrictedObserverAgreesWithTheSender`, and `TestResolveAbortsWritesOfEveryUser`, which runs under both cluster versions again.
