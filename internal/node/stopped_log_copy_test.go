package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newStorageWithLogCopy(t *testing.T, fenced *membership.Partition) (*storage, membership.LogCopyID) {
	s := &storage{host: Host{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, directory: "/"}
	testutil.RequireNoError(t, s.writeLogCopy(fenced, [][]byte{{1}}, replica.DiskProof{}))
	marker, _, err := s.readCopyMarker(fenced.ID)
	testutil.RequireNoError(t, err)
	return s, marker.id
}

func TestOneMachineOfReusedNameKeepsCopyOfStoppedLog(t *testing.T) {
	fenced := &membership.Partition{State: membership.StateFenced, MinimumVersion: 3}
	replaced, _ := newStorageWithLogCopy(t, fenced)
	successor, copyID := newStorageWithLogCopy(t, fenced)
	joining := &membership.Partition{State: membership.StateJoining, MinimumVersion: 3, Nodes: []string{"self"}, LogCopy: copyID}
	for expectedCount, s := range []*storage{replaced, successor} {
		testutil.RequireNoError(t, s.resolveLogCopy(joining, 0, "self"))
		if records, err := s.readStoppedLog(0); err != nil || len(records) != expectedCount {
			t.Errorf("the log has %d records with error %v, expected %d", len(records), err, expectedCount)
		}
	}
}

// The vote of an interrupted step may name the copy's ID.
func TestRepeatedFetchKeepsLogCopyID(t *testing.T) {
	fenced := &membership.Membership{Version: 4, Partitions: []membership.Partition{{State: membership.StateFenced, MinimumVersion: 3}}}
	s, expected := newStorageWithLogCopy(t, &fenced.Partitions[0])
	n := &node{storage: s, membershipState: membershipState{replicasOpened: make(chan struct{})}}
	close(n.replicasOpened)
	n.view.Store(&view{membership: fenced, cluster: &config.Cluster{}})
	if actual, err := n.prepareLogCopy(t.Context(), logTransfer{Version: 4, Sources: []string{"old"}}); err != nil || actual != expected {
		t.Errorf("prepareLogCopy returned %d with error %v, expected %d", actual, err, expected)
	}
}

func TestOnlyChosenNodeKeepsCopyOfStoppedLog(t *testing.T) {
	buildAssignment := func(state membership.State, minimumVersion membership.Version, name string) *membership.Partition {
		return &membership.Partition{State: state, MinimumVersion: minimumVersion, Nodes: []string{name}}
	}
	fenced, fencedAgain := buildAssignment(membership.StateFenced, 3, "old"), buildAssignment(membership.StateFenced, 6, "self")
	for name, test := range map[string]struct {
		assignments []*membership.Partition
		isKept      bool
	}{
		"undecided":        {[]*membership.Partition{fenced}, true},
		"chosen":           {[]*membership.Partition{buildAssignment(membership.StateJoining, 3, "self"), fencedAgain}, true},
		"not chosen":       {[]*membership.Partition{fenced, buildAssignment(membership.StateJoining, 3, "other")}, false},
		"missed selection": {[]*membership.Partition{fencedAgain}, false},
		"chosen later":     {[]*membership.Partition{buildAssignment(membership.StateJoining, 6, "self")}, false},
	} {
		s, copyID := newStorageWithLogCopy(t, fenced)
		for _, assignment := range test.assignments {
			assignment.LogCopy = copyID
			testutil.RequireNoError(t, s.resolveLogCopy(assignment, 0, "self"))
		}
		if records, err := s.readStoppedLog(0); err != nil || len(records) > 0 != test.isKept {
			t.Errorf("%s: the log has the records %v with error %v, expected isKept %t", name, records, err, test.isKept)
		}
	}
}

func TestProofOfLogCopyVerifiesNoRestoredDisk(t *testing.T) {
	s := &storage{host: Host{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, directory: "/"}
	replicaProof, _, err := s.openProofs(0)
	testutil.RequireNoError(t, err)
	expectProof := func(expected replica.DiskProof, err error) {
		t.Helper()
		if actual := replicaProof.LoadProof(); actual != expected || err != nil {
			t.Fatalf("a replica would start with %+v after error %v, expected %+v", actual, err, expected)
		}
	}
	stopped, later := replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}, replica.DiskProof{Incarnation: 1, Boot: 4, Version: 5}
	replicaProof.StoreProof(stopped)
	for range 2 {
		sent, err := s.markLogCopy(&membership.Partition{})
		if expectProof(replica.DiskProof{}, err); sent != stopped {
			t.Fatalf("markLogCopy returned %+v, expected %+v", sent, stopped)
		}
	}
	expectProof(stopped, s.activateLogCopy(0))
	replicaProof.StoreProof(later)
	expectProof(later, s.activateLogCopy(0))
}

func TestDamagedLogCopyIsFetchedAgain(t *testing.T) {
	fenced := &membership.Membership{Version: 4, Partitions: []membership.Partition{{State: membership.StateFenced, MinimumVersion: 3}}}
	for _, getPath := range []func(*storage, placement.PartitionID) string{(*storage).getStoppedLogPath, (*storage).getCopyMarkerPath} {
		s, _ := newStorageWithLogCopy(t, &fenced.Partitions[0])
		s.logger = slog.New(slog.DiscardHandler)
		truncated, err := s.host.FileSystem.Create(getPath(s, 0), vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, truncated.Close())
		n := &node{storage: s, membershipState: membershipState{replicasOpened: make(chan struct{})}}
		close(n.replicasOpened)
		n.view.Store(&view{membership: fenced, cluster: &config.Cluster{}})
		_, err = n.prepareLogCopy(t.Context(), logTransfer{Version: 4, Sources: []string{"unknown-source"}})
		testutil.RequireError(t, err, "unknown-source") // Only a fetch looks up the source.
	}
}

// A clone has the copy's ID, so it runs too. The proof is not on the disk, so it is unverified, like any clone.
func TestCloneOfLogCopyHasNoProof(t *testing.T) {
	fileSystem, proof := vfs.NewMem(), replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}
	original := &storage{host: Host{FileSystem: fileSystem, Memory: &diskproof.Memory{}}, directory: "/"}
	clone := &storage{host: Host{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, directory: "/"}
	testutil.RequireNoError(t, original.writeLogCopy(&membership.Partition{MinimumVersion: 3}, [][]byte{{1}}, proof))
	marker, _, err := original.readCopyMarker(0)
	testutil.RequireNoError(t, err)
	_, err = vfs.Clone(fileSystem, clone.host.FileSystem, "/", "/")
	testutil.RequireNoError(t, err)
	joining := &membership.Partition{State: membership.StateJoining, MinimumVersion: 3, Nodes: []string{"self"}, LogCopy: marker.id}
	for s, expected := range map[*storage]replica.DiskProof{original: proof, clone: {}} {
		testutil.RequireNoError(t, s.resolveLogCopy(joining, 0, "self"))
		replicaProof, _, err := s.openProofs(0)
		if testutil.RequireNoError(t, err); replicaProof.LoadProof() != expected {
			t.Errorf("a replica would start with %+v, expected %+v", replicaProof.LoadProof(), expected)
		}
	}
}
