package main

var journalMutations = []mutation{
	{"journal: a search ends at a full bucket", "storage/statemachine/changelog.go",
		"b.lastOverflow = number", "",
		"storage/statemachine.TestChangeLogFindsTheLatestRetainedChange"},
	{"journal: a resolved row hides an applied write", "storage/statemachine/journal.go",
		"j.lookahead.Clear()", "",
		"storage/statemachine.TestPrefetchedRowDoesNotHideAnAppliedWrite"},
	{"journal: a checkpoint takes a change above its position", "storage/statemachine/journal.go",
		"through.IsBefore(entry.position) {\n\t\t\tremaining", "false {\n\t\t\tremaining",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: a write leaves the cached row", "storage/statemachine/overlay.go",
		"o.findRow(key, c.hash); r != nil", "o.findRow(key, c.hash); false",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: an applied change releases a later one", "storage/statemachine/journal.go",
		"releaseBelow(applied.firstRemaining)", "releaseBelow(j.log.next)",
		"storage/statemachine.TestMachineMatchesModel"},
	{"journal: an applied change hides a later one of its key", "storage/statemachine/journal.go",
		"for _, c := range applied.largeChanges {",
		"for _, c := range applied.changes { if later := j.findChange(c.getKey(), c.hash); later != nil && later != c { later.isLatest = false } }; for _, c := range applied.largeChanges {",
		"storage/statemachine.TestMachineMatchesModel"},
}
