package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Positions order by epoch first, so a timestamp before its deadline does not order a write before a later command
// in an earlier epoch. This file has a write wait until no such command can take effect or miss it (rule 22).

// maxSwitchDelay covers the offset and the forwarding of a proposal that was assigned just before the switch.
// Every replica must use the same value.
const maxSwitchDelay = time.Second

// computeSwitchLimit returns the highest timestamp that takes effect in the predecessor of e, if its origin
// had learned e by learnedTimestamp. The result leaves room for deadlineMargin.
func (e *epoch) computeSwitchLimit(learnedTimestamp order.Timestamp) order.Timestamp {
	return min(max(e.configuration.SwitchTime, learnedTimestamp), order.MaxTimestamp.Add(-maxSwitchDelay-deadlineMargin)).Add(maxSwitchDelay)
}

// exceedsSwitchLimit reports whether this replica has promised that no proposal of e at timestamp takes effect.
func (r *Replica) exceedsSwitchLimit(e *epoch, timestamp order.Timestamp) bool {
	next := r.epochs.getEpoch(e.number + 1)
	return next != nil && timestamp > next.computeSwitchLimit(next.learnedTimestamp)
}

// updateMinDeadline sets the deadline that a client's write must exceed in the issuing epoch.
func (r *Replica) updateMinDeadline() {
	issuing := r.epochs.getIssuing()
	if issuing == nil {
		return
	}
	minDeadline := r.computeBarrierSwitchTime(issuing)
	for number := r.positions.stable.Epoch; number < issuing.number; number++ {
		if e := r.epochs.getEpoch(number); e != nil {
			minDeadline = max(minDeadline, r.computeLastCommandTime(e))
		}
	}
	if t := &r.transactions.suspension; !t.IsEmpty() && t.GetFirst().Position.Epoch < issuing.number {
		minDeadline = max(minDeadline, r.computeLastSuspendedTime().Add(deadlineMargin))
	}
	if minDeadline < r.epochs.minDeadline && len(r.requests.unassigned) > 0 {
		r.cadence.scheduleMessages(r.site)
	}
	r.epochs.minDeadline = minDeadline
}

// computeLastSuspendedTime returns a time after which no command is sent that precedes a suspended proposal in any partition. By rule 7
// that holds from its request's deadline on, so a reboot with late clocks does not postpone it. A second timeout covers the slew of those clocks.
func (r *Replica) computeLastSuspendedTime() order.Timestamp {
	t := &r.transactions.suspension
	return min(t.GetHighestTimestamp(), r.now.Timestamp.Add(t.GetLastAddedAt()+2*r.limits.GetMaxRequestTimeout()-r.now.Monotonic))
}

// computeBarrierSwitchTime returns the time from which every barrier waits for the timed-out writes of e. One of its replies
// is then from a site that knows e, or has frozen the predecessor.
func (r *Replica) computeBarrierSwitchTime(e *epoch) order.Timestamp {
	if e.isUsedByMajority {
		return 0
	}
	informedCount, issuingCount := 1, 1
	for site := range r.getOtherSites().All() {
		h := &r.peers[site].header
		if h.latestEpoch >= e.number {
			informedCount++
		}
		if h.issuingEpoch >= e.number {
			issuingCount++
		}
	}
	previous := r.epochs.getEpoch(e.number - 1)
	switch e.isUsedByMajority = issuingCount >= r.getMajority() || previous != nil && previous.seal != nil; {
	case e.isUsedByMajority:
		return 0
	case informedCount >= r.getMajority():
		return e.computeSwitchLimit(0)
	}
	return order.MaxTimestamp
}

// computeLastCommandTime returns a time after which no command is sent that e, which has a successor, can order or read locally.
// It is zero if that time has passed.
func (r *Replica) computeLastCommandTime(e *epoch) (last order.Timestamp) {
	if r.startLeaseWait(e); r.now.Monotonic < e.leasesEndAt {
		last = r.now.Timestamp.Add(e.leasesEndAt - r.now.Monotonic)
	}
	for index := range e.streams {
		s := &e.streams[index]
		if s.horizon != order.MaxTimestamp {
			learnedTimestamp, isKnown := r.findSuccessorLearnedTimestamp(s)
			if !isKnown {
				return order.MaxTimestamp
			}
			last = max(last, r.epochs.getEpoch(e.number+1).computeSwitchLimit(learnedTimestamp).Add(deadlineMargin))
		}
		// On its other keys and in its other partitions, a pending proposal can follow the commands that are sent until its timestamp.
		for _, p := range slices.Backward(s.proposals) {
			if p.timestamp.Add(deadlineMargin) <= max(last, r.now.Timestamp) {
				break
			}
			if p.isPending() {
				last = p.timestamp.Add(deadlineMargin)
			}
		}
	}
	return last
}

// findSuccessorLearnedTimestamp returns a time by which the origin of s had learned the next epoch. It returns false
// unless this replica holds all that the origin had issued in s by then.
func (r *Replica) findSuccessorLearnedTimestamp(s *stream) (learnedTimestamp order.Timestamp, isKnown bool) {
	e, h := s.epoch, &r.peers[s.origin].header
	if s.origin == r.site {
		return r.epochs.getEpoch(e.number + 1).learnedTimestamp, r.isVoter(e)
	}
	issued := findReplicationProgress(h.progressReports, e.number)
	return h.time, h.member == e.configuration.Members[s.origin] && h.latestEpoch > e.number && issued != nil && s.getCount() >= issued.proposals[s.id]
}
