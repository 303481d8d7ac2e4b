package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var errNoRedundancy = errors.New("no majority")

func requireQuarantined(t *testing.T, directory string, expected ...string) {
	t.Helper()
	if actual, _ := fs.Glob(os.DirFS(directory), "*"+damagedSuffix); !slices.Equal(actual, expected) {
		t.Fatalf("quarantined %q, expected %q", actual, expected)
	}
}

func TestUnreadableStoreIsKeptWithoutRedundancy(t *testing.T) {
	cluster := configtest.NewCluster(t)
	appendRecord(t, cluster)
	opened, err := openStorageWithRedundancy(t, cluster, errNoRedundancy)
	testutil.RequireNoError(t, err)
	disktest.MakeUnreadable(t, filepath.Join(opened.GetStoreDirectory(0), "STATE"))
	if _, _, err := opened.OpenMachine(0); !errors.Is(err, diskfile.ErrUnreadable) || !errors.Is(err, errNoRedundancy) {
		t.Fatalf("openMachine returned %v, expected ErrUnreadable and errNoRedundancy", err)
	}
	testutil.RequireNoError(t, opened.Close())
	requireQuarantined(t, opened.Path)
	appendRecord(t, cluster)
	requireQuarantined(t, opened.Path, "partition-0.damaged")
}

func TestEarlierQuarantinedCopyIsKeptWithoutRedundancy(t *testing.T) {
	cluster := configtest.NewCluster(t)
	directory := cluster.Nodes[0].DataDirectory
	for _, step := range []struct {
		redundancyError error
		expected        []string
	}{
		{errNoRedundancy, []string{"wal.damaged"}},
		{errNoRedundancy, []string{"wal.2.damaged", "wal.damaged"}},
		{nil, []string{"wal.damaged"}},
	} {
		appendRecord(t, cluster)
		testutil.RequireNoError(t, os.Truncate(filepath.Join(directory, "wal", "MANIFEST"), 3))
		opened, err := openStorageWithRedundancy(t, cluster, step.redundancyError)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, opened.Close())
		requireQuarantined(t, directory, step.expected...)
	}
}
