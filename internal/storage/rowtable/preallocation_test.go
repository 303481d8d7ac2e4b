package rowtable

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/offheap"
)

func TestPreallocatedSegmentsStayWithinLimitAndAreReleased(t *testing.T) {
	const limitBytes, valueSize, rowCount = 96 << 20, 64 << 10, 1200
	for name, finishLoad := range map[string]func(*Table){"MarkComplete": (*Table).MarkComplete, "Clear": (*Table).Clear} {
		table := New(limitBytes)
		for index := range rowCount {
			key := strconv.Itoa(index)
			table.LoadRows([]Write{{Key: key, Value: formatValue(key, valueSize)}})
			if size := table.GetSize() + int64(table.preallocated.count)*offheap.HugePageSize; size > limitBytes {
				t.Fatalf("the table and its pool take %d bytes; expected at most %d", size, limitBytes)
			}
		}
		if count := table.preallocated.count; count == 0 || count%preallocationBatchSize == 0 {
			t.Fatalf("the pool has %d mappings; expected a partly used batch", count)
		}
		checkAccounting(t, table)
		for index := range rowCount {
			key := strconv.Itoa(index)
			if value, _, _ := table.Get(nil, []byte(key)); !bytes.Equal(value, formatValue(key, valueSize)) {
				t.Fatalf("key %s has a wrong value", key)
			}
		}
		if finishLoad(table); !table.preallocated.isEmpty() {
			t.Errorf("the pool has %d mappings after %s; expected none", table.preallocated.count, name)
		}
		table.Clear()
	}
}
