# A read that a slot move divided crashed its node, or saw a later write

Row C2, scripts `split_dependent_read_crashes_node` and `read_sees_later_pipelined_write`. A model that tested resizing found both.

## How it showed

Without any fault, a busy node panicked or lost a reply while slots moved under pipelined `MGET`s. Another run's `MGET` returned the result of its connection's later `INCR`.

## Cause

A pipelined read of one partition was routed again after a move, now had two partitions, and became a new spanning read.

- If it depended on an earlier spanning read, its merged reply reached `completeRead` through a client callback, which runs without the router's lock.
- The new spanning read replaced the entries of the connection's later reads, and then deleted them. A later write found no read to wait for.

Reading found two more ways to the second state. An ordinary `MGET` that a move divided could run after a later spanning read of its keys.
And a dependent read that was repeated for a later write could start new watches, which that write then passed. Either could explain
the lead that three `MGET`s overtook an earlier one during a resize, but that run was not repeated.

## Fix

Only a read's first routing starts watches. `routeTaskAgain`, which every hold and every repetition uses, runs it as a transaction if it has several partitions.
The proposed fix covered only the dependent read.

Cost: an `MGET` or `EXISTS` that waited in a hold is a transaction, once. The router alone changes, so the fix is not gated.

## Tests

The first four tests of `router/spanning_order_test.go`, one for each of these ways. Each failed before the fix.
