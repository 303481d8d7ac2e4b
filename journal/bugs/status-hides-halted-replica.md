# `status` exited 0 while a replica was halted

**Found by** a model that tested the operator's tools. 387382e has it too.

**Symptom.** One of three replicas had a wrong value, and halted. If `verify` had found that, `status` exited 0 at every node, and the status page named no difference.
If the background comparison had found it, both showed it for about 20 s.

**Cause.** `status` asks the first replica that serves. That one knew only the differences of the last background pass, and a halted replica gives no digest that could differ.

**Fix.** Every comparison, that of `verify` included, tells the replicas that answered which sites have halted. A serving replica lists those as differing.
Asking every replica in `status` was rejected, since each silent site would then delay it by a timeout.

**Cost.** One more small call to each running replica in every comparison. A halted replica whose node is down is shown only as absent.
After a rebuild the site stays listed until the next comparison, which `verify` runs at once.
A node that restarts names no halted replica until then either, which took 10 s in two runs. A `verify` at a site that is cut off from the halted replica clears the entry until the next comparison.

**Test.** `cli.TestStatusNamesHaltedReplicaUntilItIsRebuilt`.
