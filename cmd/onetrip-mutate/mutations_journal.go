package main

var journalMutations = []mutation{
	{"journal: a search ends at a full bucket", "insertNumber",
		"b.lastOverflow = number", "",
		"storage/statemachine.TestChangeLogFindsTheLatestRetainedChange"},
	{"journal: a resolved row hides an applied write", "releaseChanges",
		"j.lookahead.Clear()", "",
		"storage/statemachine.TestPrefetchedRowDoesNotHideAnAppliedWrite"},
	{"journal: a checkpoint takes a change above its position", "moveChanges",
		"through.IsBefore(entry.position) {\n\t\t\tremaining", "false {\n\t\t\tremaining",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: a write leaves the cached row", "putLocatedRow",
		"o.findRow(row.Key, row.Hash); r != nil", "o.findRow(row.Key, row.Hash); false",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: an applied change releases a later one", "releaseChanges",
		"releaseBelow(applied.firstRemaining)", "releaseBelow(j.log.next)",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: an applied change hides a later one of its key", "releaseChanges",
		"for _, c := range applied.largeChanges {",
		"for _, c := range applied.changes { if later := j.findChange(c.getKey(), c.hash); later != nil && later != c { later.isLatest = false } }; for _, c := range applied.largeChanges {",
		"storage/statemachine.TestMachineMatchesModel"},
}
