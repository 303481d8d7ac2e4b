package router

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/slotmap"
)

func TestDeadNodeIsInterruptedForRouterThatNeverSawItServe(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		s := startSimulation(t, isOnDemand)
		expectInterrupted := func(expected ...slotmap.PartitionID) {
			t.Helper()
			s.nodes[0].core.probeSite()
			for _, duration := range []time.Duration{time.Second, 2 * linkIdleTimeout} {
				s.runFor(duration)
				if actual := s.nodes[0].core.listInterruptedPartitions(); !slices.Equal(actual, expected) {
					t.Errorf("isOnDemand %v: partitions %v are interrupted after %v; expected %v", isOnDemand, actual, duration, expected)
				}
			}
		}
		s.killNode(s.nodes[1])
		expectInterrupted(1)
		s.startNode(s.nodes[1])
		expectInterrupted()
	}
}
