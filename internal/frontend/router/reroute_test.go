package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// returnPending has node return the operation at index of those that it has not answered, which then has no effect there.
func (s *simulation) returnPending(node *simulatedNode, index int) {
	pending := &node.pendingReplies[index]
	if returned := s.calls[string(pending.reply.Data)]; returned != nil && len(returned.replicas) == 1 && returned.replicas[0] == node.id {
		returned.replicas, pending.reply = nil, operation.NewReturnedReply(operation.ReplyNoQuorum)
	}
}

func TestReturnedRequestsRunAtAnotherSiteInOrder(t *testing.T) {
	for origin := range 2 { // The replica is at node 1.
		s := newSimulation(t)
		first, second := s.submitOperation(s.nodes[origin], 1, command.KindWrite, 1), s.submitOperation(s.nodes[origin], 1, command.KindRead, 1)
		s.runFor(replicaLatency / 2)
		s.nodes[1].isServing = false
		s.returnPending(s.nodes[1], 0)
		s.returnPending(s.nodes[1], 1)
		s.expectOutcome(first, nil, time.Second, 5)
		s.expectOutcome(second, nil, time.Second, 5)
		if second.arrivalIndex < first.arrivalIndex {
			t.Errorf("origin %d: the read ran before the write that precedes it", origin)
		}
	}
}

// The requests arrive at relay after it has lost its site's replica, and before origin has learned of that.
func TestFallbackRouteWithOutdatedAdvertisementRunsAtAnotherSite(t *testing.T) {
	const relay, nearest, farthest = 4, 5, 3
	for _, isKilled := range []bool{false, true} {
		s := newSimulation(t)
		s.nodes[1].isServing = false
		s.runFor(2 * tickInterval)
		s.expectOutcome(s.submitWrite(1), nil, time.Second, nearest)
		if s.nodes[nearest].isPaused = true; isKilled {
			s.killNode(s.nodes[nearest])
		}
		for s.nodes[relay].core.getLink(nearest).isReachable {
			s.runFor(simulatedStep)
		}
		write, read := s.submitWrite(1), s.submitRead(1)
		s.expectOutcome(write, nil, time.Second, farthest)
		s.expectOutcome(read, nil, time.Second, farthest)
		if read.arrivalIndex < write.arrivalIndex {
			t.Errorf("isKilled is %t: the read ran before the write that precedes it", isKilled)
		}
	}
}

func TestReturnedWriteIsRefusedOnceALaterWriteOfItsKeyHasRun(t *testing.T) {
	s := newSimulation(t)
	overtaken, otherKey, later := s.submitWrite(1), s.submitWrite(2), s.submitWrite(1)
	s.runFor(replicaLatency / 2)
	s.returnPending(s.nodes[1], 0)
	s.returnPending(s.nodes[1], 1)
	s.expectOutcome(overtaken, operation.ReplyNoQuorum.Data, time.Second)
	s.expectOutcome(otherKey, nil, time.Second, 1)
	s.expectOutcome(later, nil, time.Second, 1)
}

func TestReturnedWriteRunsAfterLaterStaleReadOfItsKey(t *testing.T) {
	s := newSimulation(t)
	write, staleRead := s.submitWrite(1), s.submitOperation(s.nodes[0], 1, command.KindStaleRead, 1)
	s.runFor(replicaLatency / 2)
	s.nodes[1].isServing = false
	s.returnPending(s.nodes[1], 0)
	s.expectOutcome(staleRead, nil, time.Second, 1)
	s.expectOutcome(write, nil, time.Second, 5)
}

func TestReturnedWriteIsRefusedBehindAnUnknownWrite(t *testing.T) {
	s := newSimulation(t)
	unknown, returned := s.submitWrite(1), s.submitWrite(1)
	s.runFor(replicaLatency / 2)
	s.nodes[1].pendingReplies[0].reply = operation.ReplyUnknown
	s.returnPending(s.nodes[1], 1)
	s.expectOutcome(unknown, operation.ReplyUnknown.Data, time.Second, 1)
	s.expectOutcome(returned, operation.ReplyBehindUnknown.Data, time.Second)
}

