package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestInputRetentionCountsThePiecesAboveAPosition(t *testing.T) {
	var retention inputRetention
	getPosition := func(timestamp order.Timestamp) order.Position { return order.Position{Epoch: 1, Timestamp: timestamp} }
	for _, timestamp := range []order.Timestamp{10, 30, 20, 40} { // Pieces on different keys execute in any order.
		retention.addPiece(getPosition(timestamp), minInputSpanBytes)
	}
	retention.discardThrough(getPosition(10))
	for timestamp, expectedCount := range map[order.Timestamp]int{0: 3, 19: 3, 30: 1, 40: 0} {
		if actual := retention.countBytesAbove(getPosition(timestamp)); actual != expectedCount*minInputSpanBytes {
			t.Errorf("%d bytes above timestamp %d, expected those of %d pieces", actual, timestamp, expectedCount)
		}
	}
	for range minInputSpanBytes {
		retention.addPiece(getPosition(50), 1)
	}
	requireCondition(t, len(retention.spans) == 4, "small inputs share a span")
}

func TestExecutedInputsDoNotEndTheRetentionForAConnectedSite(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.submitRequest("x")
	passCloseDeadline(a, b, c)
	peer, stable := &a.peers[c.site].header, a.positions.stable
	a.positions.durable, a.peers[b.site].header.durable = stable, stable
	a.transactions.inputRetention.addPiece(stable, a.limits.GetConnectedRetentionBytes())
	peer.stable = stable
	requireCondition(t, a.chooseTruncationPosition().IsBefore(stable), "the log is kept until the site's store flush")
	peer.stable = peer.durable
	requireCondition(t, a.chooseTruncationPosition() == stable, "a site that lags by the limit is not waited for")
}
