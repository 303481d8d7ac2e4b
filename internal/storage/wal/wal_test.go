package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	testDirectory   = "/node/wal"
	testSegmentSize = 8 * blockSize
)

type testRecord struct {
	partition uint16
	offset    Offset
	data      []byte
}

func isSameRecord(a, b testRecord) bool {
	return a.partition == b.partition && a.offset == b.offset && bytes.Equal(a.data, b.data)
}

func buildOptions(fileSystem vfs.FS) Options {
	return Options{FileSystem: fileSystem, minSegmentSize: testSegmentSize, maxSegmentSize: testSegmentSize}
}

func openLog(directory string, options Options) (*Log, []testRecord, error) {
	var records []testRecord
	l, err := Open(directory, options, func(partition uint16, offset Offset, data []byte) error {
		records = append(records, testRecord{partition, offset, data})
		return nil
	})
	return l, records, err
}

func requireLog(t *testing.T, disk vfs.FS) (*Log, []testRecord) {
	t.Helper()
	l, records, err := openLog(testDirectory, buildOptions(disk))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, l.Close()) })
	return l, records
}

func requireRecords(t *testing.T, actual, expected []testRecord) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, isSameRecord) {
		t.Fatalf("the %d replayed records differ from the %d expected ones", len(actual), len(expected))
	}
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

func appendAndWait(l *Log, partition uint16, size int) testRecord {
	data, synced := generateData(size), make(chan struct{})
	offset := l.Append(partition, data, func() { close(synced) })
	<-synced
	return testRecord{partition, offset, data}
}

// waitUntilReclaimed returns once maintenance has removed every released segment from the log.
func waitUntilReclaimed(l *Log) {
	for isPending := true; isPending; {
		l.mutex.Lock()
		isPending = l.countReleasedLocked() > 0
		l.mutex.Unlock()
		runtime.Gosched()
	}
}

func TestRecordsOfEverySizeSurviveReopenOnRealFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing", "wal")
	var expected []testRecord
	for _, sizes := range [][]int{{0, 1, sectorPayloadSize, blockPayloadSize, 30 << 10}, {64 << 20, 200}, {}} {
		l, records, err := openLog(directory, Options{})
		testutil.RequireNoError(t, err)
		requireRecords(t, records, expected)
		for index, size := range sizes {
			expected = append(expected, appendAndWait(l, uint16(index), size))
		}
		testutil.RequireNoError(t, l.Close())
	}
}

func TestQueuedRecordsShareOneSyncAndCompleteInOrder(t *testing.T) {
	l, _ := requireLog(t, disktest.New(1))
	var completed []int
	l.Append(0, nil, func() { // occupies the writer while the others are queued
		for index := range 100 {
			l.Append(uint16(index%3), []byte{byte(index)}, func() { completed = append(completed, index) })
		}
	})
	appendAndWait(l, 0, 1)
	appendAndWait(l, 0, 1)
	if len(completed) != 100 || !slices.IsSorted(completed) {
		t.Fatalf("callbacks ran in the order %v", completed)
	}
	if size := l.GetSize(); size > 4*blockSize {
		t.Fatalf("103 records took %d blocks, expected at most 4", size/blockSize)
	}
}

func TestReleaseBoundsTheLogAndRetainsOtherPartitions(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	retained := appendAndWait(l, 1, 10)
	for range 50 {
		l.Release(0, appendAndWait(l, 0, 5000).offset)
	}
	testutil.RequireNoError(t, l.Close())
	l, records := requireLog(t, disk)
	requireRecords(t, records[:1], []testRecord{retained})

	l.Release(1, retained.offset+1)
	var last testRecord
	for range 500 {
		last = appendAndWait(l, 0, 5000)
		l.Release(0, last.offset+1)
		waitUntilReclaimed(l)
	}
	testutil.RequireNoError(t, l.Close())
	paths := disk.ListFiles(t, testDirectory, segmentSuffix)
	if size := l.GetSize(); size > testSegmentSize || len(paths) > 6 {
		t.Fatalf("the released log has %d bytes in use and %d files", size, len(paths))
	}
	l, _ = requireLog(t, disk)
	if newestFile := paths[len(paths)-1]; newestFile > filepath.Join(testDirectory, segmentFile{id: 60}.getName()) {
		t.Fatalf("%s exists, so segments were created rather than recycled", newestFile)
	}
	if offset := appendAndWait(l, 0, 1).offset; offset <= last.offset {
		t.Fatalf("offset %d after a restart is not above %d", offset, last.offset)
	}
}

