package datadir

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLogIsErasedWithTheLastStore(t *testing.T) {
	cluster := configtest.NewCluster(t)
	appendRecord(t, cluster)
	opened, err := openNodeStorage(t, cluster)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(opened.DropRecords(0), opened.EraseUnusedLog()))
	sizeWithStore := opened.Log.GetSize()
	testutil.RequireNoError(t, errors.Join(opened.DeleteStore(0), opened.EraseUnusedLog()))
	if size := opened.Log.GetSize(); sizeWithStore == 0 || size != 0 {
		t.Errorf("the log has %d bytes with a store and %d without, expected some and 0", sizeWithStore, size)
	}
	testutil.RequireNoError(t, opened.Close())
}
