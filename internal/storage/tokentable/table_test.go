package tokentable

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var benchmarkRate = flag.Int("tokens.rate", 1000, "tokens a second in BenchmarkHourOfTokens")

const retentionSeconds = 3600

// workload writes rate tokens in each simulated second, flushes every 4 s and drops tokens after an hour.
type workload struct {
	t          testing.TB
	table      *Table
	fileSystem vfs.FS
	directory  string
	manifest   *commandtest.State
	rate       int
	second     int
	// tableTime is the CPU time of the process during the table's methods.
	tableTime time.Duration
}

func newWorkload(t testing.TB, rate int) *workload {
	w := &workload{t: t, fileSystem: vfs.Default, directory: t.TempDir(), manifest: commandtest.NewState(), rate: rate}
	w.table = New(vfs.Default, w.directory)
	t.Cleanup(func() { w.table.Close() })
	return w
}

// buildToken returns a token of 24 bytes with a record of 40.
func (w *workload) buildToken(index int) Write {
	hash := uint64(index) * 0x9e3779b97f4a7c15
	key := binary.BigEndian.AppendUint64([]byte{rowformat.RowCompactToken}, hash>>4)[:7]
	value := binary.AppendVarint(append(make([]byte, 0, 40), 1<<4), 2e12+int64(index)*1000/int64(w.rate))
	return Write{Key: string(fmt.Appendf(key, "%024x", hash)), Value: binary.AppendVarint(value, retentionSeconds*1000)[:40]}
}

func (w *workload) applyManifest(writes []Write) {
	for _, write := range writes {
		if w.manifest.Rows[write.Key] = write.Value; write.IsDeleted {
			delete(w.manifest.Rows, write.Key)
		}
	}
}

func (w *workload) spillRuns() {
	spill := w.table.StartSpill()
	testutil.RequireNoError(w.t, spill.WriteFiles())
	w.applyManifest(spill.Commit())
}

func (w *workload) runSecond() {
	writes := make([]Write, w.rate)
	for index := range writes {
		writes[index] = w.buildToken(w.second*w.rate + index)
	}
	const maxBatchLength = 2200
	for batch := range slices.Chunk(writes, maxBatchLength) {
		slices.SortFunc(batch, func(a, b Write) int { return strings.Compare(a.Key, b.Key) })
	}
	start := testutil.GetCPUTime(w.t)
	for batch := range slices.Chunk(writes, maxBatchLength) {
		manifest, err := w.table.Apply(batch)
		testutil.RequireNoError(w.t, err)
		w.applyManifest(manifest)
	}
	if w.second++; w.second%4 == 0 {
		now := 2e12 + int64(w.second)*1000
		w.applyManifest(w.table.DropSegments(rowformat.TokenLifetime{CreatedAt: now, Deadline: now}))
		w.spillRuns()
		testutil.RequireNoError(w.t, w.table.StartCleanup().Finish())
	}
	w.tableTime += testutil.GetCPUTime(w.t) - start
}

func (w *workload) reopenTable() {
	w.table.Close()
	var err error
	w.table, err = Open(w.fileSystem, w.directory, math.MaxInt64, func(from, to []byte, visit func(key, value []byte) bool) error {
		w.manifest.Scan(from, to, visit)
		return nil
	})
	testutil.RequireNoError(w.t, err)
}

func getHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// runPastRetention runs for 90 minutes, and returns the largest size of the index for each unexpired token of a full hour.
func (w *workload) runPastRetention() (maxBytesPerToken float64) {
	for w.second < retentionSeconds*3/2 {
		w.runSecond()
		maxBytesPerToken = max(maxBytesPerToken, float64(w.table.GetIndexSize())/float64(w.rate*retentionSeconds))
	}
	return maxBytesPerToken
}

