package pubsub

import (
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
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

func (c *fakeCluster) executeKeyEvent(class feed.Class, key, name string) {
	c.executeEvent(nearReplica, 10, feed.Event{Class: class, Slot: slotmap.GetSlot([]byte(key)), Subject: []byte(key), Payload: []byte(name)})
}

// storeSetting acknowledges a CONFIG SET at another site. The feed has it only after executeSetting.
func (c *fakeCluster) storeSetting(flags string) feed.Setting {
	c.updateState(func() { c.setting = feed.Setting{Revision: c.setting.Revision + 1, Flags: flags} })
	return c.setting
}

func (c *fakeCluster) executeSetting(setting feed.Setting) {
	c.executeEvent(nearReplica, 10, feed.Event{Class: feed.ClassSetting, Payload: feed.EncodeSetting(setting)})
}

// runWithKeyspaceSubscriber runs body with a subscriber of the key "k", under the flags "gK".
func runWithKeyspaceSubscriber(t *testing.T, body func(*fakeCluster)) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		c.requireSubscribe(keyspacePrefix+"k", false)
		c.requireSubscribe(keyspacePrefix+"k", true)
		body(c)
	})
}

// CONFIG SET conflicts with no write, so a node can receive the event of a later write before the setting.
func TestWriteAfterEnablingNotificationsIsNotSilentlyMissed(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		c.executeSetting(c.storeSetting("g$K"))
		c.executeKeyEvent(feed.ClassString, "k", "set")
		c.requireReceived("set")
	})
	for _, readError := range []error{nil, errors.New("NOQUORUM")} {
		for _, lag := range []time.Duration{0, time.Minute} {
			runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
				setting := c.storeSetting("g$K")
				if readError != nil {
					c.updateState(func() { c.setting, c.readError = feed.Setting{}, readError })
				}
				c.executeKeyEvent(feed.ClassString, "k", "set")
				c.waitWithCheckpoints(lag, 1)
				c.executeSetting(setting)
				c.requireReceived("gap")
			})
		}
	}
}

func TestWriteBeforeDisablingNotificationsIsNotSilentlyMissed(t *testing.T) {
	for _, class := range []feed.Class{feed.ClassGeneric, feed.ClassString} {
		runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
			c.executeSetting(c.storeSetting("g$K"))
			c.executeSetting(c.storeSetting("hK"))
			c.executeKeyEvent(feed.ClassHash, "k", "hset")
			c.executeKeyEvent(class, "k", "late")
			c.requireReceived("hset gap")
		})
	}
}

func TestOvertakenSettingStillDisconnectsSubscriber(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		overtaken := c.storeSetting("g$K")
		c.subscriber.hub.ApplySetting(c.storeSetting("gK")) // The reply to a CONFIG command bypasses the feed.
		c.executeKeyEvent(feed.ClassString, "k", "set")
		c.waitWithCheckpoints(time.Second, 1)
		c.executeSetting(overtaken)
		c.requireReceived("gap")
	})
}

func TestReadOfSettingReleasesOnlyEarlierDrops(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		c.updateState(func() { c.readDelay = time.Second })
		c.executeKeyEvent(feed.ClassString, "k", "set")
		setting := c.storeSetting("g$K")
		c.executeKeyEvent(feed.ClassString, "k", "set")
		c.waitWithCheckpoints(3*time.Second, 1)
		c.executeSetting(setting)
		c.requireReceived("gap")
	})
}

func TestSubscriberThatMissesNothingSurvivesChangeOfSetting(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		c.executeKeyEvent(feed.ClassString, "k", "earlier")
		setting := c.storeSetting("g$K")
		c.executeKeyEvent(feed.ClassString, "{k}other", "set")
		c.executeKeyEvent(feed.ClassNew, "k", "new")
		c.executeSetting(setting)
		c.subscriber.hub.ApplySetting(feed.Setting{Flags: "nK"}) // This revision precedes the subscription.
		c.executeKeyEvent(feed.ClassString, "k", "later")
		c.waitWithCheckpoints(time.Second, 1)
		c.executeSetting(c.storeSetting("g$nK"))
		c.requireReceived("later")
	})
}

func TestSettingIsReadAgainOnlyAfterMatchingDrop(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		for index, key := range []string{"{k}other", "k"} {
			c.executeKeyEvent(feed.ClassGeneric, "k", "del")
			c.executeKeyEvent(feed.ClassString, key, "set")
			c.waitWithCheckpoints(time.Minute, 1)
			if expected := index + 1; c.readCount != expected {
				c.t.Errorf("readCount is %d after a dropped event of %s, expected %d", c.readCount, key, expected)
			}
		}
	})
}

func TestOwnChangeOfSettingWaitsForEarlierWrites(t *testing.T) {
	runWithKeyspaceSubscriber(t, func(c *fakeCluster) {
		hub, results := c.subscriber.hub, make(chan bool, 1)
		c.updateState(func() { c.replicas[nearReplica].feed.CompletePosition.Timestamp = 9 })
		go func() { results <- hub.PrepareSettingChange(c.t.Context()) }()
		c.waitWithCheckpoints(2*time.Second, 11)
		if len(results) > 0 {
			c.t.Fatal("PrepareSettingChange returned before the suspended write at timestamp 10 was delivered")
		}
		c.executeKeyEvent(feed.ClassGeneric, "k", "del")
		c.executeKeyEvent(feed.ClassString, "k", "earlier")
		c.updateState(func() { c.replicas[nearReplica].feed.CompletePosition.Timestamp = 11 })
		c.addCheckpoint(nearReplica, 11)
		if !<-results {
			c.t.Fatal("PrepareSettingChange returned false, expected true")
		}
		hub.FinishSettingChange(c.storeSetting("$K"))
		c.executeKeyEvent(feed.ClassGeneric, "k", "later")
		c.executeKeyEvent(feed.ClassString, "k", "set")
		c.requireReceived("del set")
	})
}
