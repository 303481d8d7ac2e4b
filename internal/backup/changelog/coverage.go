package changelog

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Coverage is the times that a backup can be restored to, both included. They are whole milliseconds. The zero value is empty.
type Coverage struct{ Start, End time.Time }

// IsEmpty reports whether no time is covered.
func (c Coverage) IsEmpty() bool { return c.End.IsZero() }

// String returns both times, in the syntax of restore --until.
func (c Coverage) String() string {
	if c.IsEmpty() {
		return "only its snapshot"
	}
	return FormatTime(c.Start) + " to " + FormatTime(c.End)
}

// FormatTime formats a time as RFC 3339, in UTC and with milliseconds.
func FormatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

// timeline is the extent of one partition's batches.
//
// The *effective time* of a proposal is the highest of its own Time, those of the earlier proposals, and the endTime before its
// batch. So the proposals up to any time are a prefix, although a new epoch or another replica's clock can lower Time.
type timeline struct {
	position order.Position
	slots    slotVersions
	// No proposal of a later batch has an effective time below endTime. Both are zero before the first batch.
	startTime, endTime order.Timestamp
}

// timelines is the extent of a log.
type timelines struct {
	base       cut.Cut
	partitions map[slotmap.PartitionID]*timeline
	// hasBarriers means that the barriers determine the coverage, and not the times of the batches.
	hasBarriers bool
	// lastBarrier tells which partitions are retired.
	lastBarrier changestream.Barrier
	// pendingBarriers lack changes, or follow one that does. barrierCoverage spans the others.
	pendingBarriers []*changestream.Barrier
	barrierCoverage Coverage
}

func newTimelines(base cut.Cut) *timelines {
	created := &timelines{base: base, partitions: map[slotmap.PartitionID]*timeline{}}
	for _, run := range base.Slots {
		if created.partitions[run.Owner] == nil {
			created.partitions[run.Owner] = &timeline{position: base.Positions[run.Owner], slots: newSlotVersions(base.Slots, run.Owner)}
		}
	}
	return created
}

// ListPartitions returns the partitions whose changes a log of base needs.
func ListPartitions(base cut.Cut) []slotmap.PartitionID {
	return slices.Sorted(maps.Keys(newTimelines(base).partitions))
}

// addBatch refuses a gap or a repetition (rule X20).
func (t *timelines) addBatch(batch *changestream.Batch) error {
	line := t.partitions[batch.Partition]
	if t.hasBarriers {
		line = t.getTimeline(batch.Partition)
	}
	if line == nil || batch.After != line.position {
		return fmt.Errorf("the changes of partition %d after position %v do not continue the earlier ones", batch.Partition, batch.After)
	}
	if line.startTime == 0 {
		line.startTime = batch.AfterTime
	}
	line.position, line.endTime = batch.Through, max(line.endTime, batch.ThroughTime)
	for index := range batch.Proposals {
		line.endTime = max(line.endTime, batch.Proposals[index].Time)
		line.slots.applyMarkers(&batch.Proposals[index], func(uint16, slotmap.Version) {})
	}
	return nil
}

func (t *timelines) getCoverage() Coverage {
	if t.completeBarriers(); t.hasBarriers {
		return t.barrierCoverage
	}
	startTime, endTime := order.Timestamp(0), order.MaxTimestamp
	for _, line := range t.partitions {
		startTime, endTime = max(startTime, line.startTime), min(endTime, line.endTime)
	}
	truncateTime := func(instant order.Timestamp) time.Time {
		return time.Unix(0, int64(instant)).Truncate(time.Millisecond).UTC()
	}
	coverage := Coverage{Start: truncateTime(startTime.Add(time.Millisecond - 1)), End: truncateTime(endTime - 1)}
	if coverage.End.Before(coverage.Start) {
		return Coverage{}
	}
	return coverage
}
