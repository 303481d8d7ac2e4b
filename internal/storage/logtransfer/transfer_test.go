package logtransfer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/partition/replicaset/replicasettest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newFencedService returns the Service of a node that has a copy of the stopped log of partition 0, under membership 4.
func newFencedService(t *testing.T) *Service {
	cluster := configtest.NewCluster(t)
	fenced := membership.New(cluster, 4)
	fenced.Partitions[0].State, fenced.Partitions[0].MinimumVersion = membership.StateFenced, 3
	replicas := replicasettest.NewSet(t, cluster, fenced)
	testutil.RequireNoError(t, replicas.OpenReplicas())
	t.Cleanup(func() { testutil.RequireNoError(t, replicas.Storage.Close()) })
	testutil.RequireNoError(t, replicas.Storage.WriteLogCopy(&fenced.Partitions[0], [][]byte{{1}}, replica.DiskProof{}))
	return &Service{Dependencies: Dependencies{Storage: replicas.Storage, Views: replicas.Views, Replicas: replicas}}
}

// The vote of an interrupted step may name the copy's ID.
func TestRepeatedFetchKeepsLogCopyID(t *testing.T) {
	s := newFencedService(t)
	expected, err := s.Storage.ReadLogCopyID(0)
	testutil.RequireNoError(t, err)
	if actual, err := s.prepareLogCopy(t.Context(), Request{Version: 4, Sources: []string{"old"}}); err != nil || actual != expected {
		t.Errorf("prepareLogCopy returned %d with error %v, expected %d", actual, err, expected)
	}
}

func TestDamagedLogCopyIsFetchedAgain(t *testing.T) {
	for _, name := range []string{"partition-0.stopped-log", "partition-0.log-copy"} {
		s := newFencedService(t)
		testutil.RequireNoError(t, os.Truncate(filepath.Join(s.Storage.Path, name), 0))
		_, err := s.prepareLogCopy(t.Context(), Request{Version: 4, Sources: []string{"unknown-source"}})
		testutil.RequireError(t, err, "unknown-source") // Only a fetch looks up the source.
	}
}
