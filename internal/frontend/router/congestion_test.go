package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/operation"
)

var saturatedCapacity = transport.Capacity{IsSaturated: true, WasSaturated: true}

// startFallbackRoute returns a simulation in which node 0 reaches the replica of node 5 through node 4.
func startFallbackRoute(t *testing.T) *simulation {
	t.Helper()
	s := newSimulation(t)
	s.nodes[1].isServing = false
	s.runFor(300 * time.Millisecond)
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
	return s
}

func (s *simulation) setCapacity(node config.NodeID, capacity transport.Capacity) {
	for _, l := range s.nodes[node].core.remoteLinks {
		l.congestion.recordCapacity(s.nodes[node].core.now, capacity, 0)
	}
}

// countSuccesses submits count writes at once, spread over sessionCount sessions. Each must succeed or be refused.
func (s *simulation) countSuccesses(count, sessionCount int) (successCount int) {
	var writes []*call
	for index := range count {
		writes = append(writes, s.submitOperation(s.nodes[0], uint64(100+index%sessionCount), command.KindWrite, 1))
	}
	s.runFor(time.Second)
	for _, write := range writes {
		if write.isSuccessful() {
			successCount++
		} else if !bytes.Equal(write.reply, operation.ReplyOverloaded.Data) || len(write.replicas) > 0 {
			s.t.Fatalf("a write got %q and reached the replicas %v; expected a success, or %q and none", write.reply, write.replicas, operation.ReplyOverloaded.Data)
		}
	}
	return successCount
}

func TestSaturatedLinkRefusesMostOfABurstAtEitherEnd(t *testing.T) {
	const burstCount = 5000
	for _, end := range []config.NodeID{0, 4} {
		s := startFallbackRoute(t)
		s.setCapacity(end, saturatedCapacity)
		if count := s.countSuccesses(burstCount, 1); count == 0 || count > burstCount/10 {
			t.Errorf("node %d: %d writes of a burst of %d succeeded; expected some, and at most a tenth", end, count, burstCount)
		}
		s.setCapacity(end, transport.Capacity{})
		if count := s.countSuccesses(burstCount, 1); count != burstCount {
			t.Errorf("node %d: %d of %d writes succeeded after the congestion", end, count, burstCount)
		}
	}
}

func TestLightFlowsShareALimitOnASaturatedLink(t *testing.T) {
	s := startFallbackRoute(t)
	s.setCapacity(0, saturatedCapacity)
	if count := s.countSuccesses(5000, 5000); count == 0 || count > 500 {
		t.Errorf("the writes of %d of 5000 sessions succeeded; expected some, and at most 500", count)
	}
	if count := s.countSuccesses(8, 2); count != 8 {
		t.Errorf("%d of 8 writes succeeded a second later", count)
	}
}

func TestCongestedLinkCarriesItsBudget(t *testing.T) {
	s := startFallbackRoute(t)
	s.setCapacity(0, transport.Capacity{Budget: 100_000, WasSaturated: true})
	if count := s.countSuccesses(10_000, 1); count < 1000 || count > 9000 {
		t.Errorf("%d of 10000 writes succeeded; expected those that fit 100 kB", count)
	}
}

func TestSaturatedLinkCarriesHalfOfItsRate(t *testing.T) {
	for _, end := range []config.NodeID{0, 4} {
		s := startFallbackRoute(t)
		s.setCapacity(end, transport.Capacity{IsSaturated: true, WasSaturated: true, BytesPerSecond: 1_000_000})
		if count := s.countSuccesses(500, 1); count != 500 {
			t.Errorf("node %d: %d of 500 writes succeeded; expected all, since they fit 50 kB", end, count)
		}
	}
}

func TestBusyFallbackRouteMovesToANearerSiteThatServesLater(t *testing.T) {
	const sessionCount = 50
	s := newSimulation(t)
	s.nodes[1].isServing, s.nodes[5].isServing = false, false
	s.runFor(300 * time.Millisecond)
	var writes []*call
	for step := range 400 {
		s.nodes[5].isServing = step >= 50
		for session := range uint64(sessionCount) {
			writes = append(writes, s.submitOperation(s.nodes[0], session, command.KindWrite, 1))
		}
		s.runFor(simulatedStep)
	}
	s.runFor(time.Second)
	lateCounts := map[config.NodeID]int{}
	for index, write := range writes {
		if !write.isSuccessful() || index >= sessionCount && write.arrivalIndex < writes[index-sessionCount].arrivalIndex {
			t.Fatalf("write %d got %q, or overtook the previous one of its session", index, write.reply)
		}
		if index >= len(writes)*3/4 {
			lateCounts[write.replicas[0]]++
		}
	}
	if lateCounts[5] != len(writes)/4 {
		t.Errorf("the last writes by replica are %v; expected all at node 5", lateCounts)
	}
}
