# The round `starved-overload` could end without a refusal before compilation

Row T1. **Found** by the model that ran `test/promises -long -seed 31` at 78ab621e, on an idle machine.

**Symptom.** The coverage check failed with `the history has no "malformed write: OVERLOADED"`. No promise was violated.

**Cause.** A node refuses a command before its compilation only while a partition refuses its commands. The round's load was fixed, and is near the capacity.
That run's history was not kept. In a rerun on a busy machine, which passed, the starved site served every burst for 8 of the round's 16 s. So a faster machine can probably serve all of them.

**Fix.** From half of the round on, the bursts double in depth until one malformed write gets `-OVERLOADED`, up to 4,096 commands. The check and the first half are unchanged.
[Another model](../reviews/restarted-transactions-and-absolute-deadlines.md) read the change, and found the test as strict.

**Test.** `replicas` then passed with seed 31, but its first refusal came at the original depth. So no run has shown the doubling at work.

That run had all six scenarios, while the host withheld about 60% of the processors' time and timers were up to 618 ms late. Four scenarios failed: 63 replies took over 4 s, one read got `-OVERLOADED` during maintenance,
and the final `SCAN` and `DBSIZE` of one scenario timed out at 12 nodes. I did not establish that those listings were only slow.
