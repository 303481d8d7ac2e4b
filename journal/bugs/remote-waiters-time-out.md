# Waiters at another node time out after their data

4,000 clients of one node waited for a key of the site's other node. One write had data for all, 3 s before their timeout, and over 1,000 got null.

## Cause

Only the first waiter of a key counted its members, and then signalled the next, which counted again. At the owner a count takes microseconds. At another node it is an exchange of 1.2 to 2.9 ms.
A waiter that the chain had not reached made no attempt at its timeout.

## Fix

One count is divided among all waiters that it has members for, the oldest first. Waiters with a claim leave the lists, since finding the first without one was quadratic.
At its timeout a waiter counts each remote key once more. That count also serves the oldest waiters first, so it overtakes nobody. It costs one stale read for each remote key and timeout.

An attempt at each timeout was not built: it is a proposal, and doubles the writes of idle workers.

`TestWaitersClaimMembersInArrivalOrder` now gives the size of a pop when it adds the waiter. Its steps are the same, with 10 and 11 members at the bound.
