package replica

import (
	"cmp"
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file bounds the age of the stable position by the replica's own monotonic clock. The protocol clock cannot
// do that, because it takes half of a one-way delay for an offset.

const (
	// maxCurrentAge is the age of the stable position up to which a replica counts as current. It exceeds a wide-area round trip.
	maxCurrentAge = 500 * time.Millisecond
	// neverCurrent is the value of currentAt until the first ageProbe is complete.
	neverCurrent = time.Duration(math.MinInt64 / 2)
	// ageProbeTimeout bounds the number of incomplete probes.
	ageProbeTimeout = 10 * time.Second
)

// ageProbe is a barrier without reads. A peer replies by acknowledging a message, so it causes none and wakes no replica.
type ageProbe struct {
	barrier
	sentAt time.Duration
	// sentTime is a lower bound of the true time at sentAt, or zero.
	sentTime order.Timestamp
	// lastNumbers has the last message to each site before sentAt.
	lastNumbers [knowledge.MaxSites]messageNumber
	// limit is the last proposal that the barrier names, once hasLimit is set.
	limit    order.Position
	hasLimit bool
}

// updateAgeProbes precedes the messages of a flush.
func (r *Replica) updateAgeProbes() {
	m, now := &r.progress, r.now.Monotonic
	if now < m.nextProbeTime {
		return
	}
	probe := &ageProbe{barrier: barrier{deadline: now + ageProbeTimeout}, sentAt: now}
	if r.timeSource != nil {
		probe.sentTime = r.timeSource.BoundPresentTime()
	}
	for site := range r.peers {
		probe.lastNumbers[site] = r.peers[site].sentNumber
	}
	m.ageProbes, m.nextProbeTime = append(m.ageProbes, probe), now+2*r.limits.IdleInterval
	firstEpoch, progressReports := r.getBarrierEpoch(), r.collectProgressReports()
	for _, probe := range m.ageProbes {
		r.countReply(&probe.barrier, r.site, firstEpoch, progressReports)
	}
}

func (r *Replica) addAgeProbeReply(site knowledge.Site, h *header) {
	for _, probe := range r.progress.ageProbes {
		if h.echoedNumber <= probe.lastNumbers[site] {
			return
		}
		r.countReply(&probe.barrier, site, h.barrierEpoch, h.progressReports)
	}
}

// completeAgeProbes raises currentAt for each probe whose earlier writes are all stable.
func (r *Replica) completeAgeProbes() {
	for m := &r.progress; len(m.ageProbes) > 0; m.ageProbes[0], m.ageProbes = nil, m.ageProbes[1:] {
		probe := m.ageProbes[0]
		if !probe.hasLimit && r.isAnswered(&probe.barrier) {
			probe.limit, probe.hasLimit = r.findReadLimit(&probe.barrier, probe.getReadUpperBound(), nil), true
		}
		if probe.hasLimit && !r.positions.stable.IsBefore(probe.limit) && r.positions.canExecute() && !r.hasInputBacklog() && !r.IsPaused() {
			m.currentAt = min(probe.sentAt+maxCurrentAge, r.now.Monotonic)
			m.completeTime = cmp.Or(probe.sentTime, m.completeTime)
		} else if r.now.Monotonic <= probe.deadline {
			return
		}
	}
}

// GetStablePosition returns the position through which every proposal is executed or aborted.
func (r *Replica) GetStablePosition() order.Position { return r.positions.stable }
