package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
)

const (
	// stallBackoffWindow is how long a seal for a stall with no failure doubles the stall timeout, so
	// that an overloaded cluster does not spend its time on recovery.
	stallBackoffWindow = 10 * time.Second
	maxDoublings       = 3
	// minCurrentWindowCount windows in a row show that a replica keeps up, and is not merely near the end of a catch-up.
	minCurrentWindowCount = 3
)

// progressMonitor measures for how long the stable position has stood still, and its age. Only stale reads and salvages rely on it.
type progressMonitor struct {
	advancedAt  time.Duration // when the stable position last moved
	restartedAt time.Duration // the same, or a later event that restarts the stall timeout
	currentAt   time.Duration // when the state last followed the cluster's
	// completeTime is the CheckpointSummary.CompleteTime of the stable position.
	completeTime order.Timestamp
	// executedPosition is the highest of an executed write.
	executedPosition order.Position
	// ageProbes are the incomplete ones, oldest first.
	ageProbes     []*ageProbe
	nextProbeTime time.Duration
	// stallCount counts the recent seals for a stall with no failure. The last began at stalledAt.
	stallCount int
	stalledAt  time.Duration
	// decided is the result of findDecidedPosition at the last flush, and windowDecided that at the end of the last peerdelay.Window.
	decided, windowDecided order.Position
	// currentWindowCount is the number of windows in a row in which decided has advanced, and no peer was ahead.
	currentWindowCount int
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

func (m *progressMonitor) recordWindow(isCurrent bool) {
	if m.currentWindowCount++; !isCurrent || !m.windowDecided.IsBefore(m.decided) {
		m.currentWindowCount = 0
	}
	m.windowDecided = m.decided
}

// isKeepingUp is true even on saturated links, where some peer always has a backlog.
func (m *progressMonitor) isKeepingUp() bool { return m.currentWindowCount >= minCurrentWindowCount }

// findDecidedPosition returns the position through which every proposal is committed or aborted. The stable position needs
// only this node's processors, and the inputs of transactions, to reach it.
func (r *Replica) findDecidedPosition() order.Position {
	decided := r.positions.stable
	for e := r.epochs.getEpoch(decided.Epoch); e != nil && r.positions.canExecute(); e = r.epochs.getEpoch(e.number + 1) {
		position := order.Position{Epoch: e.number, Timestamp: e.getHorizon()}
		for index := range e.streams {
			if p := e.streams[index].findFirstUndecided(); p != nil {
				position.Timestamp = min(position.Timestamp, p.timestamp-1)
			}
		}
		if decided.IsBefore(position) {
			decided = position
		}
		if decided != e.getEnd() {
			break
		}
	}
	return decided
}

// isEpochDecided reports whether a seal of e would have told this replica nothing at the last flush.
func (r *Replica) isEpochDecided(e *epoch) bool { return !r.progress.decided.IsBefore(e.getEnd()) }

// findSitesAhead returns the connected peers that have executed a peerdelay.Window beyond what this replica has decided.
func (r *Replica) findSitesAhead() (sites knowledge.SiteSet) {
	for site := range r.links.getConnectedPeers().All() {
		if isBehindBy(r.progress.decided, r.peers[site].header.stable, peerdelay.Window) {
			sites = sites.With(site)
		}
	}
	return sites
}

// isFarBehind reports whether the decided position of h is over getMaxSilence behind this replica's. Its sender cannot
// tell: the headers that it has may be as old as its data.
func (r *Replica) isFarBehind(h *header) bool {
	return isBehindBy(h.decided, r.progress.decided, r.getMaxSilence())
}

func isBehindBy(position, other order.Position, duration time.Duration) bool {
	return position.IsBefore(other) && position.Timestamp < other.Timestamp.Add(-duration)
}
