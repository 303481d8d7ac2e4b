package statemachine

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestScanPageReadsFewLongValues(t *testing.T) {
	const maxKeyCount = 10
	d, _ := newEvictedDriver(t)
	reply, _ := d.Read(order.NewInstant(d.position.Timestamp), compileLine(t, "SCAN 0 COUNT 1000").Payload)
	if keyCount := strings.Count(string(reply), "{k}"); keyCount == 0 || keyCount > maxKeyCount {
		t.Errorf("the page has %d of %d keys with long values, expected 1 to %d", keyCount, evictedValueCount, maxKeyCount)
	}
}
