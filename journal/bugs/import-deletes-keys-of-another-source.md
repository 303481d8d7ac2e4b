# An import deleted the keys of another source

## Symptom

Found by a model that tested backup, restore, import and upgrade. Two files shared one key. After an interrupted import of the first, that of the second advised `--stale-keys delete`,
which removed 4,011 orders, among them a client's write.

## Cause

One shared name made two sources the same, and a stale key was recognized by its name alone.

## Fix

A source is its location, or identical content. For another location the operator states the identity with `--continues`. If an unfinished import shares at least half
of its keys, the new one refuses until the operator decides; below that it prints a notice. The share never causes a deletion.

A job also stores a hash of each key's content. Only a key with that content is deleted, by a write that compares it again at execution.

Redis's replication ID was considered as proof of a failover. A primary draws a new one when its first replica connects, and files have nothing like it.

## Cost

An unfinished import keeps 16 bytes for each key in the cluster instead of 8. An import at another location is noticed for 24 hours. A stale counter that has received a refund is listed and stays.

## Test

`TestImportDeletesOnlyWhatItsSourceStored`. `TestRedisImportDetectsChanges` deleted keys after a change of address without any statement; it now passes `--continues`.
