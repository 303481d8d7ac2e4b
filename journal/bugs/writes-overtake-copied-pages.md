# Writes overtook the steps that copy a collection's pages

Row L1, script `slot_move_loses_collection_writes`. A model that tested slot moves found it.

## How it showed

Hashes larger than the cache were written while their slots moved, and one node was paused repeatedly. That replica read 556 of 246,080
acknowledged fields as unsold, and `verify` reported differing replicas. A write that met a missing page restarted the node instead.

## Cause

For a page, a step of a migration declared only the hash of the page's storage key. A client's write declares the collection's key, so it
conflicted only with the earlier step that has the record. A replica that delayed the later steps for a prefetch executed the write first, on outdated pages.

Three more orders were open for the same reason:

- The page sweep, which declares the collection's key, against those steps.
- The steps that delete the source's pages, against an earlier write or sweep that a replica still delays.
- A restore's or an import's page writes. Their fence row ordered them with their record, but nothing ordered them with the sweep of staged pages.

## Fix

A proposal that writes a page as a row declares the page's slot, and so is slot-wide. `ListSlots` now returns the slots of a row write,
which was otherwise ordered against the slot-wide proposals of every slot.

The keys are part of the proposal, and 05be01f4 orders slot-wide proposals too, so the fix is not gated. It holds once the node that sends the steps has it.

Declaring the generation's `OwnerHash` would be cheaper, but is wrong: it is the hash of the key at the first page, and a `RENAME` keeps it.
Making only the first and last step of an attempt slot-wide also works, but a check of one execution could not confirm that.

Cost: while pages are copied, and for 5 s afterwards, that partition gives no early votes. Commands in a slot wait for an import's page writes there.

## The check

The command tests' `guardedState` already checked declared keys, but exempted pages as "reached only through a declared row".
`command.EnableAccessCheck` checks pages too, inside the executor, so it also covers pieces, sweeps and whole simulated nodes.
Before the fix it failed three existing tests of migrations and staged pages. It found no other undeclared access.

## Tests

`command.TestPageWritesAreOrderedWithCommandsAndSweepsOfTheirCollection`, after a `RENAME`, and `command.TestAccessCheckFindsEachMissingDeclaration`.
The mutation "a write of a page does not declare its slot" reverts the fix, and only the check catches it in the test that it names.
