# Expiry and refunds

## Problem

Replicas execute proposals with disjoint keys in different orders, so a proposal may only touch rows of its
declared keys. A refund touches a counter that the command does not name, and that counter is the hottest key of
an on-sale. The options below were decided by reasoning; none of the rejected ones was built.

## Declaring the counter

Declaring it on every access to a hold would order all holds of a show behind each other. Instead the origin
declares it only if its own copy of the hold is within one second of the deadline. If that guess is wrong, the
execution finds the counter undeclared, changes nothing and is proposed again. `ONEXPIRE` itself does not declare
the counter, so it cannot check that the counter is an integer; such a refund is dropped. `TOKEN` and `RESOLVE` do
not declare the key that names their slot either.

## Counters that expire

The first idea was to expire a counter whenever it is past its deadline now, before adding to it. Then a hold
that expired at 5 s, found at 6 s, recreates a counter that expired at 5.5 s, although in deadline order the
refund came first and vanished with the counter. A refund is therefore applied as of the hold's deadline. Only a
counter with an earlier deadline expires first, so deadlines decrease along a chain and it cannot cycle. If a
separate command removes the counter before the hold is removed, the refund still recreates it.

A transaction that is rolled back still commits the expiries that it saw. Otherwise `CHECK hold EXISTS` could
fail, time could step back at an epoch change, and the hold would exist again.

## The index

Records, tokens and horizons start with their slot, so that a slot can be exported as a range. The expiry index
starts with the deadline instead: by slot, each sweep would need 3,277 range scans in a partition of a five-node
site rather than one. Each index row ends with the storage key that it names, so a split can filter it by slot.

Sweep proposals carry up to 128 keys. They name keys, not deadlines, and only remove what is expired when they
execute, so duplicates are harmless.

## Evidence

`TestDisjointProposalsCommute` replays 50 random histories in another conflict-preserving order and compares every
row and reply. Removing the test for undeclared counters fails seven tests.
