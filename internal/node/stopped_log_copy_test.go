package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/diskproof"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/testutil"
)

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
		s := &storage{host: Host{FileSystem: vfs.NewMem(), Memory: &diskproof.Memory{}}, directory: "/"}
		testutil.RequireNoError(t, s.writeLogCopy(fenced, [][]byte{{1}}, replica.DiskProof{}))
		for _, assignment := range test.assignments {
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
