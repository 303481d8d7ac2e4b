# Moving a slot whose long values keep changing fails commands

**Found by** a model that tested the core. The second release has it too. It is **open**.

**Symptom.** One slot has 300 values of 100 kB, which get 100 one-byte `APPEND`s a second. Its move pauses it for 4 to 6 s, with no fault. Commands on it, and on the other slots of its batch, get `-NOQUORUM` or `-UNKNOWN`.

**Cause.** Each pass copies every changed row whole, with at most 1 MiB unanswered, so at about 1 MiB a round trip. If rows change faster, the passes do not shrink, and the slots are fenced after the fourth regardless.

**Attempt.** A larger window, on three sites with round trips of 240 ms, one run each:

| Window | Fenced pass | Failed of 4,800 commands |
| --- | --- | --- |
| 1 MiB and 32 steps | 6.4 s | 490 `-NOQUORUM`, 30 `-UNKNOWN` |
| 16 MiB and 256 steps | 1.3 s | 11 `-OVERLOADED` |

It was not kept. Commands still failed, although the links had no bandwidth limit, and it only raises the rate of changes that causes the bug. The small window also leaves the destination's links to its clients during every move.

Two designs were not built:

- Fencing only after a short pass. A move of such a slot would never end, nor would the `reconfigure` that needs it.
- Sending only the changed bytes of a row. That removes the cause for `APPEND` and `EXPIRE`, but needs a new kind of step in the log, and a mistake in it corrupts values. The bug loses no data.

**Test.** `nodesim.TestMovingSlotWithChangingLongValuesFailsNoCommand` is the expected failure.
