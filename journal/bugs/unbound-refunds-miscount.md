# Unbound refunds miscount while clocks disagree

A case of row L13, without a script. Found by a model that reviewed the journal and the tests.

**Symptom.** A refund of the first three releases, or an imported one without `"bound":true`, could recreate an ended counter, or be lost with one that had ended earlier.

**Cause.** Its result depends on the order of two deadlines, which [no sweep can tell](../design/refunds-are-bound-to-an-incarnation.md) under an open interval. Nothing bound such refunds.

**Fix.** Under cluster version 2 the sweep proposes `OpcodeBindRefunds` for each unbound refund whose counter exists. It finds them in one sequential pass over the records after each opening.
The writer moves that pass back when it stores an unbound refund, which covers imports, restores and slot moves in one place. The expiry index would have needed a random read for each key, and lacks keys without a deadline.

**Cost.** The sweeping replica reads all records once after each start, 4,096 in each sweep. The writer decodes each record with refunds.
A refund that is bound this way is cancelled when its counter is deleted or expires, and no longer recreates it.

**Refunds that the pass has not bound.** It has yet to reach some, and skips those whose counter is missing, since creating that would make a later import of it fail. Such a refund still recreated a counter that had ended after its key.
Under cluster version 2 it now creates no counter whose tombstone is at or after the key's lowest possible deadline. A backup omits it likewise.
So each result is that of the true order or of a binding, which the sweep may make whenever the counter exists: the refund ends with that counter, or goes to its successor.

A first attempt applied the refund as of the lowest deadline. That also dropped the refunds to a counter that a client had set again, and failed four tests such as `TestTombstoneThatAppearsDuringAHoldDropsNoRefund`.
A record without a value that holds the incarnation would bind every refund, but nothing removes it if the hold is confirmed, and backups omit such records.

**Tests.** `unbound_refund_test.go` and `TestSweepBindsRefundsAfterTheFinalization`. `TestIndistinguishableRunsRecreateNoCounterAfterTheBinding` replaces the test that passed by showing two runs of which one had to be wrong.
Its first draft compared them with right clocks. But with a lower end 30 s behind, clients still read a counter that right clocks have ended, and a new `ONEXPIRE` would bind to it too.
