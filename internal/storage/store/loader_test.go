package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// addChangeLayer adds enough batches to fill one layer. The first has writes.
func addChangeLayer(loader Loader, writes []Write) error {
	for range maxUnflushedCount {
		if err := loader.AddChanges(writes); err != nil {
			return err
		}
		writes = nil
	}
	return nil
}

func TestChangesOfLongTransferLeaveFewLayers(t *testing.T) {
	const layerCount = 3 * mergeFanIn
	disk, model, random := disktest.New(1), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	s := openCachedStore(t, disk, testDirectory, nil)
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	defer loader.Discard()
	for index := range rowCount {
		model[formatKey(index)] = "row"
		testutil.RequireNoError(t, loader.Add([]byte(formatKey(index)), []byte("row")))
	}
	for layerIndex := range layerCount {
		var writes []Write
		for _, index := range random.Perm(rowCount)[:5] {
			write := Write{Key: formatKey(index), IsDeleted: random.IntN(3) == 0}
			if delete(model, write.Key); !write.IsDeleted {
				write.Value = fmt.Append(nil, layerIndex)
				model[write.Key] = string(write.Value)
			}
			writes = append(writes, write)
		}
		testutil.RequireNoError(t, addChangeLayer(loader, writes))
	}
	testutil.RequireNoError(t, loader.Finish([]byte("header")))
	testutil.RequireNoError(t, loader.Install())
	if count := countFileLayers(t, s); count > mergeFanIn {
		t.Errorf("the store has %d layers, expected at most %d", count, mergeFanIn)
	}
	testutil.RequireNoError(t, runUntilFailure(disk.Clone(0), func(recovered Store, header []byte) {
		if rows, expected := listRows(recovered, "", "z"), listModelRows(model, "", "z"); !slices.Equal(rows, expected) || string(header) != "header" {
			t.Errorf("the store has header %q and rows %q, expected %q", header, rows, expected)
		}
	}))
}

func TestFailedMergeFailsLoader(t *testing.T) {
	disk := disktest.New(1)
	loader, err := openCachedStore(t, disk, testDirectory, nil).NewLoader()
	testutil.RequireNoError(t, err)
	defer loader.Discard()
	disk.FailReads(func(operation errorfs.Op) bool { return strings.Contains(operation.Path, sortedrun.FilePrefix) })
	for layerCount := 0; layerCount < 2*mergeFanIn && err == nil; layerCount++ {
		err = addChangeLayer(loader, []Write{{Key: "key"}})
		loader.(*fileLoader).generation.workers.Wait()
	}
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("AddChanges returned %v, expected EIO", err)
	}
}

func TestFailedSyncOfGenerationDirectoryIsReported(t *testing.T) {
	for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
		disk := buildFlushedStore(t)
		var step atomic.Int64
		disk.SetHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == generationPath && step.Add(1) == failingStep {
				return syscall.EIO
			}
			return nil
		})
		err := runUntilFailure(disk, func(s Store, _ []byte) { applyVersion(s, 3, 40) })
		if hasFailed = step.Load() >= failingStep; hasFailed != errors.Is(err, syscall.EIO) || step.Load() == 0 {
			t.Fatalf("after the failure of sync %d of %d, the error is %v", failingStep, step.Load(), err)
		}
	}
}