func TestIndexIsSmallAndFindsEveryRetainedToken(t *testing.T) {
	testutil.SkipIfShort(t)
	w := newWorkload(t, 200) // enough for shards outside the heap
	if size := w.runPastRetention(); size > 15 {
		t.Errorf("the index reached %.1f bytes a token, expected at most 15", size)
	}
	for range 2 {
		for index := 0; index < 2*w.second*w.rate; index += 53 {
			token, age := w.buildToken(index), w.second-index/w.rate
			value, err := w.table.Get([]byte(token.Key))
			testutil.RequireNoError(t, err)
			if age > 0 && age <= retentionSeconds && !slices.Equal(value, token.Value) {
				t.Fatalf("token %d of age %d s has the value %q, expected %q", index, age, value, token.Value)
			}
			if value, isKnown := w.table.GetResident([]byte(token.Key)); (age <= 0 || age > retentionSeconds*17/16) && (value != nil || !isKnown) {
				t.Fatalf("token %d of age %d s is not known to be absent", index, age)
			}
		}
		w.reopenTable()
	}
}

func TestScanHoldsOneLargeRecordAtATime(t *testing.T) {
	const runCount, largeSize = 32, 1 << 20
	w := newWorkload(t, 1)
	for runIndex := range runCount {
		var writes []Write
		for slot, size := range []int{0, largeSize, 0} {
			writes = append(writes, Write{Key: fmt.Sprintf("u%02d%05d", slot, runIndex), Value: append(w.buildToken(0).Value, make([]byte, size)...)})
		}
		_, err := w.table.Apply(writes)
		testutil.RequireNoError(t, err)
		w.spillRuns()
	}
	view, heapSize, rowCount := w.table.NewView(), getHeapSize(), 0
	defer view.Close()
	testutil.RequireNoError(t, view.Scan(nil, nil, func(_, _ []byte) bool {
		rowCount++
		return getHeapSize()-heapSize < 4*largeSize
	}))
	if rowCount != 3*runCount {
		t.Fatalf("the scan held over %d bytes at row %d of %d", 4*largeSize, rowCount, 3*runCount)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	_, err := Open(vfs.NewMem(), "", math.MaxInt64, func(from, _ []byte, visit func(key, value []byte) bool) error {
		visit(binary.BigEndian.AppendUint64(from, 1), []byte{formats.TokenManifest.SelectVersion(formats.MaxCluster) + 1})
		return nil
	})
	testutil.RequireError(t, err, "unsupported format version: the token table has version 3")
}

// BenchmarkHourOfTokens needs -benchtime 1x.
func BenchmarkHourOfTokens(b *testing.B) {
	heapSize, w := getHeapSize(), newWorkload(b, *benchmarkRate)
	retainedCount := float64(w.rate * retentionSeconds)
	b.ReportMetric(w.runPastRetention(), "peak-index-B/token")
	b.ReportMetric(float64(getHeapSize()-heapSize)/retainedCount, "heap-B/token")
	b.ReportMetric(float64(w.tableTime)/float64(w.rate*w.second), "write-cpu-ns/token")
	var fileBytes uint64
	for _, s := range w.table.segments {
		fileBytes += s.fileSize
	}
	b.ReportMetric(float64(fileBytes)/retainedCount, "disk-B/token")
	reportTime := func(unit string, divisor float64, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(float64(time.Since(start))/divisor, unit)
	}
	reportTime("open-s", 1e9, w.reopenTable)
	const lookupCount = 200_000
	for unit, firstIndex := range map[string]int{"absent-ns": w.rate * w.second, "present-ns": w.rate * retentionSeconds} {
		keys := make([][]byte, lookupCount)
		for index := range keys {
			keys[index] = []byte(w.buildToken(firstIndex + index).Key)
		}
		reportTime(unit, lookupCount, func() {
			for _, key := range keys {
				if value, err := w.table.Get(key); err != nil || (value == nil) != (unit == "absent-ns") {
					b.Fatalf("%s: key %q has value %q and error %v", unit, key, value, err)
				}
			}
		})
	}
	view := w.table.NewView()
	defer view.Close()
	visit := func(_, _ []byte) bool { return true }
	reportTime("slot-scan-ms", 1e6, func() { testutil.RequireNoError(b, view.Scan([]byte("u\x01\x00"), []byte("u\x01\x01"), visit)) })
	reportTime("full-scan-s", 1e9, func() { testutil.RequireNoError(b, view.Scan(nil, nil, visit)) })
}
