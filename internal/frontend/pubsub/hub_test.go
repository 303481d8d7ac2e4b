package pubsub

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

type replicaID struct {
	partition slotmap.PartitionID
	node      config.NodeID
}

var nearReplica, farReplica, otherPartition = replicaID{0, 0}, replicaID{0, 1}, replicaID{1, 0}

type fakeReplica struct {
	feed      feed.Feed
	slots     slotmap.Table
	isLeaving bool
}

// fakeCluster implements Sources, and the Client of one subscriber.
type fakeCluster struct {
	t          *testing.T
	subscriber *Subscriber

	mutex    sync.Mutex
	replicas map[replicaID]*fakeReplica
	received []string
	// ReadSetting returns the values that setting and readError had at its start, after readDelay.
	setting   feed.Setting
	readError error
	readDelay time.Duration
	readCount int
}

func buildSlots(owner slotmap.PartitionID, version slotmap.Version) slotmap.Table {
	return slotmap.Table{{Last: slotmap.SlotCount - 1, Owner: owner, Version: version}}
}

// runWithSubscriber runs body once a subscriber of the channel "a" follows replicas. Partition 0 has all slots.
func runWithSubscriber(t *testing.T, replicas []replicaID, body func(*fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{t: t, replicas: map[replicaID]*fakeReplica{}, setting: feed.Setting{Revision: 1, Flags: "gK"}}
		hub := New(c, slog.New(slog.DiscardHandler))
		defer hub.Close()
		c.subscriber = hub.NewSubscriber(c)
		c.requireSubscribe("a", false)
		for _, id := range replicas {
			c.startReplica(id)
			c.addCheckpoint(id, 1)
		}
		c.requireSubscribe("a", true)
		body(c)
	})
}

func (c *fakeCluster) updateState(update func()) {
	c.mutex.Lock()
	update()
	c.mutex.Unlock()
	synctest.Wait()
}

func (c *fakeCluster) startReplica(id replicaID) {
	c.updateState(func() { c.replicas[id] = &fakeReplica{slots: buildSlots(0, 1)} })
	time.Sleep(searchInterval)
	synctest.Wait()
}

func (c *fakeCluster) addCheckpoint(id replicaID, timestamp order.Timestamp) {
	c.updateState(func() { c.replicas[id].feed.AddCheckpoint(order.Position{Timestamp: timestamp}) })
}

// executeWrites publishes each of timestamps on the channel "a", and as an event of the key "k".
func (c *fakeCluster) executeWrites(id replicaID, timestamps ...order.Timestamp) {
	c.updateState(func() {
		for _, timestamp := range timestamps {
			f, position, payload := &c.replicas[id].feed, order.Position{Timestamp: timestamp}, fmt.Append(nil, timestamp)
			if f.StartExecution(position); f.GetBuffer() != nil {
				f.GetBuffer().AddEvent(feed.Event{Subject: []byte("a"), Payload: payload})
				f.GetBuffer().AddEvent(feed.Event{Class: feed.ClassGeneric, Slot: slotmap.GetSlot([]byte("k")), Subject: []byte("k"), Payload: append([]byte("key"), payload...)})
				f.GetBuffer().CommitEvents()
			}
			f.FinishExecution(position)
		}
	})
}

func (c *fakeCluster) requireSubscribe(channel string, expected bool) {
	c.t.Helper()
	if actual := c.subscriber.Subscribe(KindChannel, [][]byte{[]byte(channel)}); actual != expected {
		c.t.Fatalf("Subscribe(%s) returned %v, expected %v", channel, actual, expected)
	}
	synctest.Wait()
}

func (c *fakeCluster) requireReceived(expected string) {
	c.t.Helper()
	var actual string
	if c.updateState(func() { actual, c.received = strings.Join(c.received, " "), nil }); actual != expected {
		c.t.Fatalf("the subscriber received %q, expected %q", actual, expected)
	}
}

func (c *fakeCluster) recordReceived(text string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received = append(c.received, text)
}

func (c *fakeCluster) SendPush(array []byte) {
	if fields := bytes.Fields(array); string(fields[2]) == "message" {
		c.recordReceived(string(fields[6]))
	}
}

func (c *fakeCluster) NotifyGap() { c.recordReceived("gap") }
func (*fakeCluster) NotifyRetry() {}

func (*fakeCluster) ListPartitions() []slotmap.PartitionID { return []slotmap.PartitionID{0, 1} }

func (*fakeCluster) ListReplicaNodes(slotmap.PartitionID) []config.NodeID {
	return []config.NodeID{0, 1}
}

func (c *fakeCluster) ReadSetting(context.Context) (feed.Setting, error) {
	c.mutex.Lock()
	defer time.Sleep(c.readDelay)
	defer c.mutex.Unlock()
	c.readCount++
	return c.setting, c.readError
}

func (c *fakeCluster) ReadSlots(context.Context) (merged slotmap.Table, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, replica := range c.replicas {
		merged = merged.Merge(replica.slots)
	}
	return merged, nil
}

func (c *fakeCluster) OpenFeed(ctx context.Context, node config.NodeID, id slotmap.PartitionID) (io.ReadWriter, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replica := c.replicas[replicaID{id, node}]
	if replica == nil || replica.isLeaving {
		return nil, errors.New("the replica is not serving")
	}
	reader := replica.feed.AddReader()
	context.AfterFunc(ctx, reader.Close)
	input, output := io.Pipe()
	context.AfterFunc(ctx, func() { _ = input.Close() })
	go reader.ReceiveFilters(input)
	return fakeStream{output, func(buffer []byte) (int, error) {
		frames, _, err := reader.TakeFrames(ctx, nil)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if replica.isLeaving {
			frames = slices.Concat(feed.AppendFrame(nil, feed.Frame{Kind: feed.FrameNotServing}, nil), frames)
		}
		return copy(buffer, feed.AppendFrame(frames, feed.Frame{Kind: feed.FrameSlots, Slots: replica.slots}, nil)), err
	}}, nil
}