func TestOffsetsRiseWhenEveryRecordIsReclaimed(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	var last testRecord
	for range testSegmentSize / blockSize {
		last = appendAndWait(l, 0, 1)
	}
	l.Release(0, last.offset+1)
	waitUntilReclaimed(l)
	l, records := requireLog(t, disk.Clone(0))
	if offset := appendAndWait(l, 0, 1).offset; len(records) != 0 || offset <= last.offset {
		t.Fatalf("replayed %d records and assigned offset %d after %d", len(records), offset, last.offset)
	}
}

func TestBacklogFailsTheLog(t *testing.T) {
	disk, failures := disktest.New(1), make(chan error, 1)
	options := buildOptions(disk)
	options.OnFailure = func(err error) { failures <- err }
	l, _, err := openLog(testDirectory, options)
	testutil.RequireNoError(t, err)
	var diskStall sync.WaitGroup
	diskStall.Add(1)
	disk.SetHook(func(errorfs.Op) error { diskStall.Wait(); return nil })
	record := make([]byte, 1<<20)
	for range MaxQueuedBytes/len(record) + 1 {
		l.Append(0, record, func() { t.Error("a callback ran after the failure") })
	}
	diskStall.Done()
	if err := <-failures; !errors.Is(err, ErrBacklog) || !errors.Is(l.Close(), ErrBacklog) {
		t.Fatalf("failure is %v, expected ErrBacklog", err)
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	directory := t.TempDir()
	l, _, err := openLog(directory, Options{})
	testutil.RequireNoError(t, err)
	if _, _, err := openLog(directory, Options{}); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("second Open returned %v", err)
	}
	testutil.RequireNoError(t, l.Close())
}

func TestUnknownVersionIsNotDamage(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	testutil.RequireNoError(t, l.Close())
	testutil.RequireNoError(t, diskfile.Write(disk, l.getPath(manifestName), formats.New("later manifest", 99, 99), func(*codec.Coder) {}))
	if _, _, err := openLog(testDirectory, buildOptions(disk)); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Fatalf("Open returned %v, expected ErrVersion", err)
	}
}

func TestReplayErrorIsReturnedAndUnlocksTheLog(t *testing.T) {
	disk, expected := disktest.New(1), errors.New("unknown record")
	l, _ := requireLog(t, disk)
	record := appendAndWait(l, 0, 1)
	testutil.RequireNoError(t, l.Close())
	_, err := Open(testDirectory, buildOptions(disk), func(uint16, Offset, []byte) error { return expected })
	if !errors.Is(err, expected) || errors.Is(err, ErrDamaged) {
		t.Fatalf("Open returned %v", err)
	}
	_, records := requireLog(t, disk)
	requireRecords(t, records, []testRecord{record})
}

// BenchmarkCommit reports the latency from Append to its callback for logs that share a disk, each
// with a record of 0.2 to 30 KiB every 2 ms and a release every second.
// Latencies cover the second half of the run, when segments are recycled. Use -benchtime=8000x.
func BenchmarkCommit(b *testing.B) {
	for _, logCount := range []int{1, 35} {
		b.Run(fmt.Sprintf("logs=%d", logCount), func(b *testing.B) {
			data, latencies := generateData(30<<10), make([][]time.Duration, logCount)
			var writers sync.WaitGroup
			for index := range logCount {
				l, _, err := openLog(b.TempDir(), Options{})
				testutil.RequireNoError(b, err)
				writers.Go(func() {
					ticker, synced := time.NewTicker(2*time.Millisecond), make(chan struct{}, 1)
					for iteration := range b.N {
						<-ticker.C
						start := time.Now()
						offset := l.Append(0, data[:200+rand.IntN(len(data)-200)], func() { synced <- struct{}{} })
						<-synced
						if iteration >= b.N/2 {
							latencies[index] = append(latencies[index], time.Since(start))
						}
						if iteration%500 == 0 {
							l.Release(0, offset)
						}
					}
					if err := l.Close(); err != nil {
						b.Error(err)
					}
				})
			}
			start := testutil.GetCPUTime(b)
			writers.Wait()
			sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
			b.ReportMetric(float64((testutil.GetCPUTime(b)-start).Microseconds())/float64(b.N*logCount), "cpu-µs/commit")
			b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), "p99-µs")
		})
	}
}
