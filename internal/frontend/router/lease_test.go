package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

// startUnproposedWrite returns a write of node 0 that waits at the replica of node 1.
func startUnproposedWrite(t *testing.T) (*simulation, *call) {
	s := newSimulation(t)
	s.nodes[1].isSilent = true
	write := s.submitWrite(1)
	s.runFor(2 * simulatedStep)
	return s, write
}

func (s *simulation) runUntilUnknown(write *call) {
	for write.reply == nil {
		s.runFor(simulatedStep)
	}
	s.expectOutcome(write, operation.ReplyUnknown.Data, 0, 1)
}

func TestAwaitedWriteIsNeverAbandoned(t *testing.T) {
	for _, isFallbackRoute := range []bool{false, true} {
		s := newSimulation(t)
		s.nodes[1].isServing = !isFallbackRoute
		s.runFor(time.Second)
		for _, node := range s.nodes {
			node.isSilent = true
		}
		write := s.submitWrite(1)
		for s.runFor(500 * time.Millisecond); write.reply == nil; s.runFor(simulatedStep) {
			if write.isAbandoned() {
				t.Fatalf("the write counts as abandoned at nodes %v after %v, before its reply", write.replicas, s.now-write.submitTime)
			}
		}
	}
}

func TestWriteAtPausedNodeIsAbandonedFromItsUnknownReplyOn(t *testing.T) {
	s, write := startUnproposedWrite(t)
	s.nodes[1].isPaused = true
	s.runUntilUnknown(write)
	s.nodes[1].isPaused = false
	for ; s.now < write.replyTime+operation.RequestTimeout; s.runFor(simulatedStep) {
		if !write.isAbandoned() {
			t.Fatalf("the replica may propose the write %v after its -UNKNOWN", s.now-write.replyTime)
		}
	}
	later := s.submitWrite(1)
	if s.runFor(2 * simulatedStep); later.isAbandoned() {
		t.Error("a write after the pause counts as abandoned")
	}
}

func TestUnknownWriteIsNotProposedAfterOneSidedDisconnection(t *testing.T) {
	s, write := startUnproposedWrite(t)
	s.nodes[0].core.changeConnection(1, false)
	s.runUntilUnknown(write)
	if !write.isAbandoned() {
		t.Error("the replica may still propose the write, after any that follows its -UNKNOWN")
	}
}

// The write passes from node 0 through node 4 to the replica of node 5.
func TestUnknownWriteIsNotProposedAfterDisconnectionOfEitherHop(t *testing.T) {
	for _, hop := range [][2]config.NodeID{{0, 4}, {4, 5}} {
		s := newSimulation(t)
		s.nodes[1].isServing, s.nodes[5].isSilent = false, true
		s.runFor(time.Second)
		write := s.submitWrite(1)
		s.runFor(tickInterval)
		s.nodes[hop[0]].core.changeConnection(hop[1], false)
		if s.expectOutcome(write, operation.ReplyUnknown.Data, replyLimit, 5); write.canStartAttempt() {
			t.Errorf("hop %v: the replica may still propose the write", hop)
		}
	}
}

func TestUnknownReplyWaitsForTheDeadlineAtARemoteReplica(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isServing, s.nodes[5].isSilent = false, true
	s.runFor(time.Second)
	write := s.submitOperation(s.nodes[1], 1, command.KindWrite, 1)
	s.runFor(tickInterval)
	s.killNode(s.nodes[5])
	s.expectUnknownAtDeadline(write, 5)
}

// Each message takes longer than the measured round trip, which is zero inside a site.
func TestReplicaDeadlinePrecedesUnknownReplyOnDelayedLink(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isSilent, s.nodes[1].inbound[0].extraDelay = true, 3*tickInterval
	s.killNode(s.nodes[0])
	s.startNode(s.nodes[0])
	s.runFor(2 * time.Second)
	write := s.submitWrite(1)
	if s.expectOutcome(write, operation.ReplyUnknown.Data, replyLimit, 1); write.canStartAttempt() {
		t.Error("the replica may still propose the write")
	}
}

func TestKeyOfLostWriteIsBlockedUntilItsReply(t *testing.T) {
	s, write := startUnproposedWrite(t)
	s.nodes[0].core.changeConnection(1, false)
	for write.reply == nil {
		s.expectOutcome(s.submitWrite(1), operation.ReplyBehindUnknown.Data, simulatedStep)
	}
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
}

