package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestCandidatesLeaveInPositionOrder(t *testing.T) {
	var candidates candidateHeap
	var expected []order.Timestamp
	random := rand.New(rand.NewPCG(1, 1))
	for _, timestamp := range random.Perm(5000) {
		candidates.pushCandidate((&proposal{timestamp: order.Timestamp(timestamp)}).getItem())
		expected = append(expected, order.Timestamp(timestamp))
		for slices.Sort(expected); len(expected) > 0 && random.IntN(2) == 0; expected = expected[1:] {
			if actual := candidates.popCandidate().Position.Timestamp; actual != expected[0] {
				t.Fatalf("the first timestamp is %d; expected %d", actual, expected[0])
			}
		}
	}
}

func TestCandidateIsCommittedAndCoveredByTheFrontier(t *testing.T) {
	frontier := order.Position{Epoch: 1}
	s, p := New[proposal](1, &frontier, nil), &proposal{timestamp: 1}
	enqueueProposal(&s, p, false)
	s.MarkCommitted(&p.Entry)
	s.OfferCandidate(p.getItem())
	requireCondition(t, !s.HasCandidates() && s.GetFirstCandidate() == order.Position{}, "a proposal above the frontier is no candidate")
	frontier.Timestamp = 1
	s.OfferCandidate(p.getItem())
	requireCondition(t, s.GetFirstCandidate() == frontier, "the covered proposal is a candidate")
	s.Dequeue(&p.Entry)
	requireCondition(t, p.IsListed() && s.PopCandidate() == nil && !p.IsListed(), "a dequeued candidate is skipped")
}

func TestInvalidTransitionsPanic(t *testing.T) {
	s, pending := New[proposal](1, &endOfEpoch, nil), &proposal{timestamp: 1}
	enqueueProposal(&s, pending, false)
	for name, run := range map[string]func(){
		"a second Enqueue":              func() { enqueueProposal(&s, pending, false) },
		"MarkCommitted without Enqueue": func() { s.MarkCommitted(&Entry{}) },
		"GetProposal without Enqueue":   func() { s.GetProposal(&Entry{}) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { requireCondition(t, recover() != nil, "the call panics") }()
			run()
		})
	}
}
