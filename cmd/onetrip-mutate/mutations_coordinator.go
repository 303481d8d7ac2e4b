package main

// coordinatorMutations breaks each rule that keeps one working coordinator, or lets epochs settle under cuts.
var coordinatorMutations = []mutation{
	{"cuts: a site is reachable only through the observer's peers", "replica/membership.go",
		"false, r.siteCount-1", "false, r.connected.Count()",
		"sim.TestKnownStaticCutsSettle"},
	{"cuts: a site keeps a delegate that it cannot reach", "replica/delegate.go",
		"cut = cut.With(site)", "continue",
		"sim.TestSiteCutOffFromDelegateKeepsServing"},
	{"cuts: the planner restores an unreachable delegate", "replica/delegate.go",
		"return true", "return false",
		"sim.TestSiteCutOffFromDelegateKeepsServing"},
	{"coordinator: a replica that is cut off from it replaces it", "replica/coordinator.go",
		"live.Has(current) && !hasReported", "false && !hasReported",
		"sim.TestCoordinatorSurvivesCutToItsSuccessor"},
	{"coordinator: its outbound delay is ignored", "replica/coordinator.go",
		"max(p.header.lateness, ", "max(0, ",
		"sim.TestSlowCoordinatorIsReplacedPermanently"},
	{"coordinator: a blocked sweep is not detected", "partition/watchdog.go",
		"sweepStallCount.Add(1)", "sweepStallCount.Add(0)",
		"partition.TestCoordinatorWithBlockedSweepIsReplaced"},
}
