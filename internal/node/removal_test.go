package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// takeSnapshotOfClosedStore returns a snapshot that is the only user of the store of partition 0.
func takeSnapshotOfClosedStore(t *testing.T, opened *storage) *statemachine.Snapshot {
	stateMachine, _, err := opened.openMachine(0)
	testutil.RequireNoError(t, err)
	snapshots := make(chan *statemachine.Snapshot)
	stateMachine.TakeSnapshot(func(snapshot *statemachine.Snapshot) { snapshots <- snapshot })
	snapshot := <-snapshots
	testutil.RequireNoError(t, stateMachine.Close())
	return snapshot
}

// A backup, a comparison or a transfer may still read a replica that has left. A missing table would stop the node.
func TestStoreIsDeletedOnlyAfterItsLastSnapshotIsClosed(t *testing.T) {
	opened, err := openNodeStorage(t, newCluster(t))
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, opened.close()) }()
	snapshot := takeSnapshotOfClosedStore(t, opened)

	testutil.RequireNoError(t, opened.deleteStore(0))
	if _, err := os.Stat(opened.getStoreDirectory(0)); err != nil {
		t.Errorf("with an open snapshot, the store directory gives %v; expected it to exist", err)
	}
	snapshot.Close()
	testutil.RequireNoError(t, opened.deleteStore(0))
	if _, err := os.Stat(opened.getStoreDirectory(0)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with no snapshot, the store directory gives %v; expected it to be deleted", err)
	}
}
