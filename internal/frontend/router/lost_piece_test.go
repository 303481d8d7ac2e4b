package router

import (
	"math"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
)

func TestAnsweredTransactionBlocksNoKey(t *testing.T) {
	for _, isLostFirst := range []bool{true, false} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		losePiece := func() {
			f := s.flows[flowKey{Session{Number: 1}, 1}]
			s.recoverFlow(f, f.first.number+1)
			s.expectSent()
		}
		if isLostFirst {
			losePiece()
		}
		s.sent[0].done(replyOK)
		s.expectReply("MSET a 1 b 1", "+OK")
		if !isLostFirst {
			losePiece()
		}
		s.submitLines("SET a 2")
		s.expectSent("1:a=2")
	}
}

// loseFlow fails the route of partition after every request has left this node.
func (s *slotScript) loseFlow(partition placement.PartitionID) {
	s.recoverFlow(s.flows[flowKey{Session{Number: 1}, partition}], math.MaxUint64)
}

// The keys "a" and "d" are in the partition of the lost piece.
func TestCommandsBehindLostPieceRunOnceTheTransactionIsAnswered(t *testing.T) {
	for _, outcome := range []Reply{replyOK, ReplyOverloaded, NewReturnedReply(ReplyNoQuorum)} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1", "GET a")
		s.expectSent("[0:b=1]", "[1:a=1]", "1:a")
		s.loseFlow(1)
		s.submitLines("SET a 2", "SET d 3")
		s.runTick()
		s.expectSent("1:d=3")
		s.sent[0].done(outcome)
		s.expectSent("1:a", "1:a=2")
	}
}

func TestCommandsBehindLostPieceAreRefusedIfNoPieceHasAnOutcome(t *testing.T) {
	for _, endOtherPiece := range []func(*slotScript){
		func(s *slotScript) { s.loseFlow(0) },
		func(s *slotScript) { s.sent[0].done(ReplyUnknown) },
	} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		s.loseFlow(1)
		s.submitLines("SET a 2")
		endOtherPiece(s)
		s.runTick()
		s.expectSent()
		s.expectReply("SET a 2", string(replyBehindUnknown.Data))
		s.now += RequestTimeout
		s.runTick()
		s.expectReply("MSET a 1 b 1", "-UNKNOWN")
		s.submitLines("SET a 3")
		s.expectSent("1:a=3")
	}
}

func TestAnsweredTransactionReleasesNoKeyOfAnotherLostWrite(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 0", "MSET a 1 b 1")
	s.expectSent("1:a=0", "[0:b=1]", "[1:a=1]")
	s.loseFlow(1)
	s.submitLines("SET a 2")
	s.sent[1].done(replyOK)
	s.expectSent()
	s.expectReply("SET a 2", string(replyBehindUnknown.Data))
}
