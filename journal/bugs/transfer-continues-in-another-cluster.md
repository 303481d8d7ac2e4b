# A transfer continued in another cluster

## Symptom

Found by a model that tested backup, restore, import and upgrade, and by a model that tested unconfirmed leads in the operator's tools. Another cluster had the admin address of a dead member.
After a failover, a backup exited 0 with that cluster's rows, and an import overwrote about 1,000 of its keys.

## Cause

No request named its cluster.

## Fix

Every request after the first has the header `Onetrip-Founding`. A node of another founding answers 503 before it checks the login, so the transfer moves on.
The right node repeats the header, and the command rejects a response without it. A node of an earlier release ignores the header, but refuses the chunk, whose ID has a new field name.

If the first node has not learned its founding, as a wiped one during a salvage, the command takes that of the first node with the same cluster name.

## Cost

A `backup` or `export` of a cluster of an earlier release does not fail over.

## Test

`TestTransferNeverContinuesInAnotherCluster`.
