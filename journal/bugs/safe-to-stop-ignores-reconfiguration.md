# `safe-to-stop --wait` did not wait for a reconfiguration

**Found** by a model that read [the refusal of impossible margins](documented-procedures-fail.md), which caused it. No release has it.

**Symptom.** While `reconfigure` replaced a node of three, `safe-to-stop NODE --min-margin 1 --wait 5m` exited 1 at once. Seconds later the node had no replica, and the margin was 1.

**Cause.** The highest possible margin was computed from the present placement.

**Fix.** The command waits if a named node's site has a further member. The membership does not show whether a reconfiguration is running between two of its steps, so that could not be the condition.

**Cost.** At a site of several nodes, an impossible margin is refused only after `--wait`, as in the releases. Before `reconfigure` has added a site's second node, the refusal is still immediate.

**Test.** `cli.TestSafeToStopWaitsForRunningReconfiguration`.
