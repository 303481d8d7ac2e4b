package router

import (
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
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
	s.expectOutcome(write, ReplyUnknown.Data, 0, 1)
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
	for ; s.now < write.replyTime+RequestTimeout; s.runFor(simulatedStep) {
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
		if s.expectOutcome(write, ReplyUnknown.Data, replyLimit, 5); write.canStartAttempt() {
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
	if s.expectOutcome(write, ReplyUnknown.Data, replyLimit, 1); write.canStartAttempt() {
		t.Error("the replica may still propose the write")
	}
}

func TestKeyOfLostWriteIsBlockedUntilItsReply(t *testing.T) {
	s, write := startUnproposedWrite(t)
	s.nodes[0].core.changeConnection(1, false)
	for write.reply == nil {
		s.expectOutcome(s.submitWrite(1), replyBehindUnknown.Data, simulatedStep)
	}
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 5)
}

// A suspended machine cannot tell that its lease has ended until the sender's next message.
func TestLeaseEndsByUnknownReplyIfItsClockStandsStill(t *testing.T) {
	s, write := startUnproposedWrite(t)
	suspended, suspendTime := s.nodes[1], s.now
	suspended.isPaused = true
	s.runUntilUnknown(write)
	suspended.isPaused, suspended.startTime = false, suspended.startTime+s.now-suspendTime
	canStartAtResumption := write.canStartAttempt()
	if s.runFor(2 * simulatedStep); write.canStartAttempt() {
		t.Error("the replica may still propose the write after the sender's next message")
	}
	knownissue.ExpectFailure(t, func() error {
		if canStartAtResumption {
			return errors.New("the replica may propose the write after its -UNKNOWN, before the sender's next message")
		}
		return nil
	})
}
