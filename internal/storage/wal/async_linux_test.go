package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func openAsyncLog(t *testing.T, directory string, options Options) *Log {
	l, _, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	if l.asyncWriter == nil {
		testutil.RequireNoError(t, l.Close())
		t.Skip("the kernel refused an asynchronous I/O context")
	}
	return l
}

func TestAsyncWritesAreReplayedAndTheirFailureStopsTheLog(t *testing.T) {
	directory, failures := t.TempDir(), make(chan error, 1)
	options := buildOptions(nil)
	options.OnFailure = func(err error) { failures <- err }
	l := openAsyncLog(t, directory, options)
	var expected []testRecord
	for _, size := range []int{1, blockSize, 3 * testSegmentSize, 100} {
		expected = append(expected, appendAndWait(l, 0, size))
	}

	l.mutex.Lock()
	active := l.segments[l.activeIndex]
	closeError := active.file.Close()
	var err error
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

func TestRefusedSubmissionIsWrittenSynchronously(t *testing.T) {
	directory, options := t.TempDir(), buildOptions(nil)
	options.OnFailure = func(err error) { panic(err) }
	l := openAsyncLog(t, directory, options)
	var expected []testRecord
	for _, context := range []uintptr{0, l.asyncWriter.context} { // io_submit fails with EINVAL for the context 0.
		l.asyncWriter.context = context
		expected = append(expected, appendAndWait(l, 0, 2*testSegmentSize))
	}
	testutil.RequireNoError(t, l.Close())
	l, actual, err := openLog(directory, options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, l.Close())
	requireRecords(t, actual, expected)
}

// countingFile counts the synchronous writes of a segment.
type countingFile struct {
	segmentHandle
	writeCount int
}

func (f *countingFile) WriteAt(data []byte, position int64) (int, error) {
	f.writeCount++
	return f.segmentHandle.WriteAt(data, position)
}

func TestOnlySegmentWithDirectIOIsWrittenAsynchronously(t *testing.T) {
	l := openAsyncLog(t, t.TempDir(), buildOptions(nil))
	defer func() { testutil.RequireNoError(t, l.Close()) }()
	for expectedCount, hasDirectIO := range []bool{true, false} {
		l.mutex.Lock()
		active := l.segments[l.activeIndex]
		flags, err := unix.FcntlInt(active.file.Fd(), unix.F_GETFL, 0)
		if hasDirectIO && (err != nil || active.hasDirectIO != (flags&unix.O_DIRECT != 0)) {
			t.Errorf("hasDirectIO is %v, but the file has the flags %#o, with error %v", active.hasDirectIO, flags, err)
		}
		file := &countingFile{segmentHandle: active.file}
		active.file, active.hasDirectIO = file, hasDirectIO
		l.mutex.Unlock()
		if appendAndWait(l, 0, 1); file.writeCount != expectedCount {
			t.Errorf("with hasDirectIO %v, writeCount is %d, expected %d", hasDirectIO, file.writeCount, expectedCount)
		}
	}
}

// checkSegmentDescriptors requires that the process has few open segment files in directory, each with O_DSYNC.
func checkSegmentDescriptors(t *testing.T, directory string) {
	t.Helper()
	links, err := filepath.Glob("/proc/self/fd/*")
	testutil.RequireNoError(t, err)
	openCount := 0
	for _, link := range links {
		if path, _ := os.Readlink(link); filepath.Dir(path) == directory && filepath.Ext(path) == segmentSuffix {
			openCount++
			descriptor, _ := strconv.Atoi(filepath.Base(link))
			if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0); err != nil || flags&unix.O_DSYNC == 0 {
				t.Errorf("%s has the flags %#o, with error %v; expected O_DSYNC", path, flags, err)
			}
		}
	}
	if openCount == 0 || openCount > maxSpareCount+1 {
		t.Errorf("%d segment files are open, expected 1 to %d", openCount, maxSpareCount+1)
	}
}

func TestLongLogHoldsFewDescriptorsAndEachIsSynchronous(t *testing.T) {
	testutil.SkipIfShort(t)
	directory := t.TempDir()
	l, _, err := openLog(directory, buildOptions(nil))
	testutil.RequireNoError(t, err)
	record := appendAndWait(l, 0, 2*maxSpareCount*testSegmentSize)
	checkSegmentDescriptors(t, directory)
	testutil.RequireNoError(t, l.Close())

	l, _, err = openLog(directory, buildOptions(nil))
	testutil.RequireNoError(t, err)
	checkSegmentDescriptors(t, directory)
	l.Release(0, record.offset+1)
	waitUntilReclaimed(l)
	checkSegmentDescriptors(t, directory)
	testutil.RequireNoError(t, l.Close())
}
