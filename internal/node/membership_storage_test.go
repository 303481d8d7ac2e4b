package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/paxos"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFailedWriteOfVoteStopsNode(t *testing.T) {
	host := Host{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected), Memory: &diskproof.Memory{}}
	n := &node{views: &view.Holder{}, host: host, storage: &datadir.Directory{Options: datadir.Options{FileSystem: host.FileSystem, Memory: host.Memory}}, failures: make(chan error, 1)}
	n.views.Store(&view.View{Membership: membership.New(configtest.NewCluster(t), 1)})
	testutil.RequireNoError(t, n.openVoteProof())
	if _, err := n.serveMembershipVote(t.Context(), membershipVote{Version: 1, Vote: paxos.Vote{Ballot: paxos.Ballot{Round: 1}}}); err == nil {
		t.Fatal("the node promised a ballot without storing it")
	}
	if len(n.failures) == 0 || !errors.Is(<-n.failures, errorfs.ErrInjected) {
		t.Error("the node did not stop with the error of the write")
	}
	if _, err := n.serveMembershipVote(t.Context(), membershipVote{Version: 1}); !errors.Is(err, replicaset.ErrStopping) {
		t.Errorf("a later read of the vote returned %v, expected %v", err, replicaset.ErrStopping)
	}
}
