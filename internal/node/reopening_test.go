package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/network/accesscontrol"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A move is undone while a backup still reads the old replica, whose store the new one must open.
func TestMembershipIsDeferredWhileSnapshotLocksItsStore(t *testing.T) {
	cluster := configtest.NewCluster(t)
	n := openIdleNode(t, cluster)
	fenced, joining := membership.New(cluster, 3), membership.New(cluster, 4)
	fenced.Partitions[0].State, joining.Partitions[0].State = membership.StateFenced, membership.StateJoining
	testutil.RequireNoError(t, n.agreement.AdoptMembership(fenced))
	testutil.RequireNoError(t, n.replicas.OpenReplicas())
	testutil.RequireNoError(t, n.storage.CheckUnlocked(0)) // It creates the directory of the store.
	snapshot, err := n.storage.OpenSnapshot(0)
	testutil.RequireNoError(t, err)

	if err := n.agreement.AdoptMembership(joining); err == nil || !strings.Contains(err.Error(), "still being read") || n.replicas.HasStopped() {
		t.Errorf("AdoptMembership returned %v, and HasStopped is %t; expected a deferral and false", err, n.replicas.HasStopped())
	}
	if stored, _, err := n.storage.LoadMembership(); err != nil || stored.Version != fenced.Version {
		t.Errorf("the stored membership is %+v, with error %v; expected version %d", stored, err, fenced.Version)
	}
	snapshot.Close()
	testutil.RequireNoError(t, n.replicas.CheckStoresUnlocked(n.views.Load(), joining))
}

// An adoption would otherwise open the same stores, and drop the log records of the replicas that the view still lacks.
func TestAdoptionUsesNoStoreWhileReplicasOpen(t *testing.T) {
	cluster := configtest.NewCluster(t)
	n := openIdleNode(t, cluster)
	testutil.RequireNoError(t, n.storage.OpenLog())
	n.storage.TakeRecords(0)

	stopped := membership.New(cluster, 2)
	stopped.Partitions[0].State = membership.StateStopped
	testutil.RequireNoError(t, n.agreement.AdoptMembership(stopped))
	ids, err := n.storage.ListPartitions()
	testutil.RequireNoError(t, err)
	if hasRecords := slices.Contains(ids, 0); !hasRecords || n.views.GetMembership() != stopped || len(n.views.GetPartitions()) > 0 {
		t.Errorf("hasRecords is %t with membership %d and %d replicas; expected true, 2 and none", hasRecords, n.views.GetMembership().Version, len(n.views.GetPartitions()))
	}
}

// openIdleNode returns a node that does not serve. The caller opens its log.
func openIdleNode(t *testing.T, cluster *config.Cluster) *node {
	n, err := openNode(Host{Memory: &diskproof.Memory{}}, cluster, 0, accesscontrol.Credentials{}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, n.storage.Close()) })
	return n
}
