package disktest

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCloneIsConcurrentWithRecursivelyLockingOperations(t *testing.T) {
	disk := New(1)
	file, err := disk.Create("source", vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Close())
	results := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 20_000 && err == nil; index++ {
			err = linkReuseAndLock(disk)
		}
		results <- err
	}()
	for len(results) == 0 {
		_, err := disk.Clone(100).Stat("source")
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, <-results)
}

func linkReuseAndLock(disk *Disk) error {
	if err := disk.Link("source", "link"); err != nil {
		return err
	}
	file, err := disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	lock, err := disk.Lock("lock")
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), lock.Close())
}
