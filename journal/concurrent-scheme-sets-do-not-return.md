# Concurrent `scheme set` commands do not return

**Found** by a model that checked a record of clients' requests. The bug is open, and 387382e has it too.

**Symptom.** Each of seven idle sites got a `scheme set` with another name at the same moment. In three runs, two to five commands had not returned after 45 s, and the partition
was at epoch 114 to 119. In turn, each takes at most 1 s. With overlapping commands under load, no client got a refusal or a wrong answer.

**Cause.** `Partition.SetPolicy` returns once an epoch with its policy is stable. But it requests another switch as soon as a different policy is current, so each command replaces the epoch that another one awaits.

**Fix.** None was tried. A command could fail once another has superseded it, or wait until the current epoch is stable before it requests a switch.

**Test.** `nodesim.TestConcurrentSchemeChangesReturn` is expected to fail. Its control runs the same commands in turn, and passes.
