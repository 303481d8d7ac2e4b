package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file has what every replica does in a leased epoch, so that any may read locally. docs/local-read-safety.md has rules L1 to L7.

// maxSlewDivisor bounds how much faster than the true time a time daemon can run the monotonic clock.
const maxSlewDivisor = 8

// unsynchronizedLimit is the visible limit of a replica that has no clock yet, and so neither proposes nor votes (rule L7).
const unsynchronizedLimit = order.MaxTimestamp - 1

const reasonUnboundedClocks = "a site lacks max_clock_error, or most sites doubt their clocks"

// leaseReport is the part of a header that concerns local reads.
type leaseReport struct {
	grantEnd       order.Timestamp // for the header's latestEpoch, or zero
	maxClockError  time.Duration   // Options.MaxClockError
	isClockTrusted bool
	readCount      uint64 // of this boot's clients, if it has a maxClockError
}

func serializeLeaseReport(c *codec.Coder, report *leaseReport, base order.Timestamp) {
	isPresent := *report != leaseReport{}
	if codec.Flags(c, &isPresent, &report.isClockTrusted); isPresent {
		codec.Signed(c, &report.grantEnd, base)
		codec.Signed(c, &report.maxClockError, 0)
		codec.Unsigned(c, &report.readCount)
	}
}

// leaseState is a replica's own part in local reads.
type leaseState struct {
	maxClockError time.Duration
	// ownReadCount counts this site's reads, and peerReadCount those that the other sites have reported.
	ownReadCount, peerReadCount uint64
	// isHeld is the result of holdsLease in the last step. It only selects the queue of a new read.
	isHeld bool
	// salvagedFrontier is the frontier at the last PrepareSalvage.
	salvagedFrontier order.Position
}

func (e *epoch) getLeases() *scheme.Leases { return &e.configuration.Scheme.Leases }

func (e *epoch) isLeased() bool { return e != nil && e.getLeases().IsEnabled() }

// HasLeasedEpoch reports whether the replica needs Clock.Earliest.
func (r *Replica) HasLeasedEpoch() bool {
	return r.epochs.getLatest().isLeased() || r.epochs.getEpoch(r.positions.frontier.Epoch).isLeased()
}

func (r *Replica) getClockError(e *epoch) time.Duration {
	return max(e.getLeases().MaxClockError, r.leases.maxClockError)
}

func (r *Replica) getLowerTime(e *epoch) order.Timestamp {
	return r.now.Earliest.Add(-r.getClockError(e))
}

// getUpperTime needs a trusted clock.
func (r *Replica) getUpperTime(e *epoch) order.Timestamp { return r.now.Latest.Add(r.getClockError(e)) }

// startLeaseWait starts the wait of rule L5. It runs in a step, because only that has a clock reading from after the inputs.
func (r *Replica) startLeaseWait(e *epoch) {
	if e.isLeased() && e.leasesEndAt == 0 && e != r.epochs.getLatest() {
		duration := e.getLeases().Duration
		e.leasesEndAt = r.now.Monotonic + duration + duration/maxSlewDivisor
	}
}

// getLeaseWaitEnd returns zero unless only the wait of rule L5 keeps the frontier in its epoch.
func (r *Replica) getLeaseWaitEnd() time.Duration {
	if e := r.epochs.getEpoch(r.positions.frontier.Epoch); e.isLeased() && r.now.Monotonic < e.leasesEndAt && e.getHorizon() == order.MaxTimestamp {
		return e.leasesEndAt
	}
	return 0
}

// getVisibleLimit returns the highest timestamp of e that may execute (rules L1 and L5).
func (r *Replica) getVisibleLimit(e *epoch) order.Timestamp {
	switch {
	case !e.isLeased() || e.leasesEndAt != 0 && r.now.Monotonic >= e.leasesEndAt:
		return order.MaxTimestamp
	case r.now.Timestamp == 0:
		return unsynchronizedLimit
	}
	return r.getLowerTime(e).Add(-e.getLeases().VisibilityDelay)
}

func (r *Replica) getFrontierLimit() order.Timestamp {
	return r.getVisibleLimit(r.epochs.getEpoch(r.positions.frontier.Epoch))
}

// isFrontierVisible reports whether a read may reveal what this replica has executed (rule L7).
func (r *Replica) isFrontierVisible() bool {
	limit := r.getFrontierLimit()
	return r.positions.frontier.Timestamp <= limit && limit != unsynchronizedLimit
}

// maySendInputs reports whether a partner may learn what this replica has executed (rule L7).
func (r *Replica) maySendInputs() bool {
	return r.isFrontierVisible() || r.now.Timestamp == 0 && !r.leases.salvagedFrontier.IsBefore(r.positions.frontier)
}