// freezeUntilUnknown stops all clocks of node until write has got -UNKNOWN.
func (s *simulation) freezeUntilUnknown(node *simulatedNode, write *call) {
	freezeTime := s.now
	for node.isPaused = true; write.reply == nil; {
		s.runFor(simulatedStep)
	}
	node.isPaused, node.startTime = false, node.startTime+s.now-freezeTime
	if !bytes.Equal(write.reply, operation.ReplyUnknown.Data) {
		s.t.Fatalf("the write has the reply %q; expected -UNKNOWN", write.reply)
	}
}

// Until the protocol clock steps, it has stood still too, so an attempt has a timestamp before the deadline.
func TestLeaseEndsByUnknownReplyIfItsClockStandsStill(t *testing.T) {
	for _, hasStep := range []bool{false, true} {
		s, write := startUnproposedWrite(t)
		s.freezeUntilUnknown(s.nodes[1], write)
		if hasStep {
			if s.nodes[1].clockStepCount++; write.canStartAttempt() {
				t.Error("the replica may propose the write with a timestamp after its -UNKNOWN, before the sender's next message")
			}
		}
		if s.runFor(2 * simulatedStep); write.canStartAttempt() {
			t.Error("the replica may still propose the write after the sender's next message")
		}
	}
}

// The simulation fails at the arrival of a write that may be proposed after its -UNKNOWN.
func TestWriteThatIsReadAfterFreezeAndClockStepIsAbandoned(t *testing.T) {
	s := newSimulation(t)
	frozen := s.nodes[1]
	frozen.isSilent, frozen.isPaused = true, true
	write := s.submitWrite(1)
	s.runFor(2 * simulatedStep)
	frozen.inbound[0].extraDelay = 2 * operation.RequestTimeout // The sender's later messages would end the lease too.
	s.freezeUntilUnknown(frozen, write)
	frozen.clockStepCount++
	if s.runFor(simulatedStep); len(write.replicas) != 1 {
		t.Errorf("the write arrived at nodes %v; expected node 1", write.replicas)
	}
	frozen.inbound[0].extraDelay = 0
	s.runFor(3 * operation.RequestTimeout)
	later := s.submitWrite(1)
	if s.runFor(2 * simulatedStep); later.isAbandoned() {
		t.Error("a write after the step counts as abandoned")
	}
}

// startSilentFallbackRoute makes writes pass from node 0 through node 4 to the replica of node 5, which does not reply.
func startSilentFallbackRoute(t *testing.T) (_ *simulation, middle *simulatedNode) {
	s := newSimulation(t)
	s.nodes[1].isServing, s.nodes[5].isSilent = false, true
	s.runFor(time.Second)
	return s, s.nodes[4]
}

// The middle node hears node 5 again before it reads the write.
func TestWriteIsNotPassedOnAfterFreezeBeyondItsUnknownReply(t *testing.T) {
	for _, isReplicaRestarted := range []bool{false, true} {
		s, frozen := startSilentFallbackRoute(t)
		frozen.inbound[0].isStalled = true
		write := s.submitWrite(1)
		if s.freezeUntilUnknown(frozen, write); isReplicaRestarted {
			s.killNode(s.nodes[5])
			s.startNode(s.nodes[5])
		}
		frozen.clockStepCount++
		s.runFor(3 * tickInterval)
		frozen.inbound[0].isStalled = false
		if s.runFor(4 * simulatedStep); write.canStartAttempt != nil && write.canStartAttempt() {
			t.Error("the replica may propose the write after its -UNKNOWN")
		}
		s.runFor(operation.RequestTimeout)
		s.nodes[5].isSilent = false
		s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
	}
}

// The freeze is shorter than each lease, and the write is in the outbox of the middle node.
func TestQueuedWriteKeepsItsDeadlineAcrossFreeze(t *testing.T) {
	const freezeDuration = 4 * tickInterval
	s, frozen := startSilentFallbackRoute(t)
	s.nodes[5].inbound[frozen.id].isFull = true
	write := s.submitWrite(1)
	s.runFor(getDelay(0, frozen.id) + 2*simulatedStep)
	frozen.isPaused = true
	s.runFor(freezeDuration)
	frozen.isPaused, frozen.startTime, s.nodes[5].inbound[frozen.id].isFull = false, frozen.startTime+freezeDuration, false
	if s.expectOutcome(write, operation.ReplyUnknown.Data, replyLimit, 5); write.canStartAttempt() {
		t.Error("the replica may propose the write after its -UNKNOWN")
	}
}
