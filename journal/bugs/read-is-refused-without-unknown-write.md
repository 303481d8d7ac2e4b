# A read is refused for an unknown write that its connection never had

**Open.** **Found** by the recorded histories of a model's checker at 5fc3621d, once in two runs. A model that reviewed the fixes of outages saw it once too, on a connection that only read.

**Symptom.** While nodes were killed, an `MGET` of several partitions got "NOQUORUM an earlier write of this connection on the same key has an unknown outcome". No earlier command of that connection got `-UNKNOWN` within 5 s.
The refusal has no effect, and every check of data and order passed.

**Cause.** Not traced. By reading, a read-only transaction can count as a write.

The same run had 60 failed commands at a healthy site while two others were paused. The first shown was a transaction on hot keys with `-UNKNOWN`, and the next ones were refused behind it, as in [row O4](carts-get-noquorum-with-a-majority.md).

**Test.** None yet.
