package pubsub

import (
	"strings"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// dispatcher turns the events of one feed into pushes.
type dispatcher struct {
	session *session
	// Reusable buffers.
	channel, push []byte
}

func (d *dispatcher) dispatchEvent(event *feed.Event) error {
	h := d.session.hub
	if event.Class == feed.ClassSetting {
		setting, err := feed.DecodeSetting(event.Payload)
		if err == nil {
			h.ApplySetting(setting)
		}
		return err
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	hasFlag := func(flag feed.Class) bool { return strings.IndexByte(h.setting.Flags, byte(flag)) >= 0 }
	switch {
	case h.session != d.session: // The subscribers of a later session get the event from that.
	case event.Class == feed.ClassMessage:
		d.sendMessageLocked(KindChannel, event.Subject, event.Payload)
	case event.Class == feed.ClassShardMessage:
		d.sendMessageLocked(KindShardChannel, event.Subject, event.Payload)
	case hasFlag(event.Class):
		if hasFlag(keyspaceFlag) {
			d.sendNotificationLocked(keyspacePrefix, event.Subject, event.Payload)
		}
		if hasFlag(keyEventFlag) {
			d.sendNotificationLocked(keyEventPrefix, event.Payload, event.Subject)
		}
	}
	return nil
}

func (d *dispatcher) sendNotificationLocked(channelPrefix string, channelSuffix, message []byte) {
	d.channel = append(append(d.channel[:0], channelPrefix...), channelSuffix...)
	d.sendMessageLocked(KindChannel, d.channel, message)
}

func (d *dispatcher) sendMessageLocked(channelKind Kind, channel, message []byte) {
	h := d.session.hub
	for kind, t := range h.index.iterateMatches(channelKind, channel) {
		if name := []byte(commandPrefixes[kind] + "message"); kind == KindPattern {
			d.push = resp.AppendRequest(d.push[:0], name, t.name, channel, message)
		} else {
			d.push = resp.AppendRequest(d.push[:0], name, channel, message)
		}
		for _, subscribed := range t.subscriptions {
			subscribed.subscriber.sendPushLocked(d.push)
		}
		h.deliveredCount.Add(uint64(len(t.subscriptions)))
	}
}
