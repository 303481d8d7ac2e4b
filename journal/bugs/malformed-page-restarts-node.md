# A malformed page of a collection restarts its node indefinitely

**Found** by a model that tested the operator's tools, from a lead of an earlier tester. 05be01f4 has it too.

**Symptom.** One length in a page of a hash was changed at one node, with a valid checksum, as after a memory fault. One `HSET` of that page then restarted the node about once a second, without end.

**Cause.** The state machine reported `ErrDamaged`, but left no record in the store. The next `Open` found valid checksums, and the replay failed again.

**Fix.** The store records the failure in the empty file `MALFORMED`. The next `Open` removes that file and fails with `ErrUnreadable`, so the node quarantines the store if a majority serves without it.
Otherwise the store opens again. The file `DAMAGED` would not do: a bug that corrupts a page at every replica would then have quarantined all copies. Earlier releases ignore the new file.

**Cost.** One more system call when a store opens.

**Test.** `statemachine.TestMalformedPageFailsOnlyTheNextOpen`.

**At every replica.** With [pages missing at all three replicas](import-adopts-freed-pages.md), 44 restarts in 20 s quarantined nothing. `backup --salvage` exited 1 with "connection refused", since no node stayed up.
A fix was not attempted. The node would have to stay up without that replica, and its store alone lacks the writes since its last checkpoint, so a whole salvage also needs a replay that ends before the failing write.
Expected failure: `backup.TestSalvageHasOtherKeysIfEveryReplicaLacksAPage`.
