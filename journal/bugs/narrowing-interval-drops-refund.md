# A hold lost its refund when an open interval narrowed

**Found by** a model that tested [an earlier fix](elapsed-counter-is-recreated.md#a-hold-that-the-sweep-has-yet-to-settle), which caused it. No release had it.

**Symptom.** Six rebooted sites had three clocks 15 s behind. During a 10 s hold of four seats those clocks moved to 2 s behind. The counter expired after 3 s and was set to 96. The hold ended, and the counter stayed at 96.

**Cause.** The sweep took every tombstone that appeared after a hold's write for one after the hold's end. It settled the hold at its lowest deadline, which was before that tombstone.

**First fix.** A tombstone that appeared while over a second of the watched duration remained delayed the hold, as an older one does. That second allowed for the commit and the sweep's interval.
A counter that ended within it still dropped the refund.

**Fix.** Every such tombstone delays the hold, and [execution checks that](paused-coordinator-drops-refund.md).

**Cost.** Such a hold ends late by the interval's width.

**Tests.** `TestTombstoneThatAppearsDuringAHoldDropsNoRefund` and `TestTombstoneInTheLastSecondOfAHoldDropsNoRefund`.
