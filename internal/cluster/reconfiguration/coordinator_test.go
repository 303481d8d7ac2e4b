package reconfiguration

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// storeVote kills the first node, and stores in its directory a vote for a successor that changeSuccessor has
// modified. It returns the current membership.
func storeVote(t *testing.T, c *clustertest.Cluster, changeSuccessor func(*membership.Membership)) *membership.Membership {
	files := &datadir.Directory{Path: c.GetFile().Nodes[0].DataDirectory}
	c.ApplyFault("kill", "site0/0")
	current, _, err := files.LoadMembership()
	testutil.RequireNoError(t, err)
	next := current.WithoutNodes(nil)
	changeSuccessor(next)
	vote := paxos.Vote{Ballot: paxos.Ballot{Round: 1, Proposer: 1}}
	vote.Value, err = json.Marshal(next)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, files.SaveMembership(current, paxos.Acceptor{Promised: vote.Ballot, Accepted: vote}))
	return current
}

// runUnrelatedStep attempts to change the first node's client address, and returns the membership afterwards.
func runUnrelatedStep(t *testing.T, client admin.Client, current *membership.Membership) (waitReason string, adopted membership.Membership) {
	return runStepOnFirstNode(t, client, current, func(first *membership.Node) { first.Addresses.Client = "localhost:1" })
}

func runStepOnFirstNode(t *testing.T, client admin.Client, current *membership.Membership, changeNode func(*membership.Node)) (waitReason string, adopted membership.Membership) {
	request := admin.ReconfigurationRequest{Target: membership.Target{MemberList: current.MemberList, PartitionCount: len(current.Partitions)}}
	request.Target.Nodes = slices.Clone(current.Nodes)
	changeNode(&request.Target.Nodes[0])
	var progress admin.ReconfigurationProgress
	testutil.WaitUntil(t, "a step is attempted", func() bool {
		return client.Call(t.Context(), http.MethodPost, "/reconfigure", request, &progress) == nil
	})
	adopted, err := client.GetMembership(t.Context())
	testutil.RequireNoError(t, err)
	return progress.WaitReason, adopted
}

// One acceptor has accepted the stop of a replica, and the coordinator has failed. Then the partition loses another
// replica. An unrelated step must not complete that stop, which would leave no majority.
func TestUnfinishedStopIsCompletedOnlyWithRedundancy(t *testing.T) {
	testutil.SkipIfShort(t)
	c := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	client := admin.Client{Address: c.GetFile().Nodes[0].AdminAddress}
	current := storeVote(t, c, func(stop *membership.Membership) {
		stop.Partitions[1].State, stop.Partitions[1].MovingSite, stop.Partitions[1].OldNode = membership.StateStopped, 1, "site1-1"
	})
	c.ApplyFault("start", "site0/0")
	testutil.WaitUntil(t, "the acceptor is ready", func() bool { return client.CheckReadiness(t.Context()) == nil })
	c.ApplyFault("kill", "site2/1")

	runStep := func() (waitReason string, version membership.Version) {
		waitReason, adopted := runUnrelatedStep(t, client, current)
		return waitReason, adopted.Version
	}
	if waitReason, version := runStep(); version != current.Version || !strings.Contains(waitReason, "other sites must serve it") {
		t.Fatalf("the membership has version %d, and the step waits for %q; expected version %d and a lack of redundancy", version, waitReason, current.Version)
	}

	c.ApplyFault("start", "site2/1")
	testutil.WaitUntil(t, "the stop is chosen", func() bool {
		_, version := runStep()
		return version > current.Version
	})
}

// One acceptor has accepted the stop of a replica, and another replica's node is then lost. Its replacement must follow that stop.
func TestUnfinishedStopDoesNotBlockRepair(t *testing.T) {
	testutil.SkipIfShort(t)
	c := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	storeVote(t, c, func(stop *membership.Membership) {
		stop.Partitions[1].State, stop.Partitions[1].MovingSite, stop.Partitions[1].OldNode = membership.StateStopped, 1, "site1-1"
	})
	c.ApplyFault("start", "site0/0")
	c.ApplyFault("kill", "site2/1")
	client := admin.Client{Address: c.GetFile().Nodes[0].AdminAddress}
	current, err := client.GetMembership(t.Context())
	testutil.RequireNoError(t, err)
	change := admin.Reconfiguration{Client: client, Timeout: time.Minute, OnProgress: func(progress admin.ReconfigurationProgress) {
		if strings.Contains(progress.WaitReason, "an unfinished earlier step") {
			t.Fatal(progress.WaitReason)
		}
	}}
	change.Target = membership.Target{MemberList: current.WithoutNodes([]string{"site2-1"}).MemberList, PartitionCount: 2}
	_, err = change.Run(t.Context())
	testutil.RequireNoError(t, err)
}

// Two acceptors have accepted a successor. One is down, and the other restarts with a file that it did not write last.
func TestBareMajorityChoosesNoSecondSuccessor(t *testing.T) {
	c := clustertest.Start(t, localcluster.Options{})
	current := storeVote(t, c, func(next *membership.Membership) { next.Nodes[2].Addresses.Client = "localhost:2" })
	c.ApplyFault("kill", "site1/0")
	testutil.RequireNoError(t, (&datadir.Directory{Path: c.GetFile().Nodes[1].DataDirectory}).SaveMembership(current, paxos.Acceptor{Promised: paxos.Ballot{Round: 1}}))
	c.ApplyFault("start", "site1/0")
	client := admin.Client{Address: c.GetFile().Nodes[1].AdminAddress}
	requireRefusal := func(waitReason string, adopted membership.Membership) {
		t.Helper()
		if adopted.Version != current.Version || !strings.Contains(waitReason, "lost vote") {
			t.Fatalf("the membership has version %d, and the step waits for %q; expected version %d and a possible lost vote", adopted.Version, waitReason, current.Version)
		}
	}
	requireRefusal(runUnrelatedStep(t, client, current))
	requireRefusal(runStepOnFirstNode(t, client, current, func(unreachable *membership.Node) {
		unreachable.Name, unreachable.Addresses.Peer = "site0-1", "localhost:1"
	}))

	c.ApplyFault("start", "site0/0")
	testutil.WaitUntil(t, "the accepted successor is chosen", func() bool {
		_, adopted := runUnrelatedStep(t, client, current)
		return adopted.Nodes[2].Addresses.Client == "localhost:2"
	})
}

func TestOnlyTheRepairOfAnUnreachableAcceptorTrustsABareMajority(t *testing.T) {
	current := &membership.Membership{Partitions: []membership.Partition{{Nodes: []string{"a", "b", "c"}}}}
	current.Nodes = []membership.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	run := stepRun{BallotRun: &agreement.BallotRun{View: &view.View{Membership: current}, Failures: map[string]error{"c": replicaset.ErrStopping}}}
	for name, test := range map[string]struct {
		nodes    []membership.Node
		expected bool
	}{
		"it stays":                   {current.Nodes, false},
		"a reachable one is removed": {current.Nodes[1:], false},
		"it is removed":              {current.Nodes[:2], true},
		"its peer address changes":   {append(current.Nodes[:2:2], membership.Node{Name: "c", Addresses: membership.Addresses{Peer: ":1"}}), true},
	} {
		if actual := run.isReplacingAcceptor(&membership.Target{MemberList: membership.MemberList{Nodes: test.nodes}}); actual != test.expected {
			t.Errorf("%s: isReplacingAcceptor returned %v, expected %v", name, actual, test.expected)
		}
	}
}
