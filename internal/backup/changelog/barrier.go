package changelog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// addBarrier ignores the barrier without positions, which only selects the kind of the log.
func (t *timelines) addBarrier(barrier *changestream.Barrier) {
	if t.hasBarriers = true; len(barrier.Positions) > 0 {
		t.pendingBarriers, t.lastBarrier = append(t.pendingBarriers, barrier), *barrier
	}
}

// getTimeline adds that of a partition without slots in the snapshot, or of a later one.
func (t *timelines) getTimeline(id slotmap.PartitionID) *timeline {
	if t.partitions[id] == nil {
		t.partitions[id] = &timeline{position: t.base.Positions[id], slots: slotVersions{}}
	}
	return t.partitions[id]
}

// isFinished reports whether partition id is retired, and the timelines have all its changes that matter.
func (t *timelines) isFinished(id slotmap.PartitionID) bool {
	return t.lastBarrier.IsRetired(id) && len(t.getTimeline(id).slots) == 0
}

// isComplete reports whether the timelines have every change at or below barrier.
func (t *timelines) isComplete(barrier *changestream.Barrier) bool {
	for id := range barrier.Positions {
		t.getTimeline(id)
	}
	for id, line := range t.partitions {
		if !t.isFinished(id) && (barrier.IsRetired(id) || line.position.IsBefore(barrier.Positions[id])) {
			return false
		}
	}
	return true
}

// completeBarriers moves the leading complete barriers out of pendingBarriers, and returns them.
func (t *timelines) completeBarriers() (completed []*changestream.Barrier) {
	for len(t.pendingBarriers) > 0 && t.isComplete(t.pendingBarriers[0]) {
		barrier := t.pendingBarriers[0]
		completed, t.pendingBarriers = append(completed, barrier), t.pendingBarriers[1:]
		t.barrierCoverage = Coverage{Start: cmp.Or(t.barrierCoverage.Start, barrier.Time), End: barrier.Time}
	}
	return completed
}

// findBarrier returns the last barrier at or before until that splits no transaction (rule X22). The first is the snapshot.
func (l *Log) findBarrier(until time.Time) (*changestream.Barrier, error) {
	end, _ := slices.BinarySearchFunc(l.barriers, until.Add(1), func(barrier *changestream.Barrier, limit time.Time) int { return barrier.Time.Compare(limit) })
	for _, listed := range slices.Backward(l.barriers[1:end]) {
		barrier := &changestream.Barrier{Time: listed.Time, Positions: maps.Clone(listed.Positions)}
		for id := range listed.NextPartition {
			if listed.IsRetired(id) {
				barrier.Positions[id] = order.Position{Epoch: ^order.Epoch(0)}
			}
		}
		positions := maps.Clone(barrier.Positions)
		if err := l.excludeSplitTransactions(positions); err != nil || maps.Equal(positions, barrier.Positions) {
			return barrier, err
		}
	}
	return l.barriers[0], nil
}
