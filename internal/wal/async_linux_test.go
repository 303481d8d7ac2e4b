package wal

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testutil"
)

func TestAsyncWritesAreReplayedAndTheirFailureStopsTheLog(t *testing.T) {
	directory, failures := t.TempDir(), make(chan error, 1)
	options := buildOptions(nil)
	options.OnFailure = func(err error) { failures <- err }
	l, _, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	if l.asyncWriter == nil {
		testutil.RequireNoError(t, l.Close())
		t.Skip("the kernel refused an asynchronous I/O context")
	}
	var expected []testRecord
	for _, size := range []int{1, blockSize, 3 * testSegmentSize, 100} {
		expected = append(expected, appendAndWait(l, 0, size))
	}

	l.mutex.Lock()
	active := l.segments[l.activeIndex]
	closeError := active.file.Close()
	active.file, err = vfs.Default.Open(l.getPath(active.getName()))
	l.mutex.Unlock()
	testutil.RequireNoError(t, errors.Join(closeError, err))
	l.Append(0, []byte("read-only"), func() { t.Error("the callback of a failed write ran") })
	if err := <-failures; !errors.Is(err, syscall.EBADF) || !errors.Is(l.Close(), syscall.EBADF) {
		t.Fatalf("failure is %v, expected EBADF", err)
	}

	l, actual, err := openLog(directory, buildOptions(nil))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, l.Close())
	if len(actual) != len(expected) {
		t.Fatalf("replayed %d records, expected %d", len(actual), len(expected))
	}
	for index, record := range actual {
		if record.offset != expected[index].offset || !bytes.Equal(record.data, expected[index].data) {
			t.Errorf("record %d differs", index)
		}
	}
}