func TestReturnedWriteIsRefusedIfNoReplicaServes(t *testing.T) {
	s := newSimulation(t)
	write := s.submitWrite(1)
	s.runFor(2 * simulatedStep)
	for _, node := range s.nodes {
		node.isServing = false
	}
	s.returnPending(s.nodes[1], 0)
	s.nodes[1].pendingReplies[0].dueTime += 2 * tickInterval
	s.expectOutcome(write, operation.ReplyNoQuorum.Data, replyLimit)
}

func TestReturnedWritesRunOnceAndInOrderDuringRandomFaults(t *testing.T) {
	reroutedCount := 0
	for seed := range uint64(40) {
		s, random := newSimulation(t), rand.New(rand.NewPCG(seed, 0))
		var writes []*call
		wasReturned := map[*call]bool{}
		for range 2000 {
			if random.IntN(16) == 0 {
				s.injectRandomFault(random)
			}
			if node := s.nodes[random.IntN(nodeCount)]; len(node.pendingReplies) > 0 && random.IntN(4) == 0 {
				for index := random.IntN(len(node.pendingReplies)); index < len(node.pendingReplies); index++ {
					wasReturned[s.calls[string(node.pendingReplies[index].reply.Data)]] = true
					s.returnPending(node, index)
				}
			}
			writes = append(writes, s.submitWrite(order.KeyHash(random.IntN(8))))
			s.runFor(simulatedStep)
		}
		s.runFor(replyLimit)
		lastArrivalIndexes := map[order.KeyHash]int{}
		for _, write := range writes {
			if checkCall(t, seed, write); !write.isSuccessful() {
				continue
			}
			key := write.operation.Keys[0]
			if write.arrivalIndex < lastArrivalIndexes[key] {
				t.Fatalf("seed %d: write %q ran before an earlier one on its key", seed, write.operation.Payload)
			}
			if lastArrivalIndexes[key] = write.arrivalIndex; wasReturned[write] {
				reroutedCount++
			}
		}
	}
	if reroutedCount == 0 {
		t.Error("no returned write succeeded")
	}
}

func TestLateReturnedWriteKeepsItsRefusalAndStartsNoThrottle(t *testing.T) {
	const startTimeout = operation.RequestTimeout - operation.MinExecutionTime
	for _, returnDelay := range []time.Duration{startTimeout - tickInterval, startTimeout + tickInterval, operation.RequestTimeout - 2*tickInterval} {
		s := newSimulation(t)
		write := s.submitWrite(1)
		s.runFor(replicaLatency / 2)
		s.nodes[1].isServing = false
		s.returnPending(s.nodes[1], 0)
		s.nodes[1].pendingReplies[0].dueTime = write.submitTime + returnDelay
		s.expectOutcome(write, operation.ReplyNoQuorum.Data, replyLimit)
		if len(s.nodes[0].core.throttles) > 0 {
			t.Errorf("a write that is returned after %v starts a throttle", returnDelay)
		}
	}
}

func TestStaleReadBehindReturnedWriteRunsIfNoReplicaServes(t *testing.T) {
	for _, hasUndecidedWrite := range []bool{false, true} {
		s := newSimulation(t)
		for _, node := range s.nodes {
			node.isServing = false
		}
		s.runFor(time.Second)
		write := s.submitWrite(1)
		if hasUndecidedWrite {
			s.submitWrite(2)
		}
		s.runFor(replicaLatency / 2)
		s.returnPending(s.nodes[1], 0)
		s.nodes[1].pendingReplies = s.nodes[1].pendingReplies[:1]
		s.nodes[1].pendingReplies[0].dueTime = s.now
		s.runFor(2 * simulatedStep)
		s.expectOutcome(s.submitOperation(s.nodes[0], 1, command.KindStaleRead, 1), nil, replyLimit, 1)
		s.expectOutcome(write, operation.ReplyNoQuorum.Data, replyLimit)
	}
}
