package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestPipelinedTransactionsWithLostPiecesRestartInOrder(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSET a 1 b 1", "MSET a 2 b 2")
	s.expectSent("[0:b=1]", "[1:a=1]", "[0:b=2]", "[1:a=2]")
	s.loseFlow(1)
	s.returnSent(0)
	s.expectSent()
	s.returnSent(2)
	s.expectSent("[0:b=1]", "[1:a=1]", "[0:b=2]", "[1:a=2]")
	for _, resent := range s.sent[4:] {
		resent.done(replyOK)
	}
	s.expectReply("MSET a 1 b 1", "+OK")
	s.expectReply("MSET a 2 b 2", "+OK")
}

func TestTransactionDoesNotRestartBehindALostWriteOfItsKey(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSET a 1 b 1", "SET a 2")
	s.expectSent("[0:b=1]", "[1:a=1]", "1:a=2")
	s.loseFlow(1)
	s.returnSent(0)
	s.expectReply("MSET a 1 b 1", string(operation.ReplyNoQuorum.Data))
	s.expectSent()
}

// dispatchedAttempt is one dispatch of a task. Replicas execute the attempts of a session in the order of their dispatch.
type dispatchedAttempt struct {
	index              uint64
	isVoid, isExecuted bool
}

// attemptHistory records the dispatches of a slotScript.
type attemptHistory struct {
	outstanding   map[*request]*dispatchedAttempt
	byTransaction map[uint64]*dispatchedAttempt
	// order has the attempts of each partition, with the operations that it got.
	order [2][]dispatchedPiece
}

type dispatchedPiece struct {
	attempt   *dispatchedAttempt
	operation command.Operation
}

// listOutstanding returns the requests that the replica of partition has yet to answer, in order.
func (s *slotScript) listOutstanding(partition placement.PartitionID) (outstanding []*request) {
	if f := s.flows[flowKey{operation.Session{Number: 1}, partition}]; f != nil {
		for r := f.first; r != nil; r = r.next {
			if r.state == stateOutstanding {
				outstanding = append(outstanding, r)
			}
		}
	}
	return outstanding
}

func (h *attemptHistory) recordDispatches(s *slotScript) {
	s.runDeferredSteps()
	for partition := range h.order {
		for _, r := range s.listOutstanding(placement.PartitionID(partition)) {
			if h.outstanding[r] != nil {
				continue
			}
			attempt := &dispatchedAttempt{index: r.index}
			if r.transaction != nil {
				id := r.operation.Participation.TransactionID
				if h.byTransaction[id] == nil {
					h.byTransaction[id] = attempt
				}
				attempt = h.byTransaction[id]
			}
			h.outstanding[r], h.order[partition] = attempt, append(h.order[partition], dispatchedPiece{attempt, r.operation})
		}
	}
}

// checkOrder returns an error unless the attempts that may take effect are in the order of lines, and none of them is refused.
func (h *attemptHistory) checkOrder(lines []string, replies map[string]string) error {
	for _, pieces := range h.order {
		var effective []dispatchedPiece
		for _, piece := range pieces {
			line := lines[piece.attempt.index-1]
			isRefused, isWrite := strings.HasPrefix(replies[line], "-") && replies[line] != string(operation.ReplyUnknown.Data), piece.operation.Kind == command.KindWrite
			if piece.attempt.isVoid || !isWrite && replies[line] != fmt.Sprintf("+%p\r\n", piece.attempt) {
				continue
			}
			if isRefused {
				return fmt.Errorf("%s may take effect, but has the reply %q", line, replies[line])
			}
			if index := slices.IndexFunc(effective, func(earlier dispatchedPiece) bool {
				return earlier.attempt.index >= piece.attempt.index && needsOrder(&earlier.operation, &piece.operation)
			}); index >= 0 {
				return fmt.Errorf("%s may take effect after %s", line, lines[effective[index].attempt.index-1])
			}
			effective = append(effective, piece)
		}
	}
	return nil
}

// Each seed interleaves a pipeline with failures of both routes, and with replicas that execute or return their first request.
func TestRestartedTransactionsRunOnceAndInOrder(t *testing.T) {
	formats := []string{"SET a %d", "SET b %d", "MSET a %d b 1", "MSET d %d b 1", "MSET a %d {b}x 1", "MSET {a}x %d {b}x 1",
		"GETRANGE a 0 %d", "GETRANGE b 0 %d", "EVAL return 2 a b %d", "EVAL return 1 {a}y %d"}
	restartedCount := 0
	for seed := range uint64(3000) {
		s, random := newSlotScript(t), rand.New(rand.NewPCG(seed, 0))
		h := attemptHistory{outstanding: map[*request]*dispatchedAttempt{}, byTransaction: map[uint64]*dispatchedAttempt{}}
		var lines []string
		transactions := map[*transaction]bool{}
		for step := range 100 {
			partition := placement.PartitionID(random.IntN(2))
			switch action, outstanding := random.IntN(12), s.listOutstanding(partition); {
			case action < 6 && step < 20:
				lines = append(lines, fmt.Sprintf(formats[random.IntN(len(formats))], step))
				s.submitLines(lines[len(lines)-1])
			case len(outstanding) == 0:
				s.now += tickInterval
				s.runTick()
			case action == 6:
				for _, r := range outstanding {
					delete(h.outstanding, r)
					transactions[r.transaction] = true
				}
				s.loseFlow(partition)
			default:
				attempt, reply := h.outstanding[outstanding[0]], operation.NewReturnedReply(operation.ReplyNoQuorum)
				if attempt.isVoid = attempt.isVoid || !attempt.isExecuted && random.IntN(3) > 0; !attempt.isVoid {
					attempt.isExecuted, reply = true, operation.NewExecutedReply(fmt.Appendf(nil, "+%p\r\n", attempt))
				}
				delete(h.outstanding, outstanding[0])
				s.receiveLocalReply(outstanding[0], reply)
			}
			h.recordDispatches(s)
		}
		s.now += operation.RequestTimeout
		s.runTick()
		for _, line := range lines {
			if s.expectReply(line, ""); s.replies[line] == "" {
				t.Fatalf("seed %d: %s has no reply", seed, line)
			}
		}
		if err := h.checkOrder(lines, s.replies); err != nil {
			t.Fatalf("seed %d: %v; the replies are %q", seed, err, s.replies)
		}
		for lost := range transactions {
			if lost != nil && lost.isRestarted {
				restartedCount++
			}
		}
	}
	if restartedCount < 500 {
		t.Errorf("%d transactions restarted, expected at least 500", restartedCount)
	}
}
