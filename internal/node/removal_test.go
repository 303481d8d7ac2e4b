package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/machine"
)

// A backup, a comparison or a transfer may still read a replica that has left. A missing table would stop the node.
func TestStoreIsDeletedOnlyAfterItsLastSnapshotIsClosed(t *testing.T) {
	opened, err := openNodeStorage(t, newCluster(t))
	disktest.RequireNoError(t, err)
	defer func() { disktest.RequireNoError(t, opened.close()) }()
	stateMachine, _, err := opened.openMachine(0)
	disktest.RequireNoError(t, err)
	snapshots := make(chan *machine.Snapshot)
	stateMachine.TakeSnapshot(func(snapshot *machine.Snapshot) { snapshots <- snapshot })
	snapshot := <-snapshots
	disktest.RequireNoError(t, stateMachine.Close())

	disktest.RequireNoError(t, opened.deleteStore(0))
	if _, err := os.Stat(opened.getStoreDirectory(0)); err != nil {
		t.Errorf("with an open snapshot, the store directory gives %v; expected it to exist", err)
	}
	snapshot.Close()
	disktest.RequireNoError(t, opened.deleteStore(0))
	if _, err := os.Stat(opened.getStoreDirectory(0)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with no snapshot, the store directory gives %v; expected it to be deleted", err)
	}
}
