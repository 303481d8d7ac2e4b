package pubsub

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func (c *fakeCluster) executeEvent(id replicaID, timestamp order.Timestamp, event feed.Event) {
	c.updateState(func() {
		f, position := &c.replicas[id].feed, order.Position{Timestamp: timestamp}
		f.StartExecution(position)
		f.GetBuffer().AddEvent(event)
		f.GetBuffer().CommitEvents()
		f.FinishExecution(position)
	})
}

// CONFIG SET conflicts with no write, so a node can receive the event of a later write before the setting.
func TestWriteAfterEnablingNotificationsIsNotSilentlyMissed(t *testing.T) {
	checkDelivery := func(arrivalOrder ...order.Timestamp) (err error) {
		events := map[order.Timestamp]feed.Event{
			10: {Class: feed.ClassSetting, Payload: feed.EncodeSetting(feed.Setting{Revision: 2, Flags: "g$K"})},
			11: {Class: feed.ClassString, Slot: slotmap.GetSlot([]byte("k")), Subject: []byte("k"), Payload: []byte("set")},
		}
		runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
			c.requireSubscribe(keyspacePrefix+"k", false)
			c.requireSubscribe(keyspacePrefix+"k", true)
			for _, timestamp := range arrivalOrder {
				c.executeEvent(nearReplica, timestamp, events[timestamp])
			}
			c.updateState(func() {
				if !slices.Contains(c.received, "set") && !slices.Contains(c.received, "gap") {
					err = fmt.Errorf("with arrivalOrder %v the subscriber received %q, expected the event set or a gap", arrivalOrder, c.received)
				}
			})
		})
		return err
	}
	if err := checkDelivery(10, 11); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, func() error { return checkDelivery(11, 10) })
}
