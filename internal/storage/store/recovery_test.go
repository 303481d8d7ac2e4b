package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

func TestFault04OpenOfCorruptedTableKeepsChangeFiles(t *testing.T) {
	original := disktest.New(1)
	s := openCachedStore(t, original, testDirectory, nil)
	applyVersion(s, 1, blockSize) // The header, which Open reads first, is in another block.
	flushToPebble(s)
	s.Apply([]Write{{Key: formatKey(1)}}, nil)
	s.Flush()
	disk := original.Clone(0)
	disk.FlipBit(t, disk.ListFiles(t, generationPath, tableSuffix)[0], 10)
	expected := disk.ListFiles(t, generationPath, changeFilePrefix)
	_, _, err := Open(testDirectory, Options{FileSystem: disk})
	if actual := disk.ListFiles(t, generationPath, changeFilePrefix); !errors.Is(err, ErrDamaged) || !slices.Equal(actual, expected) {
		t.Fatalf("Open returned %v and left %q; expected ErrDamaged and %q", err, actual, expected)
	}
}

// A fileNumber has 8 bits, so a crash loop must not add a change file at each start.
func TestRepeatedCrashesBeforeIngestionAddOneChangeFile(t *testing.T) {
	disk := buildCrashedStore(t, maxChangeFileCount)
	for range 3 {
		s, current := openCachedStore(t, disk, testDirectory, nil), disk
		current.SetHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLink && strings.Contains(operation.Path, "loaded-") {
				disk = current.Clone(0)
			}
			return nil
		})
		s.Apply([]Write{{Key: formatKey(1)}}, nil)
		if s.Flush(); disk == current {
			t.Fatal("the flush ingested no table")
		}
		if count := len(disk.ListFiles(t, generationPath, changeFilePrefix)); count > maxChangeFileCount+1 {
			t.Fatalf("the store has %d change files, expected at most %d", count, maxChangeFileCount+1)
		}
	}
}
