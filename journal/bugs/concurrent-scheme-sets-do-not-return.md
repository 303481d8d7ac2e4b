# Concurrent `scheme set` commands did not return

**Found** by a model that checked a record of clients' requests. 387382e has it too.

**Symptom.** Each of seven idle sites got a `scheme set` with another name at the same moment. In three runs, two to five commands had not returned after 45 s, and the partition
was at epoch 114 to 119. In turn, each takes at most 1 s. With overlapping commands under load, no client got a refusal or a wrong answer.

**Cause.** `Partition.SetPolicy` returns once an epoch with its policy is stable. But it requested another switch as soon as a different policy was current, so each command replaced the epoch that another one awaited.

**Fix.** A command that has seen its policy selected, and then replaced, fails and names the other scheme. Its node does not repeat it at another replica. One that has only lost a vote still retries, so the last one succeeds.

**Cost.** Each partition has its own last command, so all of them can fail and leave partitions with different schemes. One more `scheme set` aligns them.

**Test.** `nodesim.TestConcurrentSchemeChangesReturn`.
