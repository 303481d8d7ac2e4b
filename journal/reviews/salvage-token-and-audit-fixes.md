# Salvage, token and audit fixes

A model that wrote none of them tested e256e624, fbb3bb60, 9d04081d, 7cd1185f and 8e3c9f70 on real processes, on four shared cores.

## What did not hold

| Fix | Result | State |
| --- | --- | --- |
| Tokens of restricted users | A node that is about to join [ignored the rules](../bugs/restricted-user-aborts-foreign-write.md#a-node-that-has-yet-to-join) | Fixed |
| The same | The booking guide's IDs are random, so `ResolveHold` gets `-NOPERM` for a user with `{s7}:*`. With prefixed IDs it works | The guide and the example say so |
| The same | A restricted user's write still uses up a token for another user's `ONCE token PUBLISH`, which has no keys | As the reference's scope states |
| Salvage | It can lack [a transaction that the lost partition acknowledged](../bugs/salvage-loses-and-splits-transactions.md#a-transaction-that-the-lost-partition-acknowledged) | Open |
| The same | One hung disk gives a few committed writes `-UNKNOWN` | A cost |
| Vote | A [rollback to the other directory](../bugs/old-data-directory-counts-as-verified.md#a-rollback-to-the-other-directory-of-a-node-without-replicas) keeps its lineage | Open |

## What held

- **Salvage.** Twelve crashes of five sites under carts from all of them lost no acknowledged write of the intact partition. They varied schemes, local reads, hot keys, reboots, and up to 9 s between the sites' starts.
- **Withheld replies.** Pipelines of carts, increments and reads kept their order and sums through drains, growth, shrinking, a replacement, a wipe, a pause, a backup, syncs of 20 to 120 ms and hung disks. No pipeline took over 3.3 s.
  Drains and slot moves gave no error reply. With syncs of 120 ms, the 99th percentile was 0.89 s, against 0.69 s before the fix, in one run each.
- **Tokens.** Sixteen forms of `RESOLVE` and of a first use blocked no other user's `ONCE`, transaction or script on its own keys. The rule held after `upgrade finalize` from 05be01f4, a restart and three wipes.
- **Audit.** In eight crashes while standard error was read in bursts, each of 2,769 acknowledged actions had its `started` record, and no `SET` took over 0.2 s.
  With one node's standard error closed or failing, `backup`, `--follow`, `--salvage` and `verify` worked through another node, and so did `reconfigure` without an address.
- **Vote.** The lineage changed after a run of 05be01f4 on another directory, and stayed across plain restarts. The node then took over a replica.

## Changed tests

| Test | Verdict |
| --- | --- |
| `runScriptsAsUsers` | As strict. It adds a pattern for one-letter tokens from `t` on, which matches none of the keys that the scripts expect to be refused. No expected reply changed |
| `TestRestrictedObserverAgreesWithTheSender` | As strict. The added pattern matches the token, and not the wallet |
| `TestKeyPatternsApplyToEveryKindOfRequest` | Stricter: it keeps the committed case under another token, and adds two refusals |
| `TestLoginsRefusalsAndActionsAreAudited` | Stricter: it keeps every record, and adds five |

The mutations of the four fixes are caught.

## Not tried

Other commands that a node compiles under cluster version 1 before it joins, such as absolute deadlines. A salvage of seven or nine sites, whose replicas may ask each other for longer than they cache a finished piece.
