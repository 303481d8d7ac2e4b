# The documented restart and upgrade failed

## Symptom

Found by a model that tested the operator's tools. On three and five sites the rolling restart waited ten minutes and restarted nothing. The upgrade's commands restarted nodes in turn,
so the first new node was refused by all others, and the old binary could no longer open its log.

## Cause and fix

The page had a margin of 2, which only seven or more sites can reach. The rebuild's margin of 1 failed on three sites likewise. Both now derive from the number of sites.
The upgrade's commands stop all nodes first.

## Tests

`TestDocumentedRestartAndUpgradeRunAsWritten` runs the page's own shell blocks on three, five and seven sites with TLS. It replaces only the host names, `ssh` and `install_node`.

These ran once on real processes under a load of `ONCE` writes, on three, five and seven sites. No acknowledged write was lost, and `verify` passed.

- The upgrade from 358d835 and from 387382e, after SIGTERM and after SIGKILL, with a pending refund.
- Every operation of docs/scaling.md, and the rebuild. No command got an error reply.

## Why the released commands cannot be made to work

They failed on their own release too, so no working program depends on them. Without one of three or five sites, the margin is at most 0 or 1. An exit status of 0 for `--min-margin 2`
would tell an operator that two more sites may fail, which is false. The restart in turn would need releases with different protocols to vote together, and the changelog that the page begins with says to stop all nodes.

`safe-to-stop --wait` now refuses such a margin at once, and names the highest possible one. `cli.TestSafeToStopReportsTheMargin` shows it.
