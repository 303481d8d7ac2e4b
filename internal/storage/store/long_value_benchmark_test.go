package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// BenchmarkLongValues writes values of four times the cache and overwrites them twice at 64 MiB/s, reads each once, and scans
// them. It reports the CPU time for each value. Use -benchtime=1x.
func BenchmarkLongValues(b *testing.B) {
	const dataBytes, batchBytes, bytesPerSecond = 512 << 20, 1 << 20, 64 << 20
	for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s, _, err := Open(b.TempDir(), Options{Cache: NewCache(dataBytes / 4)})
			testutil.RequireNoError(b, err)
			value, keyCount := make([]byte, size), dataBytes/size
			measureCPU := func(unit string, valueCount int, run func()) {
				startCPU := testutil.GetCPUTime(b)
				run()
				b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPU).Microseconds())/float64(valueCount), unit)
			}
			measureCPU("µs/write", 3*keyCount, func() {
				var writes []Write
				startTime := time.Now()
				for index := range 3 * keyCount {
					if writes = append(writes, Write{Key: buildOrderKey(index % keyCount), Value: value}); len(writes)*size >= batchBytes {
						time.Sleep(time.Duration(index*size)*time.Second/bytesPerSecond - time.Since(startTime))
						s.Apply(SortWrites(writes), nil)
						writes = writes[:0]
					}
				}
				s.Flush()
			})
			measureCPU("µs/read", keyCount, func() {
				for _, index := range rand.Perm(keyCount) {
					if actual, _ := s.Get(buildOrderKey(index)); len(actual) != size {
						b.Fatalf("row %d has %d bytes, expected %d", index, len(actual), size)
					}
				}
			})
			measureCPU("µs/scanned", keyCount, func() { s.Scan(nil, nil, func(_, _ []byte) bool { return true }) })
			testutil.RequireNoError(b, s.Close())
		})
	}
}
