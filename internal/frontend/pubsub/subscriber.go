package pubsub

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// subscriptionOverheadBytes is about the memory of a subscription and its topic, without the name.
const subscriptionOverheadBytes = 192

// MinSharedPushBytes is the size from which the subscribers of a message share one copy of it.
const MinSharedPushBytes = 16 << 10

// Client is the connection of a Subscriber. Any goroutine calls its methods, which must neither block nor call the Hub.
type Client interface {
	// SendPush copies a RESP2 array, which RESP3 sends as a push. It may keep one of MinSharedPushBytes or more, which never changes.
	SendPush(array []byte)
	// NotifyGap ends the connection, because it may miss a message.
	NotifyGap()
	// NotifyRetry follows a call of Subscribe that returned false.
	NotifyRetry()
}

// Subscriber holds the subscriptions of one connection. One goroutine at a time calls its methods.
type Subscriber struct {
	hub           *Hub
	client        Client
	subscriptions [KindCount]map[string]*subscription
	heldBytes     int
	// hasGap is guarded by Hub.mutex. Once it is set, the client gets no further push.
	hasGap bool
}

// NewSubscriber returns a Subscriber without subscriptions, which the caller must close.
func (h *Hub) NewSubscriber(client Client) *Subscriber {
	return &Subscriber{hub: h, client: client, subscriptions: [KindCount]map[string]*subscription{{}, {}, {}}}
}

// EstimateBytes returns the memory of a subscription to name.
func EstimateBytes(name []byte) int { return 4*len(name) + subscriptionOverheadBytes }

// GetHeldBytes returns the sum of EstimateBytes over the subscriptions.
func (s *Subscriber) GetHeldBytes() int { return s.heldBytes }

// CountSubscriptions returns the number of subscriptions of one kind.
func (s *Subscriber) CountSubscriptions(kind Kind) int { return len(s.subscriptions[kind]) }

// HasSubscriptions reports whether the connection is in subscribed mode.
func (s *Subscriber) HasSubscriptions() bool { return s.heldBytes > 0 }

// Subscribe adds and acknowledges each of names. It returns false, without effect, until the node receives their events.
func (s *Subscriber) Subscribe(kind Kind, names [][]byte) bool {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.requireEventsLocked(kind, names) {
		h.waiters = append(h.waiters, s.client)
		return false
	}
	for _, name := range names {
		if key := string(name); s.subscriptions[kind][key] == nil {
			s.subscriptions[kind][key] = &subscription{subscriber: s}
			h.index.addSubscription(kind, key, s.subscriptions[kind][key])
			if t := h.index.topics[kind][key]; len(t.subscriptions) == 1 {
				h.startHistoryLocked(t)
			}
			s.countSubscriptionLocked(kind, name, 1)
		}
		s.sendAcknowledgementLocked(kind, "subscribe", resp.AppendBulk(nil, name))
	}
	return true
}

// RequestEvents makes the node start to receive the events of names, which a later Subscribe then need not wait for.
func (s *Subscriber) RequestEvents(kind Kind, names [][]byte) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.hub.requireEventsLocked(kind, names)
}

// Unsubscribe removes and acknowledges each of names, or every subscription of kind if names is empty.
func (s *Subscriber) Unsubscribe(kind Kind, names [][]byte) {
	if len(names) == 0 {
		names = s.listNames(kind)
	}
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	if len(names) == 0 {
		s.sendAcknowledgementLocked(kind, "unsubscribe", []byte(resp.Null))
	}
	for _, name := range names {
		s.removeSubscriptionLocked(kind, name)
		s.sendAcknowledgementLocked(kind, "unsubscribe", resp.AppendBulk(nil, name))
	}
}

// Close removes every subscription without an acknowledgement.
func (s *Subscriber) Close() {
	for kind := range KindCount {
		for _, name := range s.listNames(kind) {
			s.hub.mutex.Lock()
			s.removeSubscriptionLocked(kind, name)
			s.hub.mutex.Unlock()
		}
	}
}

func (s *Subscriber) listNames(kind Kind) (names [][]byte) {
	for _, name := range slices.Sorted(maps.Keys(s.subscriptions[kind])) {
		names = append(names, []byte(name))
	}
	return names
}

func (s *Subscriber) removeSubscriptionLocked(kind Kind, name []byte) {
	if removed := s.subscriptions[kind][string(name)]; removed != nil {
		delete(s.subscriptions[kind], string(name))
		s.hub.index.removeSubscription(kind, string(name), removed)
		s.countSubscriptionLocked(kind, name, -1)
	}
}

func (s *Subscriber) countSubscriptionLocked(kind Kind, name []byte, delta int) {
	s.hub.subscriberCount -= min(s.heldBytes, 1)
	s.heldBytes += delta * EstimateBytes(name)
	s.hub.subscriberCount += min(s.heldBytes, 1)
	s.hub.subscriptionCounts[getInterest(kind, name)] += delta
}

// sendAcknowledgementLocked counts shard channels apart from the other kinds, as Redis does.
func (s *Subscriber) sendAcknowledgementLocked(kind Kind, commandName string, encodedName []byte) {
	count := len(s.subscriptions[KindChannel]) + len(s.subscriptions[KindPattern])
	if kind == KindShardChannel {
		count = len(s.subscriptions[kind])
	}
	push := resp.AppendBulk(resp.AppendArrayHeader(nil, 3), commandPrefixes[kind]+commandName)
	s.sendPushLocked(resp.AppendInteger(append(push, encodedName...), int64(count)))
}

func (s *Subscriber) sendPushLocked(push []byte) {
	if !s.hasGap {
		s.client.SendPush(push)
	}
}