type fakeStream struct {
	io.Writer
	read func([]byte) (int, error)
}

func (s fakeStream) Read(buffer []byte) (int, error) { return s.read(buffer) }

// openSuccessor makes nearReplica leave, and farReplica start its feed after executedTimestamps.
func (c *fakeCluster) openSuccessor(executedTimestamps ...order.Timestamp) {
	c.startReplica(farReplica)
	c.executeWrites(farReplica, executedTimestamps...)
	c.updateState(func() { c.replicas[nearReplica].isLeaving = true })
	c.addCheckpoint(nearReplica, 2)
	c.addCheckpoint(farReplica, 2)
	c.addCheckpoint(nearReplica, 3)
}

func TestSuccessorThatIsAheadLeavesNoGap(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		c.openSuccessor(11)
		c.executeWrites(farReplica, 10, 12)
		c.executeWrites(nearReplica, 10, 11, 12)
		c.addCheckpoint(nearReplica, 11)
		c.executeWrites(farReplica, 13)
		c.requireReceived("10 11 12 13")
	})
}

func TestSuccessorThatIsBehindRepeatsNoEvent(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		c.executeWrites(nearReplica, 10, 11)
		c.openSuccessor()
		c.addCheckpoint(nearReplica, 11)
		c.executeWrites(farReplica, 10, 11, 12)
		c.requireReceived("10 11 12")
	})
}

func TestSuccessorWaitsForSuspendedProposals(t *testing.T) {
	for delay, expected := range map[time.Duration]string{time.Second: "11 10 12", 2 * stallTimeout: "11 gap"} {
		runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
			c.openSuccessor(10, 11)
			c.executeWrites(farReplica, 12)
			c.executeWrites(nearReplica, 11, 12)
			c.replicas[nearReplica].feed.CompletePosition.Timestamp = 9
			c.waitWithCheckpoints(delay, 12)
			c.executeWrites(nearReplica, 10)
			c.replicas[nearReplica].feed.CompletePosition.Timestamp = 13
			c.addCheckpoint(nearReplica, 13)
			c.requireReceived(expected)
		})
	}
}

func TestEndedFeedDisconnectsSubscribers(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica, otherPartition}, func(c *fakeCluster) {
		c.updateState(func() { c.replicas[otherPartition].feed.FailReaders(feed.ErrClosed) })
		c.executeWrites(nearReplica, 10)
		c.updateState(func() { c.replicas[nearReplica].feed.FailReaders(feed.ErrSnapshot) })
		c.requireSubscribe("b", false)
		c.addCheckpoint(nearReplica, 20)
		c.executeWrites(nearReplica, 21)
		c.requireReceived("10 gap")
	})
}

func TestStalledFeedDisconnectsSubscribers(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		time.Sleep(stallTimeout + time.Second)
		c.requireReceived("gap")
	})
}

func TestMovedSlotWaitsForItsFormerOwner(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica, otherPartition}, func(c *fakeCluster) {
		c.updateState(func() { c.replicas[otherPartition].slots = buildSlots(1, 2) })
		c.addCheckpoint(otherPartition, 2)
		c.executeWrites(otherPartition, 11)
		c.executeWrites(nearReplica, 10)
		c.updateState(func() { c.replicas[nearReplica].slots = buildSlots(1, 2) })
		c.addCheckpoint(nearReplica, 10)
		c.requireReceived("10 11")
	})
}

func TestMoveToUnfollowedPartitionDisconnectsSubscribers(t *testing.T) {
	for name, slots := range map[string]slotmap.Table{"one move": buildSlots(1, 2), "move and return": buildSlots(0, 3)} {
		t.Run(name, func(t *testing.T) {
			runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
				c.updateState(func() { c.replicas[nearReplica].slots = slots })
				c.addCheckpoint(nearReplica, 2)
				c.requireReceived("gap")
			})
		})
	}
}

func TestPartitionThatJoinsWithSlotsDisconnectsSubscribers(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		c.startReplica(otherPartition)
		c.updateState(func() { c.replicas[otherPartition].slots = buildSlots(1, 2) })
		c.addCheckpoint(otherPartition, 1)
		c.requireReceived("gap")
	})
}

// waitWithCheckpoints keeps the feed of nearReplica from stalling for duration.
func (c *fakeCluster) waitWithCheckpoints(duration time.Duration, timestamp order.Timestamp) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		c.addCheckpoint(nearReplica, timestamp)
	}
}

func TestFeedHasOnlyTheEventsThatSubscriptionsNeed(t *testing.T) {
	runWithSubscriber(t, []replicaID{nearReplica}, func(c *fakeCluster) {
		const channel = keyspacePrefix + "k"
		c.requireSubscribe(channel, false)
		c.requireSubscribe(channel, true)
		c.waitWithCheckpoints(3*lingerInterval, 1)
		c.executeWrites(nearReplica, 10)
		c.subscriber.Unsubscribe(KindChannel, [][]byte{[]byte(channel)})
		c.waitWithCheckpoints(3*lingerInterval, 10)
		c.executeWrites(nearReplica, 11)
		c.requireReceived("10 key10 11")
		source := &c.replicas[nearReplica].feed
		if source.StartExecution(order.Position{}); source.GetBuffer().Filter != nil {
			c.t.Error("the replica records key events without a subscription to any")
		}
		c.subscriber.Close()
		c.waitWithCheckpoints(3*lingerInterval, 11)
		if source.StartExecution(order.Position{}); source.GetBuffer() != nil {
			c.t.Error("the replica records events without a subscription")
		}
	})
}
