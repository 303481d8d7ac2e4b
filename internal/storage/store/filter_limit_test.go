package store

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFiltersOfShortRowsStayWithinTheCache(t *testing.T) {
	const cacheBytes, batchCount, rowsPerBatch = 128 << 10, 8, 12_000
	formatShortKey := func(index int) string { return fmt.Sprintf("key-%07d", index) }
	disk := disktest.New(1)
	s, _, err := Open(testDirectory, Options{FileSystem: disk, Cache: NewCache(cacheBytes)})
	testutil.RequireNoError(t, err)
	checkStore := func() {
		if statistics := s.GetStatistics(); statistics.MemoryBytes > cacheBytes {
			t.Fatalf("the cache takes %d bytes, expected at most %d", statistics.MemoryBytes, cacheBytes)
		}
	}
	for batchIndex := range batchCount {
		var writes []Write
		for index := range rowsPerBatch {
			writes = append(writes, Write{Key: formatShortKey(index*batchCount + batchIndex), Value: make([]byte, 32), IsInsertion: true})
		}
		s.Apply(writes, []byte{byte(batchIndex)})
		s.Flush()
		checkStore()
	}
	testutil.RequireNoError(t, s.Close())
	s = openCachedStore(t, disk, testDirectory, NewCache(cacheBytes))
	checkStore()
	for index := 0; index < batchCount*rowsPerBatch; index += 997 {
		if _, exists := s.Get(formatShortKey(index)); !exists {
			t.Fatalf("key %d is absent", index)
		}
	}
}
