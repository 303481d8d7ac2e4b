package node

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/paxos"
	"github.com/vurelia/onetrip/internal/testutil"
)

// One acceptor has accepted the stop of a replica, and the coordinator has failed. Then the partition loses another
// replica. An unrelated step must not complete that stop, which would leave no majority.
func TestUnfinishedStopIsCompletedOnlyWithRedundancy(t *testing.T) {
	c := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	acceptor := c.GetFile().Nodes[0]
	client, files := admin.Client{Address: acceptor.AdminAddress}, &storage{directory: acceptor.DataDirectory}
	c.ApplyFault("kill", "site0/0")
	current, _, err := files.loadMembership()
	testutil.RequireNoError(t, err)
	stop := current.WithoutNodes(nil)
	stop.Partitions[1].State, stop.Partitions[1].MovingSite, stop.Partitions[1].OldNode = membership.StateStopped, 1, "site1-1"
	vote := paxos.Vote{Ballot: paxos.Ballot{Round: 1, Proposer: 1}}
	vote.Value, err = json.Marshal(stop)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, files.saveMembership(current, paxos.Acceptor{Promised: vote.Ballot, Accepted: vote}))
	c.ApplyFault("start", "site0/0")
	testutil.WaitUntil(t, "the acceptor is ready", func() bool { return client.CheckReadiness(t.Context()) == nil })
	c.ApplyFault("kill", "site2/1")

	request := admin.ReconfigurationRequest{Target: membership.Target{Roster: current.Roster, PartitionCount: len(current.Partitions)}}
	request.Target.Nodes = slices.Clone(current.Nodes)
	request.Target.Nodes[0].Addresses.Client = "localhost:1"
	runStep := func() (waitReason string, version membership.Version) {
		var progress admin.ReconfigurationProgress
		testutil.WaitUntil(t, "a step is attempted", func() bool {
			return client.Call(t.Context(), http.MethodPost, "/reconfigure", request, &progress) == nil
		})
		adopted, err := client.GetMembership(t.Context())
		testutil.RequireNoError(t, err)
		return progress.WaitReason, adopted.Version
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
