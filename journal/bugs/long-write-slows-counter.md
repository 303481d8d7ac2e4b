# A long value in an `MSET` slows a counter's later writes

**Found** by a model that tested the clients. 387382e has it too.

**Symptom.** After an `MSET` of a counter and a value of 1 MB, 2,000 pipelined `DECR`s of the counter took 7.9 s instead of one round trip.

**Cause.** The node recorded the size of the whole write under its first key, and charged it to every later write of that key.

**First fix.** The size of a write of several keys goes to a second table, which only predicts replies. A model that tested that found the same delay after an `MGET` of the counter and a long value,
and after a long value of the counter's own key was deleted: 1,000 `DECR`s took 4.1 s.

**Failed attempt.** A write that returns no value was not charged the recorded size at all. That [removed the limit](long-values-of-another-node.md) on the long values of the site's other nodes.

**Fix.** Of a key's writes in flight that return no value, only one is charged the recorded size. Those `DECR`s now take 0.14 s.
A write that returns the counter's value, such as `GETSET`, is still charged until that key is read at that node.

**Cost.** 32 KiB a node, and two more table lookups for each read.

**Tests.** `TestLongValueOfAnotherKeyDoesNotLimitWritesOfACounter` and `TestEarlierLongValueDoesNotLimitWritesOfACounter` in `internal/server`.
