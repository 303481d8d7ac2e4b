package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// submitPiece starts a transaction with partition 1, whose offers the test makes.
func (n *testNode) submitPiece(id uint64, timeout time.Duration) *transaction.Negotiation {
	n.Submit(n.getClock(), Request{
		Keys: []order.KeyHash{order.KeyHash(id)}, Payload: []byte("piece"), Deadline: n.monotonic + timeout, Done: func(Result) {},
		Transaction: &Transaction{ID: id, Partitions: []slotmap.PartitionID{0, 1}},
	})
	n.StartExecution(n.getClock())
	return n.transactions.negotiator.FindNegotiation(id)
}

// offerRetryLane also states that the last attempt of piece is void.
func (n *testNode) offerRetryLane(piece *transaction.Negotiation, round uint32, lead time.Duration) {
	n.transactions.negotiator.ReceiveOffer(piece.ID, transaction.Offer{Partition: 1, Round: round, Nonce: 1, VoidAttempt: piece.GetAgreement().Attempt, Epoch: 1, RetryLead: lead})
	n.StartExecution(n.getClock())
}

// passOfferMargin flushes until the margin of any round has elapsed.
func (n *testNode) passOfferMargin() {
	for range 2 * transaction.OfferMargin << maxLeadDoublings / flushInterval {
		n.sendTo()
	}
}

func TestPieceWithALongLeadMakesNoOtherPieceLate(t *testing.T) {
	const shortLead, longLead = 40 * time.Millisecond, 320 * time.Millisecond
	for _, isShortLeadFirst := range []bool{true, false} {
		a, _, _ := startNodes(t, buildTestPlan(false))
		long, short, expiring := a.submitPiece(1, time.Second), a.submitPiece(2, time.Second), a.submitPiece(3, deadlineMargin+longLead/2)
		if !isShortLeadFirst {
			a.offerRetryLane(long, 0, longLead)
		}
		for index, piece := range []*transaction.Negotiation{short, expiring} {
			partnerHorizon := a.now.Timestamp.Add(longLead/2 + time.Duration(1+index)*shortLead)
			a.transactions.negotiator.ReceiveOffer(piece.ID, transaction.Offer{Partition: 1, Epoch: 1, Minimum: partnerHorizon, RetryLead: shortLead})
		}
		a.offerRetryLane(long, 0, longLead)
		a.passOfferMargin()
		for _, piece := range []*transaction.Negotiation{short, long} {
			issued := getNegotiatedRequest(piece).attempt
			requireCondition(t, issued != nil && issued.timestamp == piece.GetAgreement().Timestamp, "the piece is issued at its agreed timestamp")
		}
		requireCondition(t, getNegotiatedRequest(expiring).attempt == nil, "no piece is issued at a timestamp after its deadline")
	}
}

func TestLeadOfAPieceCoversTheHorizonAndIsNotDoubledByItsPartner(t *testing.T) {
	const lead = 40 * time.Millisecond
	plan := buildTestPlan(false)
	plan.Scheme.RetryLead = lead
	a, _, _ := startNodes(t, plan)
	piece := a.submitPiece(1, time.Second)
	for round := range uint32(4) {
		a.offerRetryLane(piece, round, lead)
		a.passOfferMargin()
		requireCondition(t, piece.GetRound() == round && piece.IsAssigned() && piece.GetAgreement().RetryLead == lead, "each round is issued with the same lead")
	}
	a.offerRetryLane(a.submitPiece(2, time.Second), 0, 8*lead)
	a.passOfferMargin()
	a.offerRetryLane(piece, 4, lead)
	a.passOfferMargin()
	requireCondition(t, piece.GetRound() == 4 && piece.IsAssigned(), "the piece does not wait until the clock reaches the horizon")
}

// A seal can leave the held proposals below its truncation position undecided, although the frontier passes them.
func TestRuleV9ReplicaBelowATruncationPositionReportsNoDecidedPosition(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	if (transactionHost{a.Replica}).GetDecidedPosition() != a.positions.stable {
		t.Fatal("the decided position of an idle replica is not its stable position")
	}
	a.epochs.getLatest().seal = &seal{truncationPosition: a.positions.stable.Timestamp + 1}
	if decided := (transactionHost{a.Replica}).GetDecidedPosition(); decided != (order.Position{}) {
		t.Errorf("the decided position is %v, expected zero", decided)
	}
}
