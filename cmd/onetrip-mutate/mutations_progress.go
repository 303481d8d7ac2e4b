package main

// progressMutations show that the simulations' time limits depend on the mechanisms that they are about.
var progressMutations = []mutation{
	{"progress: the dial timeout ignores the round trips", "network/rpc/call.go",
		"max(dialRoundTripCount*longest, minDialTimeout)", "minDialTimeout",
		"testing/nodesim.TestCrashOnLongDelaysFailsNoCommandElsewhere"},
	{"progress: a restarted voter shortens no stall timeout", "consensus/replica/recovery.go",
		" && r.hasRestartedVoter(oldest)", " && false",
		"testing/sim.TestStalledEpochOfRestartedVotersIsSealedEarly"},
	{"progress: a proposal far ahead of the clock causes no seal", "consensus/replica/recovery.go",
		" || r.hasFutureProposal(e)", "",
		"testing/sim.TestClockCorrectionAfterTimeoutUnblocksKey"},
	{"progress: the planner keeps the first scheme", "partition/planner.go",
		"switchEvaluationCount++; ", "",
		"testing/nodesim.TestPlannerMovesLeaderToNearestSite"},
	{"progress: the sweep runs every two seconds", "partition/sweep.go",
		"time.NewTicker(sweepInterval)", "time.NewTicker(2 * time.Second)",
		"testing/nodesim.TestHealthyClusterAnswersInOneRoundTrip"},
	{"progress: the router takes no fallback route", "frontend/router/routes.go",
		"!f.isForwarded && !ownSite.isServing(partition)", "false",
		"testing/nodesim.TestSiteRoutesAroundItsKilledNode"},
	{"progress: admission has no limit", "partition/limiter.go",
		"case !l.isBehind:\n\t\treturn limit - l.inFlightCost", "case true:\n\t\treturn 1",
		"partition.TestOverloadUsesTheCapacityAndCausesNoTimeout"},
}
