package main

// upgradeMutations breaks each rule of cluster versions.
var upgradeMutations = []mutation{
	{"rule U1: a finalization ignores a node that is down", "cluster/upgrade/service.go",
		`lines = append(lines, fmt.Sprintf("%s failed: %s", node.Node, node.Error))`, "",
		"testing/nodesim.TestFinalizationNeedsEveryNode"},
	{"rule U1: a finalization ignores a failed promise", "cluster/upgrade/finalize.go",
		"methodPromiseVersion, promise), target)", "methodPromiseVersion, promise)[:1], target)",
		"testing/nodesim.TestEitherRollbackOrFinalizationSucceeds"},
	{"rule U1: a refused finalization keeps its promises", "cluster/upgrade/finalize.go",
		"if !hasPromises {", "if !hasPromises || refusal != nil {",
		"testing/nodesim.TestEitherRollbackOrFinalizationSucceeds"},
	{"rule U2: a binary starts against a promise", "cluster/upgrade/start.go",
		"promise.ClusterVersion > supported.Max {", "false {",
		"testing/nodesim.TestEitherRollbackOrFinalizationSucceeds"},
	{"rule U2: a binary starts with a finalized membership", "cluster/upgrade/start.go",
		"if stored.Version != 0 {", "if false {",
		"testing/nodesim.TestFinalizationNeedsEveryNode"},
	{"rule U2: an outdated binary gets a link", "network/transport/cluster_version.go",
		" && acceptor.getWritten() <= dialer.Supported.Max", "",
		"network/transport.TestLinkNeedsCommonClusterVersion"},
	{"rule U3: the active version selects the commands of a proposal", "command/cluster_version.go",
		"if x.isReading {", "if true {",
		"command.TestPayloadVersionSelectsCalledCommands"},
	{"rule U4: a minority converts the data of an earlier release", "cluster/upgrade/start.go",
		"len(answers) >= knowledge", "len(answers)+1 >= knowledge",
		"testing/nodesim.TestEarlierReleaseIsFencedOnlyWithMajority"},
}
