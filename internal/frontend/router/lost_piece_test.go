package router

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestAnsweredTransactionBlocksNoKey(t *testing.T) {
	for _, isLostFirst := range []bool{true, false} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		losePiece := func() {
			f := s.flows[flowKey{operation.Session{Number: 1}, 1}]
			s.recoverFlow(f, f.first.number+1)
			s.expectSent()
		}
		if isLostFirst {
			losePiece()
		}
		s.sent[0].done(replyOK)
		if !isLostFirst {
			losePiece()
		}
		s.expectReply("MSET a 1 b 1", "+OK")
		s.submitLines("SET a 2")
		s.expectSent("1:a=2")
	}
}

func TestRuleX25ResultOfATransactionWaitsForItsLastPiece(t *testing.T) {
	for _, lastReply := range []operation.Reply{replyOK, operation.ReplyUnknown} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		s.sent[0].done(replyOK)
		if s.expectReply("MSET a 1 b 1", ""); s.replies["MSET a 1 b 1"] != "" {
			t.Fatalf("the transaction has the reply %q after its first piece; expected none", s.replies["MSET a 1 b 1"])
		}
		s.sent[1].done(lastReply)
		s.expectReply("MSET a 1 b 1", "+OK")
	}
}

// loseFlow fails the route of partition after every request has left this node.
func (s *slotScript) loseFlow(partition placement.PartitionID) {
	s.recoverFlow(s.flows[flowKey{operation.Session{Number: 1}, partition}], math.MaxUint64)
}

// The keys "a" and "d" are in the partition of the lost piece.
func TestCommandsBehindLostPieceRunOnceTheTransactionIsAnswered(t *testing.T) {
	for _, outcome := range []operation.Reply{replyOK, operation.ReplyOverloaded, operation.NewReturnedReply(operation.ReplyNoQuorum)} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1", "GET a")
		s.expectSent("[0:b=1]", "[1:a=1]", "1:a")
		s.loseFlow(1)
		s.submitLines("SET a 2", "SET d 3")
		s.runTick()
		s.expectSent("1:d=3")
		s.sent[0].done(outcome)
		if outcome.Outcome == replica.OutcomeReturned {
			s.expectSent("[0:b=1]", "[1:a=1]", "1:a", "1:a=2")
		} else {
			s.expectSent("1:a", "1:a=2")
		}
	}
}

func TestCommandsBehindLostPieceAreRefusedIfNoPieceHasAnOutcome(t *testing.T) {
	for _, endOtherPiece := range []func(*slotScript){
		func(s *slotScript) { s.loseFlow(0) },
		func(s *slotScript) { s.sent[0].done(operation.ReplyUnknown) },
	} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		s.loseFlow(1)
		s.submitLines("SET a 2")
		endOtherPiece(s)
		s.runTick()
		s.expectSent()
		s.expectReply("SET a 2", string(operation.ReplyBehindUnknown.Data))
		s.now += operation.RequestTimeout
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
	s.expectReply("SET a 2", string(operation.ReplyBehindUnknown.Data))
}

// Each seed interleaves a pipeline with failures of both routes, ticks and replies. No slot moves.
func TestRefusalsAfterLostPiecesNameTheirCause(t *testing.T) {
	formats := []string{"SET a %d", "SET b %d", "MSET a %d b 1", "MSET d %d b 1", "GETRANGE a 0 %d", "GETRANGE b 0 %d", "EXISTS a b {a}%d", "SUNION b d {d}%d"}
	for seed := range uint64(300) {
		s, random := newSlotScript(t), rand.New(rand.NewPCG(seed, 0))
		var lines []string
		var outstanding []submission
		for step := range 120 {
			switch action, f := random.IntN(12), s.flows[flowKey{operation.Session{Number: 1}, placement.PartitionID(random.IntN(2))}]; {
			case action < 5 && step < 30:
				lines = append(lines, fmt.Sprintf(formats[random.IntN(len(formats))], step))
				s.submitLines(lines[len(lines)-1])
			case action == 5 && f != nil:
				outstanding = slices.DeleteFunc(outstanding, func(sent submission) bool { return sent.operation.Partition == f.key.partition })
				s.loseFlow(f.key.partition)
			case action == 6:
				s.runTick()
			case len(outstanding) > 0:
				reply := operation.NewExecutedReply([]byte(":1\r\n"))
				if outstanding[0].operation.Participation != nil && random.IntN(2) == 0 {
					reply = []operation.Reply{operation.ReplyOverloaded, operation.NewReturnedReply(operation.ReplyNoQuorum)}[random.IntN(2)]
				}
				outstanding[0].done(reply)
				outstanding = outstanding[1:]
			}
			s.runDeferredSteps()
			outstanding, s.submissions = append(outstanding, s.submissions...), nil
		}
		s.now += operation.RequestTimeout
		s.runTick()
		hasUnknown := false
		for _, line := range lines {
			s.expectReply(line, "")
			reply := s.replies[line]
			if hasUnknown = hasUnknown || reply == string(operation.ReplyUnknown.Data); reply == "" || reply == string(operation.ReplyOvertaken.Data) || reply == string(operation.ReplyBehindUnknown.Data) && !hasUnknown {
				t.Fatalf("seed %d: %s has the reply %q; the replies are %q", seed, line, reply, s.replies)
			}
		}
	}
}
