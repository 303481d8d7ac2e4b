# The conversion of an earlier store needs more space than documented

Row O8, script `conversion_needs_more_space_than_documented`. A model that tested upgrades found it. It is fixed in part.

With 1.1 times a store's size free, the upgrade from 482090b stopped every node, and the earlier binary refused the directory too.
`migrateFromPebble` writes the whole copy before it deletes the database, and Pebble's tables of short rows are smaller than sorted runs: 660,757 bytes against 1,550,890 in the test. `layout` has been rewritten by then.

**Fix.** Before `layout` changes, the node reads each store and sums the sizes of the copies. If they do not fit, it exits with both figures, and the earlier binary still starts.

**Cost.** The first start reads each store once more. The sum is conservative for a node with several stores, since each conversion frees its database.

**What remains.** The conversion still needs that space. Needing less would take compressed sorted runs, or deleting Pebble's tables during the copy, after which a crash leaves neither format whole.

**Tests.** `store.TestMeasuredMigrationCoversItsCopy` and `datadir.TestConversionThatDoesNotFitIsRefused`. `TestConversionOfShortRowsNeedsNoMoreSpaceThanTheirStore` is an expected failure.
