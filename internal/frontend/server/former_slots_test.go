package server

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
)

func TestSubstituteAcceptsOnlyConnectionsThatMayHaveItsTopology(t *testing.T) {
	const slot, outageDuration = slotmap.SlotCount - 1, 5 * time.Second
	layout, outageEnd := newShardedLayout(transporttest.NewConfig(1, 2)), time.Now()
	outageLayout := layout
	outageLayout.Unserved = []placement.PartitionID{1}
	var duringOutage *siteView
	afterOutage := layout.buildView(0)
	for range 10 {
		outageEnd, duringOutage = outageEnd.Add(time.Hour), outageLayout.buildView(0)
		duringOutage.inheritSlots(afterOutage, outageEnd.Add(-outageDuration))
		afterOutage = layout.buildView(0)
		afterOutage.inheritSlots(duringOutage, outageEnd)
	}
	if count := len(afterOutage.formerSlots); count != 1 {
		t.Errorf("formerSlots has %d elements after equal outages, expected 1", count)
	}
	for name, test := range map[string]struct {
		libraryName  string
		hasMisrouted bool
		connectDelay time.Duration // after outageEnd
		expected     [3]bool       // during the outage, and just before and at formerSlotRetention after it
	}{
		"open connection":       {"", false, -time.Minute, [3]bool{true, true, false}},
		"early connection":      {"", false, outageDuration - 1, [3]bool{true, true, false}},
		"late connection":       {"", false, outageDuration, [3]bool{true, false, false}},
		"misrouting connection": {"", true, -time.Minute, [3]bool{}},
		"valkey-glide":          {"GlideJS", true, -time.Minute, [3]bool{}},
		"node-redis":            {"node-redis", false, -time.Minute, [3]bool{true, true, true}},
		"late node-redis":       {"node-redis", false, outageDuration, [3]bool{true, false, false}},
		"misrouting node-redis": {"node-redis", true, -time.Minute, [3]bool{}},
	} {
		c := &connection{identity: identity{libraryName: test.libraryName}, hasMisrouted: test.hasMisrouted, startTime: outageEnd.Add(test.connectDelay)}
		isAccepted := func(view *siteView, delay time.Duration) bool {
			return c.acceptsSlot(view, slot, func() time.Time { return outageEnd.Add(delay) })
		}
		actual := [3]bool{isAccepted(duringOutage, -1), isAccepted(afterOutage, formerSlotRetention-1), isAccepted(afterOutage, formerSlotRetention)}
		if actual != test.expected {
			t.Errorf("%s: acceptsSlot returns %v, expected %v", name, actual, test.expected)
		}
	}
}
