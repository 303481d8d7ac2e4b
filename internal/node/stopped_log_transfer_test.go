package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The vote of an interrupted step may name the copy's ID.
func TestRepeatedFetchKeepsLogCopyID(t *testing.T) {
	fenced := &membership.Membership{Version: 4, Partitions: []membership.Partition{{State: membership.StateFenced, MinimumVersion: 3}}}
	s := newDirectoryWithLogCopy(t, fenced)
	expected, err := s.ReadLogCopyID(0)
	testutil.RequireNoError(t, err)
	n := &node{views: &view.Holder{}, storage: s, membershipState: membershipState{replicasOpened: make(chan struct{})}}
	close(n.replicasOpened)
	n.views.Store(&view.View{Membership: fenced, Cluster: &config.Cluster{}})
	if actual, err := n.prepareLogCopy(t.Context(), logTransfer{Version: 4, Sources: []string{"old"}}); err != nil || actual != expected {
		t.Errorf("prepareLogCopy returned %d with error %v, expected %d", actual, err, expected)
	}
}

func TestDamagedLogCopyIsFetchedAgain(t *testing.T) {
	fenced := &membership.Membership{Version: 4, Partitions: []membership.Partition{{State: membership.StateFenced, MinimumVersion: 3}}}
	for _, path := range []string{"/partition-0.stopped-log", "/partition-0.log-copy"} {
		s := newDirectoryWithLogCopy(t, fenced)
		truncated, err := s.FileSystem.Create(path, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, truncated.Close())
		n := &node{views: &view.Holder{}, storage: s, membershipState: membershipState{replicasOpened: make(chan struct{})}}
		close(n.replicasOpened)
		n.views.Store(&view.View{Membership: fenced, Cluster: &config.Cluster{}})
		_, err = n.prepareLogCopy(t.Context(), logTransfer{Version: 4, Sources: []string{"unknown-source"}})
		testutil.RequireError(t, err, "unknown-source") // Only a fetch looks up the source.
	}
}

func newDirectoryWithLogCopy(t *testing.T, fenced *membership.Membership) *datadir.Directory {
	s := &datadir.Directory{Options: datadir.Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}, Logger: slog.New(slog.DiscardHandler)}, Path: "/"}
	testutil.RequireNoError(t, s.WriteLogCopy(&fenced.Partitions[0], [][]byte{{1}}, replica.DiskProof{}))
	return s
}
