package pubsub

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

const (
	// retryInterval follows a failed call, and separates the checks for new partitions.
	retryInterval = 100 * time.Millisecond
	// lingerInterval is the least time for which an interest outlives its last request, so that short subscriptions wait for no feed.
	lingerInterval = 30 * time.Second
)

// session is a period in which the node follows the feeds without a gap.
type session struct {
	hub    *Hub
	ctx    context.Context
	cancel context.CancelFunc
	// dropReleaseRequests wakes maintainDropLog.
	dropReleaseRequests chan struct{}
	// dropReleaseMutex is held throughout releaseDrops.
	dropReleaseMutex timer.Mutex

	mutex  sync.Mutex
	owners slotOwners
	// ownersChanged is closed and replaced at each change of owners.
	ownersChanged  chan struct{}
	interests      map[feed.Interest]interestState
	filterRevision uint64
	// filterChanged is closed and replaced at each change of filterRevision.
	filterChanged chan struct{}
	// appliedRevisions has an element for each running follower: its latest feed.FrameFilter.
	appliedRevisions map[slotmap.PartitionID]uint64
	// hasSetting implies that owners is complete.
	hasSetting bool
	drops      dropLog
	// deliveredPositions has the position through which the events of each partition are dispatched.
	deliveredPositions map[slotmap.PartitionID]order.Position
}

func startSession(h *Hub) *session {
	s := &session{
		hub: h, interests: map[feed.Interest]interestState{}, filterChanged: make(chan struct{}), appliedRevisions: map[slotmap.PartitionID]uint64{},
		owners: slotOwners{tables: map[slotmap.PartitionID]slotmap.Table{}}, ownersChanged: make(chan struct{}),
		drops: dropLog{beforeRead: map[*topic]notificationSet{}, afterRead: map[*topic]notificationSet{}}, dropReleaseRequests: make(chan struct{}, 1),
		deliveredPositions: map[slotmap.PartitionID]order.Position{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	h.goroutines.Go(s.maintainFollowers)
	h.goroutines.Go(s.maintainDropLog)
	return s
}

func (s *session) maintainFollowers() {
	for releaseTime := time.Now().Add(lingerInterval); ; {
		s.startFollowers()
		if timer.SleepFor(s.ctx, retryInterval) != nil {
			return
		}
		if time.Now().After(releaseTime) {
			releaseTime = time.Now().Add(lingerInterval)
			s.hub.releaseUnusedInterests(s)
		}
	}
}

func (s *session) startFollowers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.hub.sources.ListPartitions() {
		if _, isRunning := s.appliedRevisions[id]; !isRunning {
			s.appliedRevisions[id] = 0
			f := &follower{dispatcher: dispatcher{session: s}, partition: id}
			s.hub.goroutines.Go(func() { s.removeFollower(id, f.followFeed()) })
		}
	}
}

// removeFollower ends the session if the partition owns a slot. Holding Hub.mutex keeps a subscription from being acknowledged in between.
func (s *session) removeFollower(id slotmap.PartitionID, cause error) {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.hub.wakeWaitersLocked()
	delete(s.appliedRevisions, id)
	delete(s.deliveredPositions, id)
	delete(s.owners.tables, id)
	if s.owners.ownsSlots(id) {
		s.hub.endSessionLocked(s, fmt.Errorf("the feed of partition %d has ended: %w", id, cause))
	}
}

func (s *session) setDeliveredPosition(id slotmap.PartitionID, position order.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliveredPositions[id] = position
}

// updateState calls updateLocked, and wakes the waiting subscribers.
func (s *session) updateState(updateLocked func()) {
	s.mutex.Lock()
	updateLocked()
	s.mutex.Unlock()
	s.hub.wakeWaiters()
}

// applySlots takes a feed.FrameSlots. A partition that joins a running session must not have received a slot yet.
func (s *session) applySlots(ctx context.Context, id slotmap.PartitionID, table slotmap.Table) error {
	if s.tryApplySlots(id, table, false) {
		return nil
	}
	current, err := s.hub.sources.ReadSlots(ctx)
	if err != nil {
		return err
	}
	if len(current.SelectOwner(id)) > 0 {
		s.hub.endSession(s, fmt.Errorf("partition %d received slots before its feed was followed", id))
	}
	s.tryApplySlots(id, table, true)
	return nil
}

func (s *session) tryApplySlots(id slotmap.PartitionID, table slotmap.Table, mayJoin bool) (isApplied bool) {
	var err error
	s.updateState(func() {
		_, isFollowed := s.owners.tables[id]
		wasComplete := s.owners.isComplete()
		if isApplied = isFollowed || mayJoin || !wasComplete; !isApplied {
			return
		}
		if err = s.owners.applyTable(id, table); !wasComplete && s.owners.isComplete() {
			s.hub.goroutines.Go(s.loadSetting)
		}
		close(s.ownersChanged)
		s.ownersChanged = make(chan struct{})
	})
	if err != nil {
		s.hub.endSession(s, err)
	}
	return isApplied
}

// waitForSlots returns once the partition owns the slots of events. If ctx ends first, so does the session.
func (s *session) waitForSlots(ctx context.Context, id slotmap.PartitionID, events []feed.Event) error {
	for {
		s.mutex.Lock()
		for len(events) > 0 && (!s.owners.isComplete() || s.owners.slots[events[0].Slot].Owner == id) {
			events = events[1:]
		}
		changed := s.ownersChanged
		s.mutex.Unlock()
		if len(events) == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			s.hub.endSession(s, fmt.Errorf("partition %d has an event of slot %d, which the feed of its former owner has not released", id, events[0].Slot))
			return ctx.Err()
		}
	}
}
