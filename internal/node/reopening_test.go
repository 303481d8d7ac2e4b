package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A move is undone while a backup still reads the old replica, whose store the new one must open.
func TestMembershipIsDeferredWhileSnapshotLocksItsStore(t *testing.T) {
	cluster := configtest.NewCluster(t)
	opened, err := datadir.Open(cluster, 0, datadir.Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.OpenLog())
	defer func() { testutil.RequireNoError(t, opened.Close()) }()
	testutil.RequireNoError(t, opened.CheckUnlocked(0)) // It creates the directory of the store.
	snapshot, err := opened.OpenSnapshot(0)
	testutil.RequireNoError(t, err)

	fenced, joining := membership.New(cluster, 3), membership.New(cluster, 4)
	fenced.Partitions[0].State, joining.Partitions[0].State = membership.StateFenced, membership.StateJoining
	n := &node{views: &view.Holder{}, storage: opened, logger: slog.New(slog.DiscardHandler), failures: make(chan error, 1)}
	n.replicasOpened = make(chan struct{})
	close(n.replicasOpened)
	previous := &view.View{Membership: fenced, Cluster: cluster}
	n.views.Store(previous)
	if err := n.adoptMembership(joining); err == nil || !strings.Contains(err.Error(), "still being read") || n.isStopped {
		t.Errorf("adoptMembership returned %v, and isStopped is %t; expected a deferral and false", err, n.isStopped)
	}
	if stored, _, err := opened.LoadMembership(); stored != nil || err != nil {
		t.Errorf("the stored membership is %+v, with error %v; expected none", stored, err)
	}
	snapshot.Close()
	testutil.RequireNoError(t, n.checkStoresUnlocked(previous, joining))
}

// An adoption would otherwise open the same stores, and drop the log records of the replicas that the view still lacks.
func TestAdoptionUsesNoStoreWhileReplicasOpen(t *testing.T) {
	cluster := configtest.NewCluster(t)
	n, err := openNode(Host{Memory: &diskproof.Memory{}}, cluster, 0, accessControl{}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, n.storage.OpenLog())
	defer func() { testutil.RequireNoError(t, n.storage.Close()) }()
	n.storage.TakeRecords(0)

	stopped := membership.New(cluster, 2)
	stopped.Partitions[0].State = membership.StateStopped
	testutil.RequireNoError(t, n.adoptMembership(stopped))
	ids, err := n.storage.ListPartitions()
	testutil.RequireNoError(t, err)
	if hasRecords := slices.Contains(ids, 0); !hasRecords || n.views.GetMembership() != stopped || len(n.views.GetPartitions()) > 0 {
		t.Errorf("hasRecords is %t with membership %d and %d replicas; expected true, 2 and none", hasRecords, n.views.GetMembership().Version, len(n.views.GetPartitions()))
	}
}
