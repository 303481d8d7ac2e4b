package transaction

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestInputRetentionCountsTheSubtransactionsAboveAPosition(t *testing.T) {
	var retention InputRetention
	getPosition := func(timestamp order.Timestamp) order.Position { return order.Position{Epoch: 1, Timestamp: timestamp} }
	for _, timestamp := range []order.Timestamp{10, 30, 20, 40} { // Subtransactions on different keys execute in any order.
		retention.AddInputs(getPosition(timestamp), minInputSpanBytes)
	}
	retention.DiscardThrough(getPosition(10))
	for timestamp, expectedCount := range map[order.Timestamp]int{0: 3, 19: 3, 30: 1, 40: 0} {
		if actual := retention.CountBytesAbove(getPosition(timestamp)); actual != expectedCount*minInputSpanBytes {
			t.Errorf("%d bytes above timestamp %d, expected those of %d subtransactions", actual, timestamp, expectedCount)
		}
	}
	for range minInputSpanBytes {
		retention.AddInputs(getPosition(50), 1)
	}
	if len(retention.spans) != 4 {
		t.Errorf("%d spans; expected 4, since small inputs share one", len(retention.spans))
	}
}
