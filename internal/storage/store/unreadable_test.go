package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// scanFlushedStore opens a disk of buildFlushedStore and checks its rows.
func scanFlushedStore(t *testing.T, disk *disktest.Disk, cacheBytes int64) error {
	return runWithCache(disk, cacheBytes, func(s Store, _ []byte) {
		if !hasVersion(readers["Scan"](s), 2) {
			t.Error("the store returned wrong rows")
		}
	})
}

// Corruption is quarantined without a check of the peers, so the store must never report a failed read as that.
func TestTransientReadErrorAtEveryStepIsUnreadableAndLosesNothing(t *testing.T) {
	checkTransientReadErrors(t, buildFlushedStore(t))
	checkTransientReadErrors(t, buildPebbleStore(t))
}

func checkTransientReadErrors(t *testing.T, original *disktest.Disk) {
	for _, cacheBytes := range []int64{1, defaultCacheBytes} {
		for failingStep, isInjected := int64(1), true; isInjected; failingStep++ {
			disk := original.Clone(100)
			var step atomic.Int64
			disk.FailReads(func(errorfs.Op) bool { return step.Add(1) == failingStep })
			if err := scanFlushedStore(t, disk, cacheBytes); err != nil && !errors.Is(err, diskfile.ErrUnreadable) {
				t.Errorf("read %d: the error is %v, expected ErrUnreadable", failingStep, err)
			}
			isInjected = step.Load() >= failingStep
			testutil.RequireNoError(t, scanFlushedStore(t, disk.Clone(100), cacheBytes))
		}
	}
}

func TestBadSectorFoundWhileRunningFailsTheNextOpen(t *testing.T) {
	disk := disktest.New(1)
	testutil.RequireNoError(t, runUntilFailure(disk, func(s Store, _ []byte) { applyVersion(s, 2, 1000) }))
	// Open reads only the trailer of a file.
	isFirstSector := func(operation errorfs.Op) bool {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		return isRead && operation.Offset == 0 && strings.Contains(operation.Path, sortedrun.FilePrefix)
	}
	disk.FailReads(isFirstSector)
	var isOpened atomic.Bool
	err := runWithCache(disk, 1, func(s Store, _ []byte) {
		isOpened.Store(true)
		readers["Scan"](s)
	})
	if !errors.Is(err, diskfile.ErrUnreadable) || !isOpened.Load() {
		t.Fatalf("the error is %v and isOpened is %t; expected ErrUnreadable and true", err, isOpened.Load())
	}
	restarted := disk.Clone(100)
	restarted.FailReads(isFirstSector)
	if err := runWithCache(restarted, 1, func(Store, []byte) {}); !errors.Is(err, diskfile.ErrUnreadable) {
		t.Errorf("the next Open returned %v, expected ErrUnreadable", err)
	}
}
