package pubsub

import (
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// dispatcher turns the events of one feed into pushes.
type dispatcher struct {
	session *session
	// missedTopics match a dropped notification of the current event that their history selects.
	missedTopics []*topic
	// costlyTopics took too long to match the current event.
	costlyTopics []*topic
	// Reusable buffers.
	channel, push []byte
}

func (d *dispatcher) dispatchEvent(event *feed.Event) error {
	h := d.session.hub
	if event.Class == feed.ClassSetting {
		setting, err := feed.DecodeSetting(event.Payload)
		if err == nil {
			d.session.applyCompleteSetting(setting)
		}
		return err
	}
	if d.deliverEvent(event); len(d.missedTopics)+len(d.costlyTopics) > 0 {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.disconnectTopicsLocked(d.missedTopics, errSettingChanged)
		h.disconnectTopicsLocked(d.costlyTopics, errCostlyPattern)
		d.missedTopics, d.costlyTopics = nil, nil
	}
	return nil
}

func (d *dispatcher) deliverEvent(event *feed.Event) {
	h := d.session.hub
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	switch {
	case h.session != d.session: // The subscribers of a later session get the event from that.
	case event.Class == feed.ClassMessage:
		d.sendMessageLocked(KindChannel, event.Subject, event.Payload)
	case event.Class == feed.ClassShardMessage:
		d.sendMessageLocked(KindShardChannel, event.Subject, event.Payload)
	default:
		d.sendNotificationLocked(getNotificationBit(event.Class, keyspaceFlag), keyspacePrefix, event.Subject, event.Payload)
		d.sendNotificationLocked(getNotificationBit(event.Class, keyEventFlag), keyEventPrefix, event.Payload, event.Subject)
	}
}

// sendNotificationLocked records a drop instead if the setting does not select notificationBit.
func (d *dispatcher) sendNotificationLocked(notificationBit notificationSet, channelPrefix string, channelSuffix, message []byte) {
	h := d.session.hub
	d.channel = append(append(d.channel[:0], channelPrefix...), channelSuffix...)
	if h.selected&notificationBit != 0 {
		d.sendMessageLocked(KindChannel, d.channel, message)
		return
	}
	for _, t := range h.index.iterateMatches(KindChannel, d.channel, &d.costlyTopics) {
		if t.history.selected&notificationBit != 0 {
			d.missedTopics = append(d.missedTopics, t)
		} else {
			d.session.recordDrop(t, notificationBit)
		}
	}
}

func (d *dispatcher) sendMessageLocked(channelKind Kind, channel, message []byte) {
	h := d.session.hub
	for kind, t := range h.index.iterateMatches(channelKind, channel, &d.costlyTopics) {
		if name := []byte(commandPrefixes[kind] + "message"); kind == KindPattern {
			d.push = resp.AppendRequest(d.push[:0], name, t.name, channel, message)
		} else {
			d.push = resp.AppendRequest(d.push[:0], name, channel, message)
		}
		for _, subscribed := range t.subscriptions {
			subscribed.subscriber.sendPushLocked(d.push)
		}
		if len(d.push) >= MinSharedPushBytes {
			d.push = nil
		}
		h.deliveredCount.Add(uint64(len(t.subscriptions)))
	}
}
