# A write committed after a restricted user's RESOLVE had replied "aborted"

## Reproduction

On seven real nodes, `orders` had the pattern `order:*`, and `shop` also had `seat:*`.

```
orders: RESOLVE order:1 T 1                       aborted
shop:   MULTI; TOKEN order:1 T; INCR seat:1; EXEC   OK, 1
shop:   RESOLVE order:1 T 2                       committed
```

With an unrestricted user in the first line, the write got `-ABORTED`, and every observer got `aborted`.

## Cause

By design, a restricted user's abort yielded to another user's write that named none of its keys. Neither the key of `TOKEN` nor a script's undeclared keys counted as named.
The rule was to keep one user from cancelling another's write. It did not achieve that: whoever knows a token in advance can use it for a write of its own, and the other write then fails too.

## Options

| Option | Verdict |
| --- | --- |
| Count the key of `TOKEN` | It leaves undeclared keys, and resolvers that name the slot by another key |
| Reply `-NOPERM` for an unused token | A restricted user could not settle its own lost write |
| Remove the patterns from the record, and the rule from execution | The simplest result, but the formats of this release were frozen |
| The client's node sends the pattern `*` with `RESOLVE` | Chosen. No format or execution changes, and no write overrides such an abort |

`overridesAbort` and `AbortedPatterns` now matter only for records and payloads of unreleased builds, and can be removed with the next change of formats.
Three test cases required the overriding write, and were replaced by one that forbids it. Their three mutations were replaced by one that restores the bug.

Cluster version 2 [gives an abort a scope again](restricted-user-aborts-foreign-write.md), with the key of `TOKEN`.
