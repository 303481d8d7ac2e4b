package router

import (
	"errors"
	"testing"
	"time"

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
	for ; s.now < write.submitTime+RequestTimeout; s.runFor(simulatedStep) {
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
	knownissue.ExpectFailure(t, func() error {
		if !write.isAbandoned() {
			return errors.New("the replica may still propose the write, after any that follows its -UNKNOWN")
		}
		return nil
	})
}
