# The undo of a move blocked the replacement of a dead node

**Found by** a model that tested the membership fixes, with random changes and faults.

**Symptom.** On three sites, a node died while another site's replica was joining. A file that removed both nodes waited at "drain and stop" until its timeout.

**Cause.** The plan stopped the joining replica first, which the majority needed. Replicas move at one site at a time, so the repair never began.

**Fix.** If that stop fails, the coordinator advances the move on its present node. The dead node is then replaced, and the replica moves again.

**Cost.** Such an undo copies the store back.

**Test.** `nodesim.TestUndoneMoveDoesNotBlockRepair`.
