// Package pubsub holds a node's subscriptions, follows the feed of every partition while it has any, and delivers
// messages and keyspace notifications. A subscriber gets each event once, or is disconnected. See journal/design/pubsub.md.
package pubsub

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

var (
	errHubClosed      = errors.New("the node is stopping")
	errSettingChanged = errors.New("notify-keyspace-events has changed")
	errCostlyPattern  = errors.New("a pattern takes too long to match a channel")
)

// Sources is the cluster as a Hub uses it.
type Sources interface {
	ListPartitions() []slotmap.PartitionID
	// ListReplicaNodes returns the nodes of a partition's replicas, the nearest first.
	ListReplicaNodes(id slotmap.PartitionID) []config.NodeID
	// OpenFeed returns the frames of a replica that has executed every acknowledged write. Writes go to
	// feed.Reader.ReceiveFilters. Both directions fail once ctx ends.
	OpenFeed(ctx context.Context, node config.NodeID, id slotmap.PartitionID) (io.ReadWriter, error)
	// ReadSetting is a linearizable read.
	ReadSetting(ctx context.Context) (feed.Setting, error)
	// ReadSlots returns a table with every slot migration that was fenced before the call.
	ReadSlots(ctx context.Context) (slotmap.Table, error)
}

// Hub is safe for concurrent use.
type Hub struct {
	sources        Sources
	logger         *slog.Logger
	deliveredCount atomic.Uint64
	goroutines     sync.WaitGroup

	// mutex precedes session.mutex. A delivery holds it for reading.
	mutex sync.RWMutex
	index topicIndex
	// selected has the notifications of settingRevision, the latest known revision of notify-keyspace-events.
	selected        notificationSet
	settingRevision uint64
	// session is nil while the node follows no feed. Each subscriber without hasGap has subscribed during it.
	session            *session
	waiters            []Client
	isClosed           bool
	subscriberCount    int
	subscriptionCounts map[feed.Interest]int
	gapCount           uint64
}

// Statistics has the gauges and counters of a Hub.
type Statistics struct {
	SubscriberCount int
	TopicCounts     [KindCount]int
	// DeliveredCount counts messages once for each subscription. GapCount counts the subscribers that a gap has disconnected.
	DeliveredCount, GapCount uint64
}

// New returns a Hub that does nothing until its first subscription.
func New(sources Sources, logger *slog.Logger) *Hub {
	return &Hub{sources: sources, logger: logger, index: newTopicIndex(), subscriptionCounts: map[feed.Interest]int{}}
}

// Close disconnects the subscribers and stops following the feeds. It can be repeated.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.isClosed = true
	h.endSessionLocked(h.session, errHubClosed)
	h.mutex.Unlock()
	h.goroutines.Wait()
}

// requireEventsLocked reports whether the node receives every event that names can match. Otherwise it starts to.
func (h *Hub) requireEventsLocked(kind Kind, names [][]byte) bool {
	if h.isClosed {
		return false
	}
	if h.session == nil {
		h.session = startSession(h)
	}
	isReady := true
	for _, name := range names {
		isReady = h.session.requireInterest(getInterest(kind, name)) && isReady
	}
	return isReady
}

func (h *Hub) endSession(ended *session, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endSessionLocked(ended, cause)
}

// endSessionLocked disconnects every subscriber, since a transaction of any partition may publish on any channel.
func (h *Hub) endSessionLocked(ended *session, cause error) {
	if ended == nil || ended != h.session {
		return
	}
	ended.cancel()
	h.session = nil
	previousCount := h.gapCount
	for _, topics := range h.index.topics {
		for _, t := range topics {
			h.disconnectSubscribersLocked(t)
		}
	}
	h.logGapsLocked(previousCount, cause)
	h.wakeWaitersLocked()
}

func (h *Hub) disconnectSubscribersLocked(t *topic) {
	for _, subscribed := range t.subscriptions {
		if s := subscribed.subscriber; !s.hasGap {
			s.hasGap = true
			s.client.NotifyGap()
			h.gapCount++
		}
	}
}

func (h *Hub) logGapsLocked(previousCount uint64, cause error) {
	if h.gapCount > previousCount && !h.isClosed {
		h.logger.Warn("disconnected the subscribers, which may miss events", "subscriber_count", h.gapCount-previousCount, "cause", cause)
	}
}

func (h *Hub) wakeWaiters() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wakeWaitersLocked()
}

func (h *Hub) wakeWaitersLocked() {
	for _, waiter := range h.waiters {
		waiter.NotifyRetry()
	}
	h.waiters = nil
}

// releaseUnusedInterests ends s if it has no interest left.
func (h *Hub) releaseUnusedInterests(s *session) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.releaseInterests(h.subscriptionCounts) == 0 {
		h.endSessionLocked(s, nil)
	}
	h.wakeWaitersLocked() // This drops those that have timed out.
}

// CountReceivers returns the number of this node's subscriptions that a message on channel matches.
func (h *Hub) CountReceivers(kind Kind, channel []byte) (count int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, t := range h.index.iterateMatches(kind, channel, nil) {
		count += len(t.subscriptions)
	}
	return count
}

// CountSubscribers returns the number of this node's subscriptions to exactly name.
func (h *Hub) CountSubscribers(kind Kind, name []byte) int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if t := h.index.topics[kind][string(name)]; t != nil {
		return len(t.subscriptions)
	}
	return 0
}

// ListTopics returns the names that have a subscriber at this node, in any order.
func (h *Hub) ListTopics(kind Kind) []string {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Collect(maps.Keys(h.index.topics[kind]))
}

// GetStatistics returns the current Statistics.
func (h *Hub) GetStatistics() Statistics {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	statistics := Statistics{SubscriberCount: h.subscriberCount, DeliveredCount: h.deliveredCount.Load(), GapCount: h.gapCount}
	for kind, topics := range h.index.topics {
		statistics.TopicCounts[kind] = len(topics)
	}
	return statistics
}
