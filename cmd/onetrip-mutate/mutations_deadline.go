package main

// deadlineMutations breaks each rule that orders a timed-out write across a change of epoch, or under a wrong protocol clock.
var deadlineMutations = []mutation{
	{"rule 22: a write does not wait for an origin of the earlier epoch", "consensus/replica/deadline_switch.go",
		"if !isKnown {", "if !isKnown && false {",
		"consensus/replica.TestRule22TimedOutWritePrecedesLaterWriteInEarlierEpoch"},
	{"rule 22: a forward takes effect beyond the switch limit", "consensus/replica/deadline.go",
		" || r.exceedsSwitchLimit(s.epoch, p.timestamp)", "",
		"consensus/replica.TestRule22TimedOutWritePrecedesLaterWriteInEarlierEpoch"},
	{"rule 22: a write starts in an epoch that only a minority knows", "consensus/replica/deadline_switch.go",
		"case informedCount >= r.getMajority():", "case informedCount > 0:",
		"consensus/replica.TestRule22ReadFollowsTimedOutWriteInUnknownEpoch"},
	{"rule 22: a write can time out during a lease of the earlier epoch", "consensus/replica/deadline_switch.go",
		"r.now.Monotonic < e.leasesEndAt {", "false {",
		"testing/sim.TestRule22LocalReadFollowsUnknownWriteInNextEpoch"},
	{"rule 22: a write can time out before a pending piece", "consensus/replica/deadline_switch.go",
		"if p.isPiece && p.isPending() {", "if false {",
		"consensus/replica.TestRule22WriteWaitsForLaterPieceOfEarlierEpoch"},
	{"rule 22: a write can time out before a suspended piece", "consensus/replica/deadline_switch.go",
		"t.queue[0].id.epoch < issuing.number", "false",
		"consensus/replica.TestRule22WriteWaitsForLaterPieceOfEarlierEpoch"},
}
