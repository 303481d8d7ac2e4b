# Imported slots got no refunds while their source had no majority

A model that tested the core reproduced this lead, in 3 of 3 runs.

## How it showed

During `slots rebalance`, two of three replicas of the source were killed while the last step of a batch was in flight. The destination served those slots, but 15 s after their holds' deadline the counters had no refund.

## Cause

The destination serves a slot once its marker says *imported*, but sweeps only the slots of its table. Only the source's coordinator added them to that table.

## Fix

Once a second the destination's sweep lists the imported slots in its store, and adopts those that its table lacks. That is the switch which the source requests, on the same evidence, so it needs no gate.
Waiting for the import in the call that starts an attempt was rejected, since it would not survive a change of the destination's coordinator.

Cost: the sweeping replica reads up to 16,384 marker rows a second, and none in a cluster whose slots have never moved. In this failure refunds are up to about 2 s late.

## Test

`TestDestinationAdoptsImportedSlotsWithoutTheirSource` in `internal/partition`.
