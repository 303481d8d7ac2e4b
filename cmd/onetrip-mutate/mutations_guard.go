package main

const (
	guardAfterWrites = "command.TestGuardAfterConcurrentWrites"
	withoutGuard     = "command.TestTransactionsWithoutAGuard"
	guardSharesKey   = "consensus/replica.TestRuleG4AttemptSharesAKeyWithTheGuardsAroundIt"
)

// guardMutations break the rules G1 to G4 of docs/safety.md.
var guardMutations = []mutation{
	{"rule G1: a guard whose checks pass takes effect", "isGuardConclusive",
		"x.findFailedCheck() >= 0", "true",
		guardAfterWrites},
	{"rule G1: a guard compares a token without a digest", "isGuardConclusive",
		"!needsWholeProgram(&stored)", "needsWholeProgram(&stored) || true",
		guardAfterWrites},
	{"rule G1: a guard reports the index of its own instruction", "evaluateChecks",
		"x.program.getWholeIndex(index)", "index",
		"command.TestGuardRecordsTheFailureOfItsTransaction"},
	{"rule G2: a guard judges a counter of refunds", "isIndependent",
		" && e.Incarnation == 0", "",
		guardAfterWrites},
	{"rule G2: a guard judges a key with a deadline", "isIndependent",
		"e.Deadline == 0 && ", "",
		guardAfterWrites},
	{"rule G2: a guard removes a key behind its failed check", "isGuardConclusive",
		"return !e.isIndependent()", "return false",
		"command.TestGuardRemovesNoKey"},
	{"rule G3: a guard omits an expired key", "needsWholeTransaction",
		"e.IsExpired(x.now.earliest) || ", "",
		withoutGuard},
	{"rule G3: a guard omits an unbound refund", "needsWholeTransaction",
		"!r.IsBound()", "false",
		withoutGuard},
	{"rule G4: a guard shares no key with its predecessor", "listAttemptKeys",
		" || q.Guard != nil", "",
		guardSharesKey},
	{"rule G4: a successor shares no key with a guard", "listAttemptKeys",
		" || predecessor.Guard != nil", "",
		guardSharesKey},
	{"rule G4: a forecast takes a guard for certain", "addProposal",
		"decodeError == nil && x.program.isGuard", "false",
		"command.TestForecastTakesNoGuardForCertain"},
}
