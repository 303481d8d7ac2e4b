package pubsub

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// This file orders a node's own CONFIG SET after the earlier writes, so that these disconnect none of its subscribers.

const checkpointPollInterval = 5 * time.Millisecond

// PrepareSettingChange reports whether every write that was acknowledged before the call has had all its notifications.
// It waits for that until ctx ends.
func (h *Hub) PrepareSettingChange(ctx context.Context) bool {
	s := h.getKeyspaceSession()
	if s == nil {
		return true
	}
	s.mutex.Lock()
	partitions := slices.Sorted(maps.Keys(s.owners.tables))
	s.mutex.Unlock()
	var group errgroup.Group
	for _, id := range partitions {
		group.Go(func() error { return s.waitForAcknowledgedWrites(ctx, id) })
	}
	return group.Wait() == nil && s.releaseDrops(ctx)
}

// FinishSettingChange is ApplySetting for a write that was submitted after PrepareSettingChange had returned true.
func (h *Hub) FinishSettingChange(setting feed.Setting) {
	h.ApplySetting(setting)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if setting.Revision != h.settingRevision {
		return
	}
	for _, topics := range h.index.topics {
		for _, t := range topics {
			h.startHistoryLocked(t)
		}
	}
}

// getKeyspaceSession returns nil unless a subscription can match a notification.
func (h *Hub) getKeyspaceSession() *session {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for interest, count := range h.subscriptionCounts {
		if interest != feed.InterestMessages && count > 0 {
			return h.session
		}
	}
	return nil
}

// waitForAcknowledgedWrites uses a second stream as a read barrier.
func (s *session) waitForAcknowledgedWrites(ctx context.Context, id slotmap.PartitionID) error {
	barrier := s.openFirstStream(ctx, id, s.hub.sources.ListReplicaNodes(id))
	if barrier == nil {
		return errNoReplica
	}
	barrier.closeStream()
	return timer.PollUntil(ctx, checkpointPollInterval, func() (bool, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !s.deliveredPositions[id].IsBefore(barrier.startPosition), nil
	})
}
