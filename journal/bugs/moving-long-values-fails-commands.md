# Moving a slot whose long values keep changing fails commands

**Found by** a model that tested the core. The second release has it too.

**Symptom.** One slot has 300 values of 100 kB, which get 100 one-byte `APPEND`s a second. Its move pauses it for 4 to 6 s, with no fault. Commands on it, and on the other slots of its batch, get `-NOQUORUM` or `-UNKNOWN`.

**Cause.** Each pass copies every changed row whole, with at most 1 MiB unanswered, so at about 1 MiB a round trip. If rows change faster, the passes do not shrink, and the slots are fenced after the fourth regardless.

**Attempt.** A larger window, on three sites with round trips of 240 ms, one run each:

| Window | Fenced pass | Failed of 4,800 commands |
| --- | --- | --- |
| 1 MiB and 32 steps | 6.4 s | 490 `-NOQUORUM`, 30 `-UNKNOWN` |
| 16 MiB and 256 steps | 1.3 s | 11 `-OVERLOADED` |

It was not kept. Commands still failed, although the links had no bandwidth limit, and it only raises the rate of changes that causes the bug. The small window also leaves the destination's links to its clients during every move.

Fencing only after a short pass was not built. A move of such a slot would never end, nor would the `reconfigure` that needs it.

**Fix.** From cluster version 2 on, a later pass sends a changed record or page as a delta from the previous pass's, if that halves it. The window counts the bytes that are sent, and a step expands to at most about 512 KiB.
A delta has the hash of its result, so a wrong base cannot corrupt a value: the step has no effect, and the attempt continues with whole rows.
The base of a record is only its value, since the destination may encode the rest anew.

With round trips of 400 ms in the node simulator, the fenced pass over 12 MB of changed strings took 0.4 s instead of 4.7, and that over changed pages 0.8 s instead of 4.9. No command failed, against about 100.
On real processes 130 ms apart, a slot with 15 MB of strings and a sorted set of 150,000 moved under `APPEND`, `SETRANGE` and `ZADD`. In one run each, the pass took 0.6 s instead of 3.6, with no error instead of 315, and every value was right.

**Cost.** The source encodes each changed row, and the destination's replicas read its earlier copy, from disk if it has left the cache.

**Tests.** `nodesim.TestMovingSlotWithChangingLongValuesFailsNoCommand`, `TestMovingSlotWithChangingPagesFailsNoCommand`, `migration.TestLaterPassSendsOnlyChangedBytes`,
`TestRule12DeltaOfAnotherBaseIsReplacedByTheWholeRow` and `rowformat.TestDeltaRestoresValueAndGrowsOnlyWithItsChanges`.

## A pause that outlasts the timeout

Values that are overwritten with new bytes have no short delta, so over about 1 MiB of those a round trip still pause the slot for seconds. Its commands got `-NOQUORUM` although every site was up, and some `-UNKNOWN`.

| Cause | Fix |
| --- | --- |
| A request that timed out while it waited for the import had the default refusal | It gets `-OVERLOADED` if the replica has a majority |
| A write whose import came less than a round before its deadline was still proposed | It is refused |
| The router took the late refusal of a request that had moved for the lack of a route | It passes the replica's refusal on |

The destination cannot tell why an import is late, so it also answers `-OVERLOADED` if the source has lost its majority after the fence.

**Test.** `nodesim.TestLongPauseOfAMovingSlotGivesOnlyOverloaded`. Without the second fix it has 5 `-UNKNOWN`, and without the third 17 `-NOQUORUM`.
The expected failure for the pause itself is `nodesim.TestMovingSlotWithOverwrittenLongValuesFailsNoCommand`: at 1.5 MB a round trip of 600 ms, 49 or 50 of 650 writes get `-OVERLOADED` in five seeds.
