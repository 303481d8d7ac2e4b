package backup

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

func TestLeadsChangeOnlyAsFarAsAComparisonContradictsThem(t *testing.T) {
	const millisecond = time.Millisecond
	var clock referenceClock
	requestTime := time.Unix(1e9, 0)
	// Each step has the bounds of each partition's clock, relative to the local one.
	for index, step := range []struct {
		bounds   [][2]time.Duration
		expected []time.Duration
	}{
		{[][2]time.Duration{{0, millisecond}, {-time.Second, time.Second}}, []time.Duration{0, 0}},
		{[][2]time.Duration{{0, 0}, {time.Hour, time.Hour + millisecond}}, []time.Duration{0, time.Hour}},
		{[][2]time.Duration{{0, 0}, {time.Hour - time.Second, time.Hour + time.Second}}, []time.Duration{0, time.Hour}},
		{[][2]time.Duration{{-time.Hour, -time.Hour}, {0, 0}}, []time.Duration{-time.Hour, 0}},
		{[][2]time.Duration{{0, 0}, {time.Hour, time.Hour}, {time.Hour, time.Hour}}, []time.Duration{-time.Hour, 0, 0}},
		{[][2]time.Duration{{0, 0}, {0, 0}, {0, 0}}, []time.Duration{0, 0, 0}},
	} {
		clocks := admin.PartitionClocks{}
		for id, bounds := range step.bounds {
			clocks[slotmap.PartitionID(id)] = admin.ClockBounds{Earliest: requestTime.Add(bounds[0]), Latest: requestTime.Add(bounds[1])}
		}
		clock.updateLeads(clocks, requestTime)
		for id, expected := range step.expected {
			if lead := clock.getLead(slotmap.PartitionID(id)); lead != expected {
				t.Errorf("step %d: partition %d has the lead %v; expected %v", index, id, lead, expected)
			}
		}
	}
}
