# A salvage skipped a survivor that was opening its data

**Found** by a model that read the salvage's code, and reproduced by another on real processes.

**Symptom.** Two survivors were started, of which one had been down for a while. A salvage directly afterwards exited 0 with that one's single key, instead of the other's million.

**Cause.** A node answers calls while it opens its data. Its "not serving" was taken for "no data".

**Fix.** It answers that it is opening, and the salvage retries. After a minute the command fails, and names the node.

**Cost.** A node that never finishes opening must be stopped before a salvage.

**Test.** `nodesim.TestSalvageWaitsForOpeningSurvivor`.
