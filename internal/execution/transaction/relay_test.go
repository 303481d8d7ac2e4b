package transaction

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// relayHost has links without limits, and a clock that the test sets.
type relayHost struct {
	decidedHost
	now time.Duration
}

func (h *relayHost) GetMonotonic() time.Duration      { return h.now }
func (*relayHost) GetDurablePosition() order.Position { return order.Position{} }
func (*relayHost) HasLinkBudget(knowledge.Site) bool  { return true }
func (*relayHost) MaySend() bool                      { return true }

func TestPeerRelaysReportsOnlyDuringASubscription(t *testing.T) {
	host := &relayHost{now: time.Second}
	var exchanges [2]Exchange
	for site := range knowledge.Site(2) {
		send := func(partition slotmap.PartitionID, receiver knowledge.Site, message []byte) bool {
			if partition == 0 {
				testutil.RequireNoError(t, exchanges[receiver].ReceiveMessage(nil, host.now, 0, site, message))
			}
			return true
		}
		exchanges[site] = NewExchange(Options{Site: site, SiteCount: 2, Send: send}, host)
	}
	subscriber, peer := &exchanges[0], &exchanges[1]
	requireRelay := func(timestamp, expected order.Timestamp) {
		t.Helper()
		host.now += relayInterval
		peer.receiveReport(1, 1, report{decided: order.Position{Epoch: 1, Timestamp: timestamp}})
		if peer.SendMessages(); subscriber.getReport(1).decided.Timestamp != expected {
			t.Errorf("after the report of timestamp %d the subscriber has %v, expected timestamp %d", timestamp, subscriber.getReport(1).decided, expected)
		}
	}
	sendQuery := func(attempt AttemptID) {
		subscriber.sendToPeer(1, &item{kind: itemQuery, query: query{attempt: attempt, producer: Participant{1, 1}, consumer: Participant{0, 1}}})
		subscriber.SendMessages()
	}
	sendQuery(0) // for the floor
	requireRelay(10, 0)
	sendQuery(1)
	requireRelay(5, 10)
	requireRelay(20, 20)
	host.now += subscriptionDuration
	requireRelay(30, 20)
}
