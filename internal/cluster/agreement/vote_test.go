package agreement

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/partition/replicaset/replicasettest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFailedWriteOfVoteStopsNode(t *testing.T) {
	cluster := configtest.NewCluster(t)
	current := membership.New(cluster, 1)
	replicas := replicasettest.NewSet(t, cluster, current)
	var failure error
	replicas.ReportFailure = func(err error) { failure = err }
	vote, err := OpenStoredVote(replicas.Storage, current, paxos.Acceptor{})
	testutil.RequireNoError(t, err)
	replicas.Storage.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected)
	s := &Service{Dependencies: Dependencies{Vote: vote, Storage: replicas.Storage, Views: replicas.Views, Replicas: replicas}}

	if _, err := s.serveMembershipVote(t.Context(), membershipVote{Version: 1, Vote: paxos.Vote{Ballot: paxos.Ballot{Round: 1}}}); err == nil {
		t.Fatal("the node promised a ballot without storing it")
	}
	if !errors.Is(failure, errorfs.ErrInjected) {
		t.Error("the node did not stop with the error of the write")
	}
	if _, err := s.serveMembershipVote(t.Context(), membershipVote{Version: 1}); !errors.Is(err, replicaset.ErrStopping) {
		t.Errorf("a later read of the vote returned %v, expected %v", err, replicaset.ErrStopping)
	}
}
