package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newStorageWithLogCopy(t *testing.T, fenced *membership.Partition) (*Directory, membership.LogCopyID) {
	d := &Directory{Options: Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, Path: "/"}
	testutil.RequireNoError(t, d.WriteLogCopy(fenced, [][]byte{{1}}, replica.DiskProof{}))
	marker, _, err := d.readCopyMarker(fenced.ID)
	testutil.RequireNoError(t, err)
	return d, marker.id
}

func TestOneMachineOfReusedNameKeepsCopyOfStoppedLog(t *testing.T) {
	fenced := &membership.Partition{State: membership.StateFenced, MinimumVersion: 3}
	replaced, _ := newStorageWithLogCopy(t, fenced)
	successor, copyID := newStorageWithLogCopy(t, fenced)
	joining := &membership.Partition{State: membership.StateJoining, MinimumVersion: 3, Nodes: []string{"self"}, LogCopy: copyID}
	for expectedCount, d := range []*Directory{replaced, successor} {
		testutil.RequireNoError(t, d.ResolveLogCopy(joining, 0, "self"))
		if records, err := d.ReadStoppedLog(0); err != nil || len(records) != expectedCount {
			t.Errorf("the log has %d records with error %v, expected %d", len(records), err, expectedCount)
		}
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
		d, copyID := newStorageWithLogCopy(t, fenced)
		for _, assignment := range test.assignments {
			assignment.LogCopy = copyID
			testutil.RequireNoError(t, d.ResolveLogCopy(assignment, 0, "self"))
		}
		if records, err := d.ReadStoppedLog(0); err != nil || len(records) > 0 != test.isKept {
			t.Errorf("%s: the log has the records %v with error %v, expected isKept %t", name, records, err, test.isKept)
		}
	}
}

func TestProofOfLogCopyVerifiesNoRestoredDisk(t *testing.T) {
	d := &Directory{Options: Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, Path: "/"}
	replicaProof, _, err := d.openProofs(0)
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
		sent, err := d.MarkLogCopy(&membership.Partition{})
		if expectProof(replica.DiskProof{}, err); sent != stopped {
			t.Fatalf("markLogCopy returned %+v, expected %+v", sent, stopped)
		}
	}
	expectProof(stopped, d.activateLogCopy(0))
	replicaProof.StoreProof(later)
	expectProof(later, d.activateLogCopy(0))
}

// A clone has the copy's ID, so it runs too. The proof is not on the disk, so it is unverified, like any clone.
func TestCloneOfLogCopyHasNoProof(t *testing.T) {
	fileSystem, proof := vfs.NewMem(), replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}
	original := &Directory{Options: Options{FileSystem: fileSystem, Memory: &diskproof.Memory{}}, Path: "/"}
	clone := &Directory{Options: Options{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, Path: "/"}
	testutil.RequireNoError(t, original.WriteLogCopy(&membership.Partition{MinimumVersion: 3}, [][]byte{{1}}, proof))
	marker, _, err := original.readCopyMarker(0)
	testutil.RequireNoError(t, err)
	_, err = vfs.Clone(fileSystem, clone.FileSystem, "/", "/")
	testutil.RequireNoError(t, err)
	joining := &membership.Partition{State: membership.StateJoining, MinimumVersion: 3, Nodes: []string{"self"}, LogCopy: marker.id}
	for d, expected := range map[*Directory]replica.DiskProof{original: proof, clone: {}} {
		testutil.RequireNoError(t, d.ResolveLogCopy(joining, 0, "self"))
		replicaProof, _, err := d.openProofs(0)
		if testutil.RequireNoError(t, err); replicaProof.LoadProof() != expected {
			t.Errorf("a replica would start with %+v, expected %+v", replicaProof.LoadProof(), expected)
		}
	}
}
