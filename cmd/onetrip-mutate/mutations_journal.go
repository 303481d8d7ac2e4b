package main

var journalMutations = []mutation{
	{"journal: a checkpoint takes a change above its position", "machine/journal.go",
		"through.IsBefore(entry.position) {\n\t\t\tremaining", "false {\n\t\t\tremaining",
		"machine.TestMachineMatchesModel"},
	{"journal: a write leaves the cached row", "machine/overlay.go",
		"o.findRow(key, c.hash); r != nil", "o.findRow(key, c.hash); false",
		"machine.TestMachineMatchesModel"},
	{"journal: an applied change releases a later one", "machine/journal.go",
		"if c.isLatest {", "if c := j.latest.Find(c.hash, nil); c != nil {",
		"machine.TestMachineMatchesModel"},
}
