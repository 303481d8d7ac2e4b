# Review of the sweep's conversion of deadlines, and of the test for phpredis's prefix

A model that wrote neither tested the commits 4afd1aa9 and 8b9c668d on real processes. It found no bug.

## The conversion after `accept-time`

The fix is in [this entry](../bugs/accept-time-moves-absolute-deadline.md#an-unread-hold-is-refunded-late). A checker read only the counters, so no read converted a hold.
It failed on an early refund, a second one or a missing one, and on a `verify` that disagreed. Each of these runs passed, and ended with no proposal in 5 idle seconds.
There were three sites and about 12,000 holds, unless noted.

- `resize` to more nodes and to fewer during the pass, with 120,000 holds, each also with six kills.
- Three runs of `slots rebalance`, of which the first started with the pass.
- A kill of all sites during the pass, then of one, then a power-off of all and a wipe of one.
- Four accepted steps in both directions.
- A site that was down at the acceptance, or was cut off from six others.
- A site that missed the acceptance of a step back, cut off or paused with its clock still ahead.
- A reboot of five sites during the pass, after which four ran with an open interval and set provisional deadlines.
- An acceptance under cluster version 1, with and without a site on 05be01f4, then the finalization and another step.

Further results:

- A pass over strings, lists, sets, sorted sets, hashes and streams made one proposal for each record. It changed no value or deadline, sent no keyspace event and broke no `WATCH`.
- Clients confirmed, cancelled or extended 4,515 carts of two partitions from the start of a pass, without an error. The counters were exact, as were those of a restored backup from that time.
- With 120,000 holds and a resize, the last overdue one was refunded 44 to 47 s after the acceptance, on a busy machine.
- In one run the new nodes lacked the step, by a mistake of the script. Their partition had a pending step back, and left 1,491 overdue holds unconverted, as rule S9 says. It refunded them within 6 s of the clocks' repair.

Not run: a key that waits for a partner without a majority, which delays the pass, and a partition with millions of records.

## The test for `OPT_PREFIX`

`Redis` and `RedisCluster`, persistent or not, overwrote no sold seat after a false `CHECK`, an earlier refusal or a malformed `CHECK`. A correct transaction then committed.

## Tests

Both original scripts pass. The two new or changed tests of `nodesim`, and `TestCheckWithoutThePrefixIsRefusedAfterAFailedExec`, fail without their fixes.
`TestUnreadHoldIsRefundedAtItsUnixTimeAfterAcceptedStepAhead` was an expected failure, so it is stricter now. Neither commit changed another existing test.
