# A malformed page of a collection restarts its node indefinitely

**Found** by a model that tested the operator's tools, from a lead of an earlier tester. 05be01f4 has it too.

**Symptom.** One length in a page of a hash was changed at one node, with a valid checksum, as after a memory fault. One `HSET` of that page then restarted the node about once a second, without end.

**Cause.** The state machine reported `ErrDamaged`, but left no record in the store. The next `Open` found valid checksums, and the replay failed again.

**Fix.** The store records the failure in the empty file `MALFORMED`. The next `Open` removes that file and fails with `ErrUnreadable`, so the node quarantines the store if a majority serves without it.
Otherwise the store opens again. The file `DAMAGED` would not do: a bug that corrupts a page at every replica would then have quarantined all copies. Earlier releases ignore the new file.

**After a rollback.** The file is not gated. I created it at each node of a three-node cluster before its rollback to a build of 05be01f4. That release served all types, passed `verify`, quarantined nothing, and left the file in place through a further restart.
At the next rolling upgrade the file was consumed, and the one store that I looked at was quarantined and refilled. All keys were then read at each node, and `verify` passed. So the cost of a leftover file is one repair.

**Cost.** One more system call when a store opens.

**Test.** `statemachine.TestMalformedPageFailsOnlyTheNextOpen`.

**At every replica.** With [pages missing at all three replicas](import-adopts-freed-pages.md), 44 restarts in 20 s quarantined nothing. `backup --salvage` exited 1 with "connection refused", since no node stayed up.

**Second fix.** A store that no majority can replace is opened once more, since the page may have been wrong only in memory. After the second failure the node runs without that replica, as during a move:
it keeps the store, and moves the replica's records to a stopped log, so that they retain no other partition's. A salvage reads that store, and a restore omits the collection and names it.
Every 5 s the node asks whether a majority serves without it. If so, it quarantines the store and restarts. Any other restart opens the store again, as for a corrected binary.

The store alone lacked up to 8 s of writes, so the failing machine first flushes its last checkpoint. A salvage can still lack the writes after that checkpoint, which is about 20 ms old under load. Its printed time precedes them.

| Option | Why not |
| --- | --- |
| Answer the write with an error | A replica whose page is intact would execute it, and they would differ |
| Replay the log up to the failing write | The flush gives nearly the same rows, without a second mode of the replica |

**Cost.** None for reads and writes. The partition still refuses all commands until it is salvaged into a new cluster. A repair starts up to 5 s after the majority's return, instead of 1 s.

**Tests.** `backup.TestSalvageHasOtherKeysIfEveryReplicaLacksAPage` and `TestMalformedStoreIsReplacedOnceAMajorityReturns`, both on real processes.
