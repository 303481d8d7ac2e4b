# A test failed with "none of 100 port blocks is free"

## Symptom

`TestReservePortsReturnsDisjointRanges` failed in a model's `make test-all`, on a machine where other checkouts ran tests too.

## Cause

All test processes of a machine share 100 blocks of ports, and `ReservePorts` gave up after one pass over them.
Nothing bounded the demand of even one run: eight packages run at once, `test/clients` and `test/promises` limit their parallel tests only by the core count, and this test holds 20 blocks.
Any test that reserved ports at such a moment would have failed. Who held the blocks in that run was not recorded.

## Fix

`ReservePorts` waits for a block, for at most five minutes. A block is released when its test ends.

## Test

`TestWaitForFreeBlockWaitsUntilReleaseOrTimeout`, in simulated time.
