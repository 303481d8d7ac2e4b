package main

// payloadMutations breaks each rule that stops a replica at a payload that it does not implement.
var payloadMutations = []mutation{
	{"payload: an unknown option is ignored", "command/validate.go",
		"; unknown != 0 {", "; unknown != 0 && false {",
		"storage/statemachine.TestUndecodablePayloadStopsTheMachine"},
	{"payload: an unknown flag of the time bounds is ignored", "command/validate.go",
		"p.isTimeBounded && flags != 0", "false && flags != 0",
		"command.TestUnknownPayloadContentIsAnError"},
	{"payload: a slot migration proposes an invalid row", "command/slot_migration.go",
		"row.Validate(); err != nil {", "row.Validate(); false {",
		"command.TestSlotMigrationStepWithInvalidRowRepliesWithAnError"},
}
