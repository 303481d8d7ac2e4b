package transaction

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// decidedHost has decided every position of the first epoch.
type decidedHost struct{ ExchangeHost }

func (h decidedHost) GetFrontier() order.Position      { return h.GetDecidedPosition() }
func (decidedHost) GetDecidedPosition() order.Position { return order.Position{Epoch: 2} }

// blockedProposal does not lead its queues.
type blockedProposal struct{ Proposal }

func (blockedProposal) LeadsAllQueues() bool { return false }

// A replica would repeat the forecast of the first candidate for ever within one step, while it cannot take the second.
func TestDeclinedCandidateDoesNotRepeatAForecast(t *testing.T) {
	x := NewExchange(Options{}, decidedHost{})
	x.getPartner(1).report.decided = order.Position{Epoch: 2}
	for number := range 3 {
		envelope := Envelope{Attempt: AttemptID(1 + number), Timestamp: order.Timestamp(1+number) * order.TimestampStep, Participants: []Participant{{0, 1}, {1, 1}}}
		x.AddSubtransaction(blockedProposal{}, envelope.getPosition(0), envelope.WrapCommand(nil), true)
	}
	for _, expectedCount := range []int{2, 0} {
		count := 0
		for range x.ListForecastCandidates() {
			if count++; count == 2 {
				break
			}
		}
		if count != expectedCount {
			t.Errorf("%d candidates, expected %d", count, expectedCount)
		}
	}
}
