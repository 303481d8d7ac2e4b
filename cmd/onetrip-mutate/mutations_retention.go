package main

// retentionMutations breaks the rules on a long retained log: its rewrite and its census.
var retentionMutations = []mutation{
	{"rule 5: an unfinished rewrite releases records", "replica/rewrite.go",
		"if collector.isTruncated {", "if false {",
		"sim.TestRewriteReleasesEveryEarlierRecord"},
	{"rule 5: a replay takes rewritten runs in log order", "replica/record.go",
		"runs.sortRuns()", "",
		"sim.TestRewriteReleasesEveryEarlierRecord"},
	{"rule 5: a rewrite skips what the previous one stored", "replica/rewrite.go",
		"e.rewriteCursor = cursor{}", "_ = e",
		"sim.TestRewriteReleasesEveryEarlierRecord"},
	{"retention: a partition never rewrites its log", "partition/retention.go",
		"p.replica.RewriteLog()", "",
		"partition.TestUnfoundedPartitionDoesNotRetainTheLog"},
	{"retention: closes follow the clock without service", "replica/vote.go",
		"&& !r.IsServing()", "&& false",
		"sim.TestLogDoesNotGrowWithoutService"},
	{"retention: a census decodes stable proposals", "replica/stream.go",
		"return s.countThrough(stable.Timestamp)", "return s.base",
		"replica.TestCensusDecodesNoStableProposal"},
	{"rule 2: a census commits a stable aborted proposal", "replica/census.go",
		"h.state != stateAborted", "true",
		"replica.TestCensusDecodesNoStableProposal"},
	{"rule 2: a census commits every proposal inside a checkpoint", "replica/census.go",
		"if number > count {", "if false {",
		"replica.TestCensusDecodesNoStableProposal"},
}
