# An import refunded a hold that a damaged line had sold

**Found** by a model that read [the fix for invalid lines](rejected-counter-loses-refunds.md), and then reproduced on real processes.

**Symptom.** A file had an expired hold, and a later line that sold its seat. That line misspelled the field `key`. Import listed it, and stored the hold, which refunded its counter.
After the import of the corrected line, the seat was sold and also in stock. Two lines joined by a lost line feed, a line above the size limit and a damaged name had the same effect.

**Cause.** Import omitted a hold only if an invalid line showed its name.

**Fix.** A line that does not prove its key may replace any earlier line. Import omits and lists each earlier key with a refund, and each key that refunds to an earlier counter.
Only a valid JSON object with one name and no wrong checksum proves its key. A line without any brace or quotation mark still counts as no key.

**Cost.** One such line, as at the end of a truncated export, defers every earlier hold to the next import. Import keeps 8 more bytes for each key after it.

**Tests.** `transfer.TestImportOmitsHoldThatUnidentifiedLineMayReplace` and `TestImportOmitsHoldWhoseCounterUnidentifiedLineMayReplace`.
