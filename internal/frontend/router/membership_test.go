package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// placePartition makes one node believe that replicaNodes hold the tests' partition. A node that it names
// has a local replica.
func (s *simulation) placePartition(node *simulatedNode, replicaNodes ...config.NodeID) {
	nodeMap := placement.Build(s.cluster, []config.NodeID{0, 1, 2, 3, 4, 5},
		[]placement.Assignment{{ID: 0, Nodes: []config.NodeID{0, 2, 4}}, {ID: 1, Nodes: replicaNodes}})
	locals := map[placement.PartitionID]Local{}
	for _, partition := range nodeMap.GetPartitions(node.id) {
		locals[partition] = node
	}
	node.core.reconfigure(s.cluster, nodeMap, locals)
	s.applyOnDemand(node.core)
	for _, l := range node.core.links {
		if peer := s.nodes[l.peer]; peer.core != nil && !l.isConnected && !l.isOnDemand {
			node.core.changeConnection(peer.id, true)
			peer.core.changeConnection(node.id, true)
		}
	}
}

func TestMovedReplicaGetsRequestsAfterOutstandingOnesAreAnswered(t *testing.T) {
	s := newSimulation(t)
	first := s.submitWrite(1)
	s.runFor(2 * simulatedStep)
	for _, node := range s.nodes {
		s.placePartition(node, 0, 3, 5)
	}
	second := s.submitWrite(1)
	s.expectOutcome(first, nil, time.Second, 1)
	s.expectOutcome(second, nil, time.Second, 0)
	if second.arrivalTime < first.replyTime {
		t.Errorf("second write arrived at %v; the first was answered at %v", second.arrivalTime, first.replyTime)
	}
}

func TestRequestOutstandingAtFormerPeerIsAnswered(t *testing.T) {
	s := newSimulation(t)
	origin := s.nodes[1]
	origin.isServing = false
	rerouted := s.submitOperation(origin, 1, command.KindWrite, 1)
	s.runFor(2 * simulatedStep)
	for _, node := range s.nodes {
		s.placePartition(node, 0, 3, 5)
	}
	s.expectOutcome(rerouted, nil, time.Second, 5)
	s.expectOutcome(s.submitOperation(origin, 1, command.KindWrite, 1), nil, time.Second, 0)
}

func TestNodesThatEachNameTheOtherDoNotForwardInLoop(t *testing.T) {
	s := newSimulation(t)
	s.placePartition(s.nodes[1], 0, 3, 5)
	s.expectOutcome(s.submitWrite(1), operation.ReplyNoQuorum.Data, 3*simulatedStep)
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
}

func TestInvariantsHoldWhileNodesDisagreeAboutPlacement(t *testing.T) {
	testutil.SkipIfShort(t)
	checkRandomFaults(t, false, nodeCount, func(s *simulation, random *rand.Rand) {
		s.injectRandomFault(random)
		if node := s.nodes[random.IntN(nodeCount)]; node.core != nil {
			s.placePartition(node, config.NodeID(random.IntN(2)), config.NodeID(2+random.IntN(2)), config.NodeID(4+random.IntN(2)))
		}
	})
}
