package main

var journalMutations = []mutation{
	{"journal: a search ends at a full bucket", "machine/changelog.go",
		"b.lastOverflow = number", "",
		"machine.TestChangeLogFindsTheLatestRetainedChange"},
	{"journal: a resolved row hides an applied write", "machine/journal.go",
		"j.lookahead.Clear()", "",
		"machine.TestPrefetchedRowDoesNotHideAnAppliedWrite"},
	{"journal: a checkpoint takes a change above its position", "machine/journal.go",
		"through.IsBefore(entry.position) {\n\t\t\tremaining", "false {\n\t\t\tremaining",
		"machine.TestMachineMatchesModel"},
	{"journal: a write leaves the cached row", "machine/overlay.go",
		"o.findRow(key, c.hash); r != nil", "o.findRow(key, c.hash); false",
		"machine.TestMachineMatchesModel"},
	{"journal: an applied change releases a later one", "machine/journal.go",
		"releaseBelow(applied.firstRemaining)", "releaseBelow(j.log.next)",
		"machine.TestMachineMatchesModel"},
	{"journal: an applied change hides a later one of its key", "machine/journal.go",
		"for _, c := range applied.largeChanges {",
		"for _, c := range applied.changes { if later := j.findChange(c.getKey(), c.hash); later != nil && later != c { later.isLatest = false } }; for _, c := range applied.largeChanges {",
		"machine.TestMachineMatchesModel"},
}
