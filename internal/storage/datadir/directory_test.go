package datadir

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func openNodeStorage(t *testing.T, cluster *config.Cluster) (*Directory, error) {
	return openStorageWithRedundancy(t, cluster, nil)
}

// openStorageWithRedundancy opens the first node's storage, whose checkRedundancy returns redundancyError.
func openStorageWithRedundancy(t *testing.T, cluster *config.Cluster, redundancyError error) (*Directory, error) {
	checkRedundancy := func([]placement.PartitionID) error { return redundancyError }
	opened, err := Open(cluster, 0, Options{Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }, CheckRedundancy: checkRedundancy})
	if err != nil {
		return nil, err
	}
	return opened, opened.OpenLog()
}

// appendRecord opens the first node's storage, appends a record and returns the number of earlier ones.
func appendRecord(t *testing.T, cluster *config.Cluster) int {
	t.Helper()
	opened, err := openNodeStorage(t, cluster)
	if err != nil {
		t.Fatal(err)
	}
	records := opened.TakeRecords(0)
	store, _, err := opened.OpenMachine(0)
	if err != nil {
		t.Fatal(err)
	}
	synced := make(chan struct{})
	opened.Log.Append(0, []byte("record"), func() { close(synced) })
	<-synced
	if err := errors.Join(store.Close(), opened.Close()); err != nil {
		t.Fatal(err)
	}
	return len(records)
}

func TestOpenStorageQuarantinesOnlyDamagedPart(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		pattern, expectedQuarantined string
		expectedRecordCount          int
	}{
		{"layout", "", 1},
		{"partition-0/STATE", "partition-0.damaged", 1},
		{"wal/*.segment", "wal.damaged", 0},
	} {
		cluster := configtest.NewCluster(t)
		directory := cluster.Nodes[0].DataDirectory
		// The second round replaces what the first quarantined.
		for range 2 {
			earlierCount := appendRecord(t, cluster)
			paths, _ := fs.Glob(os.DirFS(directory), test.pattern)
			if err := os.Truncate(filepath.Join(directory, paths[0]), 3); err != nil {
				t.Fatal(err)
			}
			if actual, expected := appendRecord(t, cluster), test.expectedRecordCount*(earlierCount+1); actual != expected {
				t.Errorf("%s: replayed %d records, expected %d", test.pattern, actual, expected)
			}
			if quarantined, _ := fs.Glob(os.DirFS(directory), "*"+damagedSuffix); strings.Join(quarantined, " ") != test.expectedQuarantined {
				t.Errorf("%s: quarantined %q, expected %q", test.pattern, quarantined, test.expectedQuarantined)
			}
		}
	}
}

func TestOpenStorageRefusesDirectoryOfAnotherNode(t *testing.T) {
	for expected, modify := range map[string]func(*config.Cluster){
		`[cluster "other"`:                func(c *config.Cluster) { c.Name = "other" },
		`site "milan" with index 1`:       func(c *config.Cluster) { c.Nodes[0].Site = "milan" },
		`site "tokyo" with index 2 of 3`:  func(c *config.Cluster) { slices.Reverse(c.Sites) },
		`with index 0 of 3, node "other"`: func(c *config.Cluster) { c.Nodes[0].Name = "other" },
	} {
		cluster := configtest.NewCluster(t)
		appendRecord(t, cluster)
		modify(cluster)
		if _, err := openNodeStorage(t, cluster); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected a layout mismatch with %s", err, expected)
		}
	}
}

func TestDroppedRecordsAreNotReplayed(t *testing.T) {
	cluster := configtest.NewCluster(t)
	appendRecord(t, cluster)
	appendRecord(t, cluster)
	opened, err := openNodeStorage(t, cluster)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(opened.DropRecords(0), opened.Close()); err != nil {
		t.Fatal(err)
	}
	if first, second := appendRecord(t, cluster), appendRecord(t, cluster); first != 0 || second != 1 {
		t.Errorf("replayed %d records after the drop and %d after one more, expected 0 and 1", first, second)
	}
}
