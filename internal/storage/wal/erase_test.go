package wal

import (
	"bytes"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEraseDeletesActiveAndRecycledSegments(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	var last testRecord
	for range 50 {
		last = appendAndWait(l, 0, 1000)
		l.Release(0, last.offset+1)
	}
	testutil.RequireNoError(t, l.Erase())
	testutil.RequireNoError(t, l.Close())
	names, err := disk.List(testDirectory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			file, err := disk.Open(l.getPath(name))
			testutil.RequireNoError(t, err)
			content, err := io.ReadAll(file)
			testutil.RequireNoError(t, err)
			if testutil.RequireNoError(t, file.Close()); bytes.Contains(content, last.data[:32]) {
				t.Errorf("%s has an erased record", name)
			}
		}
	}
	l, _ = requireLog(t, disk)
	if next := appendAndWait(l, 0, 1); next.offset <= last.offset {
		t.Errorf("offset %d follows the erased offset %d", next.offset, last.offset)
	}
}

func TestEraseKeepsUnreleasedRecord(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	appended := []testRecord{appendAndWait(l, 0, 100), appendAndWait(l, 1, 100)}
	l.Release(1, appended[1].offset+1)
	testutil.RequireNoError(t, l.Erase())
	_, replayed := requireLog(t, disk.Clone(0))
	requireRecords(t, replayed, appended)
}

// Each run appends a record at another file operation of the erasure, and loses power at every operation.
func TestEraseSurvivesAppendAndPowerLossAtEveryStep(t *testing.T) {
	for appendStep, hasAppended := 0, true; hasAppended; appendStep++ {
		disk := disktest.New(uint64(appendStep))
		l, _ := requireLog(t, disk)
		l.Release(0, appendAndWait(l, 0, 100).offset+1)
		var mutex sync.Mutex
		var images []*disktest.Disk
		concurrent, isErased := testRecord{partition: 1, data: generateData(200)}, false
		disk.SetHook(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if len(images) == appendStep && !isErased {
				concurrent.offset = l.Append(1, concurrent.data, nil)
			}
			images = append(images, disk.Clone(50))
			return nil
		})
		testutil.RequireNoError(t, l.Erase())
		mutex.Lock()
		isErased, hasAppended = true, concurrent.offset != 0
		mutex.Unlock()
		testutil.RequireNoError(t, l.Close())
		for _, image := range images {
			reopened, _ := requireLog(t, image)
			testutil.RequireNoError(t, reopened.Close())
		}
		if _, replayed := requireLog(t, disk.Clone(0)); hasAppended {
			requireRecords(t, replayed[max(len(replayed)-1, 0):], []testRecord{concurrent})
		}
	}
}
