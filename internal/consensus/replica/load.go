package replica

import (
	"cmp"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// MaxLinkDelay is the longest that proposals wait for a link before they are relayed, and no more are issued.
	MaxLinkDelay = 100 * time.Millisecond
	// The links are slow for slowLinksMemory after a link delay above slowLinksDelay. Flushes are then rarer, since the headers
	// and votes of one every 2 ms take about 1 Mbit/s.
	slowLinksDelay, slowLinksMemory = MaxLinkDelay / 2, time.Second
	// slowLinksAllowance is then added before late proposals are closed over or sealed. Aborted ones would be sent again.
	slowLinksAllowance = 3 * time.Second
)

// ShareStepDelay tells the peers for how long this replica's processor has not caught up, and returns the two
// highest such delays among the connected voters. Every replica executes every write, so a driver must
// admit no more than the others can execute. The result omits a peer that is leaving, and the slowest voter if it can
// become a learner while most others have spare capacity.
func (r *Replica) ShareStepDelay(delay time.Duration) (highest, secondHighest time.Duration) {
	r.peers[r.site].header.stepDelay = delay
	latest := r.epochs.getLatest()
	if latest == nil {
		return 0, 0
	}
	otherVoters := r.getOtherVoters()
	for site := range (r.links.connected & latest.configuration.Scheme.Live & otherVoters.With(r.site)).All() {
		reported := r.peers[site].header.stepDelay
		highest, secondHighest = max(highest, reported), max(secondHighest, min(highest, reported))
	}
	if r.isVoter(latest) && otherVoters.Count() > r.getMajority() && !r.hasBusyVoters() {
		return secondHighest, secondHighest
	}
	return highest, secondHighest
}

// ShareSlotRate tells the peers the rate to which this replica's driver limits a slot, or 0 if it delays none. It returns
// the mean of the connected peers' rates other than 0, or else 0. isBusy means that the driver could not serve twice its load.
func (r *Replica) ShareSlotRate(rate uint32, isBusy bool) (mean float64) {
	own := &r.peers[r.site].header
	own.slotRate, own.isBusy = rate, isBusy
	var sum, count float64
	for site := range r.links.getConnectedPeers().All() {
		if reported := r.peers[site].header.slotRate; reported > 0 {
			sum, count = sum+float64(reported), count+1
		}
	}
	return sum / max(count, 1)
}

// GetLag returns how far execution was behind the clock at the last step. It is unknown while reads are left, which have no position.
func (r *Replica) GetLag() (lag time.Duration, isKnown bool) {
	executed := r.positions.stable.Timestamp
	if r.transactions.hasLateInput { // That wait shows no load of this replica.
		executed = r.transactions.decided.Timestamp
	}
	return r.now.Timestamp.Sub(executed), r.now.Timestamp != 0 && executed != 0 && executed != order.MaxTimestamp && !r.reads.isPaused && !r.reads.isLoading
}

// estimateBacklogDuration returns how long a new proposal may wait for this replica's processor. That is twice the lag, as in
// admission, since the work of a second can take longer than a second. A lag without a step delay is a wait for other sites.
func (r *Replica) estimateBacklogDuration() time.Duration {
	if lag, isKnown := r.GetLag(); isKnown {
		return 2 * min(lag, r.peers[r.site].header.stepDelay)
	}
	return 0
}

// IsReceivingFromMajority reports whether this site and those that sent a message within refusalDelay are a majority.
func (r *Replica) IsReceivingFromMajority(now Clock) bool {
	count := 1
	for site := range r.getOtherSites().All() {
		if p := &r.peers[site]; p.header.member.Boot != 0 && now.Monotonic-p.receivedAt <= refusalDelay {
			count++
		}
	}
	return count >= r.getMajority() && !r.isHalted()
}

func (r *Replica) hasSlowLinks() bool { return r.now.Monotonic < r.cadence.slowLinksUntil }

// hasLinkQueue reports whether data has waited for a link to or from one of sites within slowLinksMemory.
func (r *Replica) hasLinkQueue(sites knowledge.SiteSet) bool {
	for site := range sites.All() {
		if r.now.Monotonic < r.peers[site].queuedUntil {
			return true
		}
	}
	return false
}

func (r *Replica) getSlowLinksAllowance() time.Duration {
	if r.hasSlowLinks() {
		return slowLinksAllowance
	}
	return 0
}

// getSendDelay returns how long this replica's oldest proposal that site has not been sent has waited for the link.
// That includes one which is to be forwarded to site.
func (r *Replica) getSendDelay(site knowledge.Site) (delay time.Duration) {
	if !r.peers[site].hasUnsentData {
		return 0
	}
	for _, e := range r.epochs.retained {
		c := &e.cursors[site]
		for index := range e.streams {
			s := &e.streams[index]
			if sent := max(c.proposals[index], s.base); s.origin == r.site && sent < s.getCount() && !c.isComplete {
				delay = max(delay, r.now.Timestamp.Add(s.role.Offset).Sub(s.getProposal(sent+1).timestamp))
			}
		}
		for lane := range lane(laneCount) {
			s := e.getStream(r.site, lane)
			if unsent := s.getUnforwarded(c.forwarded[lane]); s.origin == site && len(unsent) > 0 && unsent[0].request != nil && !c.isComplete {
				delay = max(delay, r.now.Monotonic-unsent[0].request.assignedAt)
			}
		}
	}
	return delay.Truncate(time.Millisecond)
}

// GetLinkDelay returns how long proposals wait for the limiting link, in either direction. A driver must admit no more than it carries.
func (r *Replica) GetLinkDelay() time.Duration {
	return findLimitingLoad(r, r.requests.deferral.getDelay(r.now.Monotonic), func(site knowledge.Site, _ bool) time.Duration {
		return max(r.peers[site].sendDelay, r.peers[site].header.sendDelay)
	})
}

// findLimitingLoad returns the second highest load among the links to the connected voters, and at least minimum. So one slow link, or
// one site with slow links, throttles no other site. The only link counts by itself, and so does that to the site's delegate.
func findLimitingLoad[T cmp.Ordered](r *Replica, minimum T, getLoad func(site knowledge.Site, isDelegate bool) T) T {
	latest := r.epochs.getLatest()
	if latest == nil {
		return minimum
	}
	highest, limiting := minimum, minimum
	voters, delegate := r.links.getConnectedPeers()&latest.configuration.Scheme.Live, latest.getStream(r.site, mainLane).origin
	for site := range voters.All() {
		load := getLoad(site, site == delegate)
		if site == delegate || voters.Count() == 1 {
			limiting = max(limiting, load)
		}
		highest, limiting = max(highest, load), max(limiting, min(highest, load))
	}
	return limiting
}
