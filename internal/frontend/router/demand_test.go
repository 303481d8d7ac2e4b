package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (s *simulation) expectSilenceInsideSites() {
	s.t.Helper()
	clear(s.messageCounts[:])
	s.runFor(3 * time.Second)
	for id := range nodeCount {
		if count := s.messageCounts[id][id^1]; count > 0 {
			s.t.Fatalf("node %d sent %d messages on an unused link", id, count)
		}
	}
}

func TestOnDemandLinkIsSilentUnlessUsed(t *testing.T) {
	s := startSimulation(t, true)
	for range 2 {
		s.expectSilenceInsideSites()
		s.expectOutcome(s.submitWrite(1), nil, replicaLatency+tickInterval, 1)
		s.runFor(linkIdleTimeout + time.Second)
	}
}

func TestRequestReachesOwnSiteAtAnyTimeAroundIdleTimeout(t *testing.T) {
	s := startSimulation(t, true)
	for gap := linkIdleTimeout - tickInterval; gap < linkIdleTimeout+time.Second; gap += 3 * simulatedStep {
		write := s.submitWrite(1)
		s.expectOutcome(write, nil, replicaLatency+tickInterval, 1)
		s.runFor(write.submitTime + gap - s.now)
	}
}

func TestFallbackRouteOpensLinksAtOtherSitesAndSkipsFailedReplica(t *testing.T) {
	for name, stopReplica := range map[string]func(*simulation, *simulatedNode){
		"killed":      (*simulation).killNode,
		"paused":      func(_ *simulation, node *simulatedNode) { node.isPaused = true },
		"not serving": func(_ *simulation, node *simulatedNode) { node.isServing = false },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, true)
			stopReplica(s, s.nodes[1])
			stopReplica(s, s.nodes[5])
			s.runFor(tickInterval)
			s.expectOutcome(s.submitWrite(1), nil, time.Second, 3)
			s.expectOutcome(s.submitWrite(1), nil, 300*time.Millisecond, 3)
		})
	}
}

func TestOnDemandLinksKeepInvariantsDuringFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	checkRandomFaults(t, true, 3, (*simulation).injectRandomFault)
}

func TestRefusedConnectionEndsWaitForOnDemandLink(t *testing.T) {
	s := startSimulation(t, true)
	s.killNode(s.nodes[1])
	s.expectOutcome(s.submitWrite(1), nil, openTimeout, 5)
}

func TestLargeSiteConnectsOnlyTheNodesThatForward(t *testing.T) {
	const nodesPerSite = 17
	routers := startRouters(t, transporttest.NewNetwork(t, 1, nodesPerSite, 0), &echoLocal{})
	for origin, slot := range map[int]uint16{0: testSlot, nodesPerSite - 2: 0} {
		// A refusal is possible only on a stalled machine, and is safe to retry.
		testutil.WaitUntil(t, "the forwarded operation succeeds", func() bool {
			replies := make(chan []byte, 1)
			routers[origin].Submit(1, command.Operation{Kind: command.KindRead, Slot: slot, Payload: []byte("echo")}, func(reply []byte) { replies <- reply })
			return string(testutil.ReceiveValue(t, replies)) == "echo"
		})
	}
	for peer := range config.NodeID(nodesPerSite) {
		if routers[1].transport.IsConnected(peer) {
			t.Errorf("node 1 is connected to node %d, though neither forwarded to the other", peer)
		}
	}
}

func TestIdleNodeSendsFewHeartbeatsAndStaysReachable(t *testing.T) {
	s := newSimulation(t)
	s.runFor(linkIdleTimeout)
	clear(s.messageCounts[:])
	s.runFor(10 * idleHeartbeatInterval)
	if count := s.messageCounts[1][0]; count != 10 {
		t.Errorf("an idle node sent %d heartbeats; expected 10", count)
	}
	s.expectOutcome(s.submitWrite(1), nil, replicaLatency+4*simulatedStep, 1)
}
