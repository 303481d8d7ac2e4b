# The conversion of an earlier store needs more space than documented

Row O8, script `conversion_needs_more_space_than_documented`. A model that tested upgrades found it. It is open.

With 1.1 times a store's size free, the upgrade from 482090b stopped every node, and the earlier binary refused the directory too.
`migrateFromPebble` writes the whole copy before it deletes the database, and Pebble's tables of short rows are smaller than sorted runs: 660,757 bytes against 1,550,890 in the test. `layout` has been rewritten by then.

The changelog now asks for three times the size, which is no fix. One would measure the copy and check the free space before `layout` changes. It was not tried.

Test: `TestConversionOfShortRowsNeedsNoMoreSpaceThanTheirStore`, an expected failure.
