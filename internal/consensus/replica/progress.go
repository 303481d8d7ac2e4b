package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// stallBackoffWindow is how long a seal for a stall with no failure doubles the stall timeout, so
	// that an overloaded cluster does not spend its time on recovery.
	stallBackoffWindow = 10 * time.Second
	maxDoublings       = 3
)

// progressMonitor measures for how long the stable position has stood still, and its age. Only stale reads and salvages rely on it.
type progressMonitor struct {
	advancedAt  time.Duration // when the stable position last moved
	restartedAt time.Duration // the same, or a later event that restarts the stall timeout
	currentAt   time.Duration // when the state last followed the cluster's
	// completeTime is the CheckpointSummary.CompleteTime of the stable position.
	completeTime order.Timestamp
	// executedTimestamp is the highest of an executed write since ResetExecutedTimestamp.
	executedTimestamp order.Timestamp
	// ageProbes are the incomplete ones, oldest first.
	ageProbes     []*ageProbe
	nextProbeTime time.Duration
	// stallCount counts the recent seals for a stall with no failure. The last began at stalledAt.
	stallCount int
	stalledAt  time.Duration
}

func (m *progressMonitor) recordAdvance(now time.Duration) { m.restartedAt, m.advancedAt = now, now }

func (m *progressMonitor) restartTimeout(now time.Duration) { m.restartedAt = now }

// extendTimeout excludes a delay of this replica's own from the stall timeout.
func (m *progressMonitor) extendTimeout(delay, now time.Duration) {
	m.restartedAt = min(m.restartedAt+delay, now)
}

func (m *progressMonitor) recordStall(now time.Duration) {
	m.stallCount, m.stalledAt = m.getStallDoublings(now)+1, now
}

func (m *progressMonitor) getStallDoublings(now time.Duration) int {
	if now-m.stalledAt > stallBackoffWindow {
		return 0
	}
	return min(m.stallCount, maxDoublings)
}
