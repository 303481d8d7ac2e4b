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
		r.now.Monotonic, r.positions.durable = now, order.Position{Epoch: 1, Timestamp: order.Timestamp(0).Add(now)}
		age := r.positions.durable.Timestamp.Sub(r.getNeededPosition(&receiver).Timestamp)
		if age < min(now, snapshotWindow) || age > 2*snapshotWindow {
			t.Fatalf("after %v, the log is kept for %v, expected one to two times %v", now, age, snapshotWindow)
		}
	}
	receiver.header.isBelowFloor, receiver.header.durable = false, order.Position{Epoch: 1, Timestamp: 7}
	if needed := r.getNeededPosition(&receiver); needed != receiver.header.durable {
		t.Fatalf("after the installation, the log is kept from %v, expected %v", needed, receiver.header.durable)
	}
}

func TestSilentSnapshotReceiverKeepsItsLog(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for a.links.connected.Has(c.site) {
		exchangeMessages(a, b)
	}
	a.peers[c.site].header.isBelowFloor, a.peers[c.site].header.durable = true, order.Position{}
	snapshotPosition := a.positions.stable
	a.submitRequest("x")
	passCloseDeadline(a, b)
	a.makeDurable()
	b.makeDurable()
	exchangeMessages(a, b)
	requireCondition(t, snapshotPosition.IsBefore(a.positions.durable) && snapshotPosition.IsBefore(b.positions.durable), "a majority is durable beyond the snapshot")
	requireCondition(t, !snapshotPosition.IsBefore(a.positions.floor), "the log still continues the snapshot")
}
