package backup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// Each partition dates its changes by its own clock. This file converts those times to one reference clock, that of the median partition.

// clockComparisonInterval also bounds a comparison that a stream waits for, which must not reach streamIdleTimeout.
const clockComparisonInterval = time.Second

// referenceClock is safe for concurrent use.
type referenceClock struct {
	cluster *cluster
	ids     []slotmap.PartitionID

	mutex sync.Mutex
	// leads has the duration by which the clock of each partition is ahead of the reference.
	leads map[slotmap.PartitionID]time.Duration
	// The reference read at most latestTime at requestTime. Both are zero until a comparison has succeeded.
	latestTime, requestTime time.Time
}

// compareClocks keeps the previous leads unless every partition can tell the time within timeout.
func (r *referenceClock) compareClocks(ctx context.Context, timeout time.Duration) {
	if len(r.ids) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client, _ := r.cluster.getCurrentClient()
	requestTime := time.Now()
	if clocks, err := client.ReadPartitionClocks(ctx, r.ids); err == nil && len(clocks) == len(r.ids) {
		r.updateLeads(clocks, requestTime)
	}
}

// runComparisons returns when ctx ends.
func (r *referenceClock) runComparisons(ctx context.Context) {
	for timer.SleepFor(ctx, clockComparisonInterval) == nil {
		r.compareClocks(ctx, admin.IdleTimeout)
	}
}

// updateLeads changes each lead only as far as clocks contradict it. So equal clocks keep the lead 0, however slow their comparison is.
func (r *referenceClock) updateLeads(clocks admin.PartitionClocks, requestTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if requestTime.Before(r.requestTime) {
		return
	}
	referenceID := selectReferencePartition(clocks, requestTime)
	reference, leads := clocks[referenceID], map[slotmap.PartitionID]time.Duration{}
	for id, bounds := range clocks {
		if id != referenceID {
			leads[id] = min(max(r.leads[id], bounds.Earliest.Sub(reference.Latest)), bounds.Latest.Sub(reference.Earliest))
		}
	}
	r.leads, r.latestTime, r.requestTime = leads, reference.Latest, requestTime
}

// selectReferencePartition returns the partition with the median clock. Of two medians, it returns the one that is nearer to localTime.
func selectReferencePartition(clocks admin.PartitionClocks, localTime time.Time) slotmap.PartitionID {
	ids := slices.Sorted(maps.Keys(clocks))
	slices.SortStableFunc(ids, func(a, b slotmap.PartitionID) int { return clocks[a].Earliest.Compare(clocks[b].Earliest) })
	lower, upper := ids[(len(ids)-1)/2], ids[len(ids)/2]
	if clocks[upper].Earliest.Sub(localTime).Abs() < clocks[lower].Earliest.Sub(localTime).Abs() {
		return upper
	}
	return lower
}

// getLatestTime returns an upper bound of the reference clock, unless no comparison has succeeded.
func (r *referenceClock) getLatestTime() (_ time.Time, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latestTime.Add(time.Since(r.requestTime)), !r.requestTime.IsZero()
}

func (r *referenceClock) getLead(id slotmap.PartitionID) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leads[id]
}

// convertBatch dates batch, whose encoding is encoded, by the reference clock, and returns its new encoding. A partition's
// effective time never decreases, so a time in the future causes a comparison first.
func (r *referenceClock) convertBatch(ctx context.Context, batch *changestream.Batch, encoded []byte) []byte {
	if latestTime, isKnown := r.getLatestTime(); isKnown && time.Unix(0, int64(batch.ThroughTime)).Sub(latestTime) > r.getLead(batch.Partition) {
		r.compareClocks(ctx, clockComparisonInterval)
	}
	lead := r.getLead(batch.Partition)
	if lead == 0 {
		return encoded
	}
	batch.ShiftTimes(-lead)
	return changestream.EncodeBatch(batch)
}
