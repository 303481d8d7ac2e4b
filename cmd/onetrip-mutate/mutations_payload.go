package main

// payloadMutations breaks each rule that stops a replica at a payload that it does not implement, or that declares an invocation's keys.
var payloadMutations = []mutation{
	{"payload: an unknown option is ignored", "validateInstructions",
		"; unknown != 0 {", "; unknown != 0 && false {",
		"storage/statemachine.TestUndecodablePayloadStopsTheMachine"},
	{"payload: an unknown flag of the time bounds is ignored", "validateInstructions",
		"p.isTimeBounded && flags != 0", "false && flags != 0",
		"command.TestUnknownPayloadContentIsAnError"},
	{"invocation: a called command accesses an undeclared key", "loadCalledKeys",
		"; x.isDeclared(hash) {", "; true {",
		"command.TestCalls"},
	{"invocation: a read returns a key that its barrier does not cover", "Read",
		"x.undeclared != nil || x.hasSeenExpired", "x.hasSeenExpired",
		"command.TestReadThatCallsAnUndeclaredKeyNeedsAProposal"},
	{"invocation: a transaction does not declare its keys", "serializeInvocation",
		"p.table.internKey(i.Words[index])", "",
		"command.TestRanges"},
	{"payload: a delta is applied to another base", "ApplyDelta",
		" || xxhash.Sum64(value) != expectedHash", "",
		"cluster/migration.TestRule12DeltaOfAnotherBaseIsReplacedByTheWholeRow"},
	{"payload: a slot migration proposes an invalid row", "compileSlotMigrationStep",
		"row.Validate(); err != nil {", "row.Validate(); false {",
		"command.TestSlotMigrationStepWithInvalidRowRepliesWithAnError"},
}
