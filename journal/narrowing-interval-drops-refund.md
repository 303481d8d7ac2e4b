# A hold lost its refund when an open interval narrowed

**Found by** a model that tested [an earlier fix](elapsed-counter-is-recreated.md#a-hold-that-the-sweep-has-yet-to-settle), which caused it. No release had it.

**Symptom.** Six rebooted sites had three clocks 15 s behind. During a 10 s hold of four seats those clocks moved to 2 s behind. The counter expired after 3 s and was set to 96. The hold ended, and the counter stayed at 96.

**Cause.** The sweep took every tombstone that appeared after a hold's write for one after the hold's end. It settled the hold at its lowest deadline, which was before that tombstone.

**Fix.** A tombstone that appears while over a second of the watched duration remains delays the hold, as an older one does. That second allows for the commit and the sweep's interval.

**Cost.** Such a hold ends late by the interval's width. A hold that the sweep first saw late can again recreate a counter that ends after it. Each pass reads the counters.

**What remains.** The sweep does not know a duration's start exactly, so it cannot order the two ends within that second. Storing the order in the rows would change execution.

**Tests.** `TestTombstoneThatAppearsDuringAHoldDropsNoRefund`, with a mutation. `TestTombstoneInTheLastSecondOfAHoldDropsNoRefund` is expected to fail.
