# A suspended piece waits for itself after a snapshot

Seed 1000000000039 of the core simulator showed it, once the fixes of [row O4](carts-get-noquorum-with-a-majority.md) had changed that seed's timing. One replica kept 15 proposals suspended for good,
although it had all their inputs. It may be the piece of row O3 that stayed suspended, but that was not shown.

A snapshot adds the copies of its suspended proposals before it resolves their originals, which have the same positions. A proposal can be offered to the queue of its slot more than once,
and the check for that looked only at the last element at its position. With the original there, the copy joined a second time, behind itself.

The check now covers all elements at the position. Test: `TestCopyOfAPendingProposalJoinsItsSlotQueueOnce`.
