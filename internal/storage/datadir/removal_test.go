package datadir

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A backup, a comparison or a transfer may still read a replica that has left. A missing table would stop the node.
func TestStoreIsDeletedOnlyAfterItsLastSnapshotIsClosed(t *testing.T) {
	opened, err := openNodeStorage(t, configtest.NewCluster(t))
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, opened.Close()) }()
	testutil.RequireNoError(t, opened.CheckUnlocked(0)) // It creates the directory of the store.
	snapshot, err := opened.OpenSnapshot(0)
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, opened.DeleteStore(0))
	if _, err := os.Stat(opened.GetStoreDirectory(0)); err != nil {
		t.Errorf("with an open snapshot, the store directory gives %v; expected it to exist", err)
	}
	snapshot.Close()
	testutil.RequireNoError(t, opened.DeleteStore(0))
	if _, err := os.Stat(opened.GetStoreDirectory(0)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with no snapshot, the store directory gives %v; expected it to be deleted", err)
	}
}
