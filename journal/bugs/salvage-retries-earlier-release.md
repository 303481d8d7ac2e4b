# A salvage retried a node of the earlier release for a minute

Script `salvage_retries_earlier_release`. **Found by** a model that [reviewed the fixes of the operator's tools](../reviews/operator-tool-fixes.md).

**Symptom.** Against a cluster of 05be01f4, `backup --salvage` of the new binary retried for 60 s, and then printed only `Method Not Allowed`.

**Cause.** The [fix of row L4](salvage-loses-and-splits-transactions.md) added `POST /data/survivors` under the same version of the data API. The client treated the status 405 as a transient failure.

**Fix.** That status is refused at once, with the error for a survivor of an earlier release, which names both remedies. A higher version of the data API would also have refused `backup`, `export` and `restore`, which work across the two releases.

**Cost.** In a partly upgraded cluster, the command no longer continues from an old node at a new one. Pass the address of a new one.

**Test.** `backup.TestSalvageRefusesNodeOfEarlierRelease`.
