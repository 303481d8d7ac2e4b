package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

func TestLogForASnapshotReceiverTrailsTheDurablePosition(t *testing.T) {
	var r Replica
	var receiver peer
	receiver.header.isBelowFloor = true
	for now := time.Second; now < 10*snapshotWindow; now += time.Second {
		r.now.Monotonic, r.durable = now, order.Position{Epoch: 1, Timestamp: order.Timestamp(0).Add(now)}
		age := r.durable.Timestamp.Sub(r.getNeededPosition(&receiver).Timestamp)
		if age < min(now, snapshotWindow) || age > 2*snapshotWindow {
			t.Fatalf("after %v, the log is kept for %v, expected one to two times %v", now, age, snapshotWindow)
		}
	}
	receiver.header.isBelowFloor, receiver.header.durable = false, order.Position{Epoch: 1, Timestamp: 7}
	if needed := r.getNeededPosition(&receiver); needed != receiver.header.durable {
		t.Fatalf("after the installation, the log is kept from %v, expected %v", needed, receiver.header.durable)
	}
}
