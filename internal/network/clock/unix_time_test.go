package clock

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestUnixTimeIsUnknownWhileTheIntervalIsOpen(t *testing.T) {
	for name, test := range map[string]struct {
		interval order.Interval
		expected order.Timestamp
	}{
		"closed":       {order.Interval{Earliest: 10, Latest: 20, WallTime: 90, UnixOffset: 5}, 25},
		"wide":         {order.Interval{Earliest: 10, Latest: 90, WallTime: 90, Uptime: order.Uptime{Process: 1}}, 0},
		"no upper end": {order.Interval{Earliest: 10, WallTime: 90}, 0},
	} {
		if actual := estimateUnixTime(test.interval); actual != test.expected {
			t.Errorf("%s: the Unix time is %d; expected %d", name, actual, test.expected)
		}
	}
}
