package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/localcluster"
	"github.com/vurelia/onetrip/internal/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/paxos"
)

func waitUntil(t *testing.T, attempt func(context.Context) error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := attempt(t.Context()); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// One acceptor has accepted the stop of a replica, and the coordinator has failed. Then the partition loses another
// replica. An unrelated step must not complete that stop, which would leave no majority.
func TestUnfinishedStopIsCompletedOnlyWithRedundancy(t *testing.T) {
	c := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
	acceptor := c.GetFile().Nodes[0]
	client, files := admin.Client{Address: acceptor.AdminAddress}, &storage{directory: acceptor.DataDirectory}
	c.ApplyFault("kill", "site0/0")
	current, _, err := files.loadMembership()
	disktest.RequireNoError(t, err)
	stop := current.WithoutNodes(nil)
	stop.Partitions[1].State, stop.Partitions[1].MovingSite, stop.Partitions[1].OldNode = membership.StateStopped, 1, "site1-1"
	vote := paxos.Vote{Ballot: paxos.Ballot{Round: 1, Proposer: 1}}
	vote.Value, err = json.Marshal(stop)
	disktest.RequireNoError(t, err)
	disktest.RequireNoError(t, files.saveMembership(current, paxos.Acceptor{Promised: vote.Ballot, Accepted: vote}))
	c.ApplyFault("start", "site0/0")
	waitUntil(t, client.CheckReadiness)
	c.ApplyFault("kill", "site2/1")

	request := admin.ReconfigurationRequest{Target: membership.Target{Roster: current.Roster, PartitionCount: len(current.Partitions)}}
	request.Target.Nodes = slices.Clone(current.Nodes)
	request.Target.Nodes[0].Addresses.Client = "localhost:1"
	runStep := func() (obstacle string, version membership.Version) {
		var progress admin.ReconfigurationProgress
		waitUntil(t, func(ctx context.Context) error {
			return client.Call(ctx, http.MethodPost, "/reconfigure", request, &progress)
		})
		adopted, err := client.GetMembership(t.Context())
		disktest.RequireNoError(t, err)
		return progress.Obstacle, adopted.Version
	}
	if obstacle, version := runStep(); version != current.Version || !strings.Contains(obstacle, "other sites must serve it") {
		t.Fatalf("the membership has version %d, and the obstacle is %q; expected version %d and a lack of redundancy", version, obstacle, current.Version)
	}

	c.ApplyFault("start", "site2/1")
	waitUntil(t, func(context.Context) error {
		if obstacle, version := runStep(); version == current.Version {
			return errors.New(obstacle)
		}
		return nil
	})
}
