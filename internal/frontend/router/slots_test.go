package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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

func TestReturnOfNodeBehindOnDemandLinkIsSeenWithoutRequests(t *testing.T) {
	s := startSimulation(t, true)
	expectInterrupted := func(expected ...slotmap.PartitionID) {
		t.Helper()
		var actual []slotmap.PartitionID
		for range 2 * linkIdleTimeout / time.Second {
			s.runFor(time.Second)
			actual = s.nodes[0].core.listInterruptedPartitions()
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("partitions %v are interrupted; expected %v", actual, expected)
		}
	}
	s.killNode(s.nodes[1])
	s.nodes[0].core.probeSite()
	expectInterrupted(1)
	s.startNode(s.nodes[1])
	expectInterrupted()
	if c := s.nodes[0].core; c.isInUse(c.ownSiteRoutes[1].link) {
		t.Error("the link stays in use although its partition serves")
	}
}

func TestFirstTopologyOmitsDeadNodeBehindOnDemandLink(t *testing.T) {
	checkFirstTopology := func(isOnDemand bool) error {
		const downtime = 2 * linkIdleTimeout
		s := startSimulation(t, isOnDemand)
		s.killNode(s.nodes[1])
		for range downtime / time.Second {
			s.runFor(time.Second)
			s.nodes[0].core.listInterruptedPartitions() // A node polls this without any request.
		}
		for duration := time.Duration(0); s.nodes[0].core.probeSite(); duration += tickInterval { // The reply waits likewise.
			if duration >= openTimeout {
				return fmt.Errorf("the probe is pending after %v", duration)
			}
			s.runFor(tickInterval)
		}
		if actual := s.nodes[0].core.listInterruptedPartitions(); !slices.Contains(actual, 1) {
			return fmt.Errorf("partitions %v are interrupted %v after node 1 was killed; expected [1]", actual, downtime)
		}
		return nil
	}
	testutil.RequireNoError(t, checkFirstTopology(false))
	testutil.RequireNoError(t, checkFirstTopology(true))
}
