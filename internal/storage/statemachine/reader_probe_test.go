package statemachine

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The background reader has no page rows, which a blocked client's probe of a long key needs.
func TestOnlyStaleGetIsReadInBackground(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	key, slot := "{s}"+strings.Repeat("k", 2100), slotmap.GetSlot([]byte("s"))
	slots := slotmap.Table{{First: slot, Last: slot, Version: 1}}
	for prefix, expected := range map[string]bool{"STALEGET ": true, "LLEN ": false, "XLEN ": false, "GET ": false} {
		if isStarted := d.ReadInBackground(d.position, order.Interval{}, compileLine(t, prefix+key).Payload, slots, func([]byte) {}); isStarted != expected {
			t.Errorf("for %s, isStarted is %t, expected %t", prefix, isStarted, expected)
		}
	}
}
