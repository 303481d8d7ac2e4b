package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// BenchmarkHotRows times scans and a restart after a crash, with a million hot records and twice as many that were deleted. Use -benchtime=1x.
func BenchmarkHotRows(b *testing.B) {
	const rowsPerBatch, batchesPerFlush, hotRowCount = 1500, 135, 1_000_000
	options := Options{FileSystem: disktest.New(1), Cache: NewCache(3 << 30)}
	defer options.Cache.Close()
	s, _, err := Open(testDirectory, options)
	testutil.RequireNoError(b, err)
	buildKey := func(number int) []byte {
		return fmt.Appendf(binary.BigEndian.AppendUint32([]byte{'k'}, uint32(number)*0x9e3779b1), "%030d", number)
	}
	for batchIndex := range 3 * hotRowCount / rowsPerBatch {
		var writes []Write
		for number := batchIndex * rowsPerBatch; number < (batchIndex+1)*rowsPerBatch; number++ {
			writes = append(writes, Write{Key: string(buildKey(number)), Value: make([]byte, 64)}, Write{Key: string(buildKey(number - hotRowCount)), IsDeleted: true})
		}
		if s.Apply(SortWrites(writes), nil); batchIndex%batchesPerFlush == 0 {
			s.Flush()
		}
	}
	timeScan := func(from []byte, rowCount int) float64 {
		start := time.Now()
		s.Scan(from, nil, func(_, _ []byte) bool { rowCount--; return rowCount > 0 })
		return float64(time.Since(start).Microseconds())
	}
	durations := make([]float64, 1000)
	for index := range durations {
		durations[index] = timeScan(buildKey(index), 10)
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2], "median-scan-µs")
	b.ReportMetric(slices.Max(durations), "max-scan-µs")
	b.ReportMetric(timeScan(nil, hotRowCount), "full-scan-µs")
	options.FileSystem = options.FileSystem.(*disktest.Disk).Clone(0)
	testutil.RequireNoError(b, s.Close())
	start := time.Now()
	s, _, err = Open(testDirectory, options)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	testutil.RequireNoError(b, err)
	testutil.RequireNoError(b, s.Close())
}
