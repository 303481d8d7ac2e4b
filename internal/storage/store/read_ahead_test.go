package store

import (
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

type blockLocation struct {
	path   string
	offset int64
}

// queueRecorder is a file system that tracks the blocks which were prefetched and are not read yet.
type queueRecorder struct {
	vfs.FS
	mutex                      sync.Mutex
	inFlight                   []blockLocation
	maxDepth, unannouncedCount int
}

type recordedFile struct {
	vfs.File
	recorder *queueRecorder
	path     string
}

func (r *queueRecorder) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	return recordedFile{file, r, path}, err
}

func (f recordedFile) Prefetch(offset, _ int64) error {
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inFlight = append(r.inFlight, blockLocation{f.path, offset})
	r.maxDepth = max(r.maxDepth, len(r.inFlight))
	return nil
}

func (f recordedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.inFlight, blockLocation{f.path, offset}); index >= 0 {
		r.inFlight = slices.Delete(r.inFlight, index, index+1)
	} else {
		r.unannouncedCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func TestGetManyKeepsManyReadsInFlight(t *testing.T) {
	const keyCount, valueSize, minDepth = 1000, 4 << 10, 32 // Each row fills a block.
	recorder := &queueRecorder{FS: disktest.New(1)}
	s, _, err := Open(testDirectory, Options{FileSystem: recorder})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, s.Close()) }()
	// Three layers have every row, every second and every third.
	for stride := 1; stride <= 3; stride++ {
		var writes []Write
		for index := 0; index < keyCount; index += stride {
			writes = append(writes, Write{Key: formatKey(index), Value: slices.Repeat([]byte{byte(stride)}, valueSize)})
		}
		s.Apply(writes, nil)
		s.Flush()
	}
	var keys []string
	for index := 0; index < keyCount; index += 5 {
		keys = append(keys, formatKey(index))
	}
	recorder.mutex.Lock()
	recorder.unannouncedCount = 0
	recorder.mutex.Unlock()
	s.GetMany(keys, func(index int, value []byte, _ bool) bool {
		if expected := []byte{3, 1, 2, 3, 2, 1}[5*index%6]; len(value) != valueSize || value[0] != expected {
			t.Fatalf("row %s has %d bytes of %.1q, expected %d", keys[index], len(value), value, expected)
		}
		return true
	})
	// A filter's false positive adds a read that was not prefetched.
	if recorder.maxDepth < minDepth || recorder.unannouncedCount > len(keys)/10 || len(recorder.inFlight) > 0 {
		t.Errorf("%d reads were in flight at most, %d were not prefetched and %d prefetches were in vain; expected at least %d, few and none",
			recorder.maxDepth, recorder.unannouncedCount, len(recorder.inFlight), minDepth)
	}
}
