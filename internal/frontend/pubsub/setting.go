package pubsub

import (
	"context"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// This file applies changes of notify-keyspace-events. A change conflicts with no write, so the node can receive it
// after the event of a later write, or before that of an earlier one. The subscribers of a topic are therefore
// disconnected if the node drops a matching notification that another revision selects. Every revision arrives in the
// feed, or the session ends. See journal/bugs/notification-missed-after-config-set.md.

// settingHistory describes the revisions that can apply to the writes of which a topic's subscribers must be notified.
type settingHistory struct {
	// firstRevision was stored before the first subscription was acknowledged.
	firstRevision uint64
	// selected is the union over the known revisions from firstRevision on.
	selected notificationSet
}

// dropLog has the dropped notifications whose writes may have followed a revision that the node has not received.
type dropLog struct {
	// beforeRead were dropped before the latest read of the setting started, and afterRead since.
	beforeRead, afterRead map[*topic]notificationSet
	// completeRevision is that through which the node has received every revision of the session.
	completeRevision uint64
}

func (h *Hub) startHistoryLocked(t *topic) {
	t.history = settingHistory{h.settingRevision, h.selected}
}

// ApplySetting disconnects the subscribers that may have missed a notification under setting. It then adopts setting,
// unless the Hub has a later one.
func (h *Hub) ApplySetting(setting feed.Setting) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, selected := h.selected, selectNotifications(setting.Flags)
	if setting.Revision > h.settingRevision {
		h.settingRevision, h.selected = setting.Revision, selected
	}
	if selected&^previous == 0 {
		return
	}
	var missedTopics []*topic
	for _, topics := range h.index.topics {
		for _, t := range topics {
			if setting.Revision < t.history.firstRevision {
				continue
			}
			t.history.selected |= selected
			if h.session != nil && h.session.getDrops(t)&selected != 0 {
				missedTopics = append(missedTopics, t)
			}
		}
	}
	h.disconnectTopicsLocked(missedTopics, errSettingChanged)
}

func (h *Hub) disconnectTopicsLocked(topics []*topic, cause error) {
	defer h.logGapsLocked(h.gapCount, cause)
	for _, t := range topics {
		h.disconnectSubscribersLocked(t)
		h.startHistoryLocked(t) // A client can subscribe again before its former connection has released t.
	}
}

// applyCompleteSetting takes a revision before which the session has missed none.
func (s *session) applyCompleteSetting(setting feed.Setting) {
	s.hub.ApplySetting(setting)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drops.completeRevision = max(s.drops.completeRevision, setting.Revision)
}

// loadSetting runs once every feed is followed, so that no later change is missed.
func (s *session) loadSetting() {
	_ = timer.PollUntil(s.ctx, retryInterval, func() (bool, error) { // It fails only at the end of the session.
		setting, err := s.hub.sources.ReadSetting(s.ctx)
		if err == nil {
			s.applyCompleteSetting(setting)
			s.updateState(func() { s.hasSetting = true })
		}
		return err == nil, nil
	})
}

func (s *session) recordDrop(t *topic, dropped notificationSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drops.afterRead[t] |= dropped
	s.requestDropRelease()
}

func (s *session) getDrops(t *topic) notificationSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drops.beforeRead[t] | s.drops.afterRead[t]
}

func (s *session) requestDropRelease() {
	select {
	case s.dropReleaseRequests <- struct{}{}:
	default:
	}
}

// maintainDropLog keeps a change of the setting from disconnecting subscribers because of much earlier writes.
func (s *session) maintainDropLog() {
	for err := error(nil); err == nil; err = timer.SleepFor(s.ctx, retryInterval) {
		select {
		case <-s.ctx.Done():
		case <-s.dropReleaseRequests:
			if !s.releaseDrops(s.ctx) {
				s.requestDropRelease()
			}
		}
	}
}

// releaseDrops removes the drops before the call if the node has received every revision that precedes them, and reports that.
func (s *session) releaseDrops(ctx context.Context) (isReleased bool) {
	s.dropReleaseMutex.Lock()
	defer s.dropReleaseMutex.Unlock()
	s.mutex.Lock()
	for t, dropped := range s.drops.afterRead {
		s.drops.beforeRead[t] |= dropped
	}
	clear(s.drops.afterRead)
	s.mutex.Unlock()

	setting, err := s.hub.sources.ReadSetting(ctx)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isReleased = err == nil && setting.Revision <= s.drops.completeRevision; isReleased {
		clear(s.drops.beforeRead)
	}
	return isReleased
}