// buildLeaseReport applies rule L2.
func (r *Replica) buildLeaseReport() leaseReport {
	report := leaseReport{maxClockError: r.leases.maxClockError, isClockTrusted: r.now.Latest != 0, readCount: r.leases.ownReadCount}
	if e := r.epochs.getLatest(); e.isLeased() && len(e.instances[topicNext].acceptor.Accepted.Value) == 0 {
		report.grantEnd = r.getLowerTime(e).Add(e.getLeases().Duration)
	}
	return report
}

// holdsLease reports whether the reads that have arrived may be local in e, the latest epoch (rule L3).
func (r *Replica) holdsLease(e *epoch) bool {
	if !e.isLeased() || r.now.Latest == 0 || r.positions.frontier.Epoch != e.number || !r.isVoter(e) || r.isHalted() {
		return false
	}
	upper, grantCount := r.getUpperTime(e), 0
	if r.buildLeaseReport().grantEnd > upper {
		grantCount++
	}
	for site := range r.getOtherSites().All() {
		if h := &r.peers[site].header; h.leases.grantEnd > upper && h.latestEpoch == e.number && h.member == e.configuration.Members[site] {
			if h.leases.grantEnd.Sub(upper) > e.getLeases().Duration { // The grant arrived before it was sent, so one of the clocks is wrong.
				return false
			}
			grantCount++
		}
	}
	return grantCount >= r.getMajority()
}

// countPeerReads precedes the replacement of p's header by h.
func (r *Replica) countPeerReads(now Clock, p *peer, h *header) {
	if h.member == p.header.member && h.leases.readCount > p.header.leases.readCount {
		r.leases.peerReadCount += h.leases.readCount - p.header.leases.readCount
		r.keepClosesFrequent(now)
	}
}

// keepClosesFrequent follows a read at any site, since local reads wait for every origin's closes.
func (r *Replica) keepClosesFrequent(now Clock) {
	if r.epochs.getLatest().isLeased() {
		r.cadence.activeUntil = now.Monotonic + activityWindow
	}
}

func (r *Replica) getLeaseReport(site knowledge.Site) leaseReport {
	if site == r.site {
		return r.buildLeaseReport()
	}
	return r.peers[site].header.leases
}

// findCommonClockError returns the MaxClockError for a new scheme, or zero if that should not be leased.
func (r *Replica) findCommonClockError() (highest time.Duration) {
	trustedCount := 0
	for site := range r.epochs.getLatest().configuration.Scheme.Live.All() {
		report := r.getLeaseReport(site)
		if report.maxClockError == 0 {
			return 0
		}
		if highest = max(highest, report.maxClockError); report.isClockTrusted && r.links.connected.Has(site) {
			trustedCount++
		}
	}
	if trustedCount < r.getMajority() {
		return 0
	}
	return highest
}

// shouldEndLeases reports whether s is leased, and should not be. It needs no planner, because rule L1 delays every
// write by as much as the protocol clocks are ahead.
func (r *Replica) shouldEndLeases(s *scheme.Scheme) bool {
	if !s.Leases.IsEnabled() {
		return false
	}
	doubtingCount := 0
	for site := range (s.Live & r.links.connected).All() {
		report := r.getLeaseReport(site)
		if report.maxClockError == 0 {
			return true
		}
		if !report.isClockTrusted {
			doubtingCount++
		}
	}
	return doubtingCount >= r.getMajority()
}

// getReadSlack returns how much later this site's closes could reach reader without delaying its local reads.
func (r *Replica) getReadSlack(e *epoch, reader knowledge.Site) time.Duration {
	if !e.isLeased() {
		return unconnectedTransit
	}
	return e.configuration.Scheme.Roles[r.site].Offset + e.getLeases().VisibilityDelay - r.getTransit(r.site, reader) - r.getClockError(e)
}

// minVisibilityWait lets one step execute the proposals that become visible within it.
const minVisibilityWait = time.Millisecond

// GetStepDeadline is GetDeadline, or the earlier time at which a proposal becomes visible for which a client of this site may wait.
func (r *Replica) GetStepDeadline() time.Duration {
	deadline, e := r.GetDeadline(), r.epochs.getEpoch(r.positions.frontier.Epoch)
	if !e.isLeased() || r.requests.count == 0 {
		return deadline
	}
	limit, minWait := r.getVisibleLimit(e), max(minVisibilityWait, r.cadence.batchingInterval/2)
	for index := range e.streams {
		s := &e.streams[index]
		if s.id.getSite() != r.site && len(r.reads.waiting) == 0 {
			continue
		}
		for _, p := range s.getProposalsAfter(s.cleared) {
			if p.timestamp > limit {
				deadline = min(deadline, r.now.Monotonic+max(p.timestamp.Sub(limit), minWait))
			}
			break
		}
	}
	return deadline
}
