package offheap

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// A region whose parts have different flags cannot merge with its neighbors, so a large cache would exceed vm.max_map_count.
func TestHugePageDoesNotSplitItsRegion(t *testing.T) {
	m := Map(HugePageSize, true)
	defer m.Unmap()
	content, err := os.ReadFile("/proc/self/maps")
	testutil.RequireNoError(t, err)
	regionStart := uintptr(unsafe.Pointer(&m.region[0]))
	for line := range strings.Lines(string(content)) {
		var start, end uintptr
		_, err := fmt.Sscanf(line, "%x-%x", &start, &end)
		testutil.RequireNoError(t, err)
		if start <= regionStart && regionStart+uintptr(len(m.region)) <= end {
			return
		}
	}
	t.Errorf("no single entry of /proc/self/maps covers the %d bytes at %#x", len(m.region), regionStart)
}
