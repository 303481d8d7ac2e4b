package replicaset

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file lets a salvage read the store of a replica that a move has stopped. Until its successor has caught up, that is the site's only copy.

// stoppedSnapshotIdleTimeout lets the reads of one salvage share a snapshot, since a large store takes seconds to open.
const stoppedSnapshotIdleTimeout = 10 * time.Second

// stoppedSnapshot keeps its store locked, which defers the store's deletion and the start of a replica on it.
type stoppedSnapshot struct {
	*statemachine.Snapshot
	referenceCount int
}

// stoppedSnapshots holds the open snapshots of stopped stores.
type stoppedSnapshots struct {
	mutex     timer.Mutex
	snapshots map[placement.PartitionID]*stoppedSnapshot
}

// UseStoppedStore calls use with a snapshot of a partition without a running replica on this node.
func (s *Set) UseStoppedStore(id placement.PartitionID, use func(*statemachine.Snapshot) error) error {
	snapshot, err := s.stopped.acquireSnapshot(s, id)
	if err != nil {
		return err
	}
	defer time.AfterFunc(stoppedSnapshotIdleTimeout, func() { s.stopped.releaseSnapshot(id) })
	return use(snapshot.Snapshot)
}

func (s *stoppedSnapshots) acquireSnapshot(set *Set, id placement.PartitionID) (snapshot *stoppedSnapshot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if snapshot = s.snapshots[id]; snapshot == nil {
		if snapshot, err = set.openStoppedStore(id); err != nil {
			return nil, err
		}
		s.snapshots[id] = snapshot
	}
	snapshot.referenceCount++
	return snapshot, nil
}

func (s *stoppedSnapshots) releaseSnapshot(id placement.PartitionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.snapshots[id]
	if snapshot.referenceCount--; snapshot.referenceCount == 0 {
		snapshot.Close()
		delete(s.snapshots, id)
	}
}

func (s *Set) openStoppedStore(id placement.PartitionID) (*stoppedSnapshot, error) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	if s.isStopped || s.IsOpeningReplicas() || s.Views.GetPartitions()[id] != nil {
		return nil, view.ErrNotServing
	}
	snapshot, err := s.Storage.OpenSnapshot(id)
	return &stoppedSnapshot{Snapshot: snapshot}, err
}
