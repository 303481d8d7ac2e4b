package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file lets a salvage read the store of a replica that a move has stopped. Until its successor has caught up, that is the site's only copy.

const (
	ownershipFormatVersion = 1
	// stoppedSnapshotIdleTimeout lets the reads of one salvage share a snapshot, since a large store takes seconds to open.
	stoppedSnapshotIdleTimeout = 10 * time.Second
)

var errNoData = errors.New("the replica has no data")

func (s *storage) getOwnershipPath(id placement.PartitionID) string {
	return filepath.Join(s.getStoreDirectory(id), "ownership")
}

func (s *storage) getRestoringEpochPath(id placement.PartitionID) string {
	return filepath.Join(s.getStoreDirectory(id), "restoring-epoch")
}

// saveOwnership keeps ownership, which may be nil, and restoringEpoch, which may be zero, with a store whose log is about to leave the node.
func (s *storage) saveOwnership(id placement.PartitionID, ownership *slotmap.Ownership, restoringEpoch order.Epoch) error {
	if _, err := s.host.getFileSystem().Stat(s.getStoreDirectory(id)); ownership == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if restoringEpoch != 0 {
		serializeEpoch := func(c *codec.Coder) { codec.Unsigned(c, &restoringEpoch) }
		if err := diskfile.Write(s.host.getFileSystem(), s.getRestoringEpochPath(id), ownershipFormatVersion, serializeEpoch); err != nil {
			return err
		}
	}
	return diskfile.Write(s.host.getFileSystem(), s.getOwnershipPath(id), ownershipFormatVersion, func(c *codec.Coder) { slotmap.SerializeOwnership(c, ownership) })
}

// stoppedSnapshot keeps its store locked, which defers the store's deletion and the start of a replica on it.
type stoppedSnapshot struct {
	*statemachine.Snapshot
	slots          slotmap.Table
	referenceCount int
}

// stoppedSnapshots holds the open snapshots of stopped stores.
type stoppedSnapshots struct {
	mutex     timer.Mutex
	snapshots map[placement.PartitionID]*stoppedSnapshot
}

// useStoppedStore is useCurrentSnapshot for a salvage of a partition without a running replica on this node.
func (s *dataServer) useStoppedStore(id placement.PartitionID, use func(*statemachine.Snapshot, slotmap.Table) error) error {
	snapshot, err := s.stopped.acquireSnapshot(s.node, id)
	if err != nil {
		return err
	}
	defer time.AfterFunc(stoppedSnapshotIdleTimeout, func() { s.stopped.releaseSnapshot(id) })
	return use(snapshot.Snapshot, snapshot.slots)
}

func (s *stoppedSnapshots) acquireSnapshot(n *node, id placement.PartitionID) (snapshot *stoppedSnapshot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if snapshot = s.snapshots[id]; snapshot == nil {
		if snapshot, err = n.openStoppedStore(id); err != nil {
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

func (n *node) openStoppedStore(id placement.PartitionID) (*stoppedSnapshot, error) {
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	if n.isStopped || n.isOpeningReplicas() || n.getPartitions()[id] != nil {
		return nil, errNotServing
	}
	var ownership slotmap.Ownership
	s, fileSystem := n.storage, n.host.getFileSystem()
	exists, err := diskfile.Read(fileSystem, s.getOwnershipPath(id), ownershipFormatVersion, func(c *codec.Coder) { slotmap.SerializeOwnership(c, &ownership) })
	if !exists || err != nil {
		return nil, errors.Join(errNoData, err)
	}
	var restoringEpoch order.Epoch
	if _, err := diskfile.Read(fileSystem, s.getRestoringEpochPath(id), ownershipFormatVersion, func(c *codec.Coder) { codec.Unsigned(c, &restoringEpoch) }); err != nil {
		return nil, err
	}
	if _, err := fileSystem.Stat(s.getWrongRowsMarkerPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("the store of partition %d may have wrong rows", id), err)
	}
	opened, checkpoint, err := statemachine.Open(s.getStoreDirectory(id), s.buildMachineOptions(id))
	if err != nil {
		return nil, err
	} else if checkpoint.Position == (order.Position{}) {
		return nil, errors.Join(errNoData, opened.Close())
	}
	snapshots := make(chan *statemachine.Snapshot, 1)
	opened.TakeSnapshot(func(snapshot *statemachine.Snapshot) { snapshots <- snapshot })
	if err := opened.Close(); err != nil {
		return nil, err
	}
	snapshot := <-snapshots
	if checkpoint.Position.IsBefore(order.Position{Epoch: restoringEpoch, Timestamp: order.MaxTimestamp}) { // Only the log has the end of the restore.
		return &stoppedSnapshot{Snapshot: snapshot}, nil
	}
	return &stoppedSnapshot{Snapshot: snapshot, slots: selectSalvagedSlots(snapshot, &ownership)}, nil
}
