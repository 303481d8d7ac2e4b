package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/testutil"
)

// A move is undone while a backup still reads the old replica, whose store the new one must open.
func TestMembershipIsDeferredWhileSnapshotLocksItsStore(t *testing.T) {
	cluster := newCluster(t)
	opened, err := openNodeStorage(t, cluster)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, opened.close()) }()
	snapshot := takeSnapshotOfClosedStore(t, opened)

	fenced, joining := membership.New(cluster, 3), membership.New(cluster, 4)
	fenced.Partitions[0].State, joining.Partitions[0].State = membership.StateFenced, membership.StateJoining
	n := &node{storage: opened, logger: slog.New(slog.DiscardHandler), failures: make(chan error, 1)}
	n.replicasOpened = make(chan struct{})
	close(n.replicasOpened)
	previous := &view{membership: fenced, cluster: cluster}
	n.view.Store(previous)
	if err := n.adoptMembership(joining); err == nil || !strings.Contains(err.Error(), "still being read") || n.isStopped {
		t.Errorf("adoptMembership returned %v, and isStopped is %t; expected a deferral and false", err, n.isStopped)
	}
	if stored, _, err := opened.loadMembership(); stored != nil || err != nil {
		t.Errorf("the stored membership is %+v, with error %v; expected none", stored, err)
	}
	snapshot.Close()
	testutil.RequireNoError(t, n.checkStoresUnlocked(previous, joining))
}
