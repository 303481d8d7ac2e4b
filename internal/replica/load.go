package replica

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	// Beyond maxDirectSendDelay, a relay over other links is likely to be faster.
	maxDirectSendDelay = 100 * time.Millisecond
	// The links are slow for slowLinksMemory after a link delay above slowLinksDelay. Flushes are then rarer, since the headers
	// and votes of one every 2 ms take about 1 Mbit/s.
	slowLinksDelay, slowLinksMemory = 50 * time.Millisecond, time.Second
	// slowLinksAllowance is then added before late proposals are closed over or sealed. Aborted ones would be sent again.
	slowLinksAllowance = 3 * time.Second
	// On slow links, a request whose attempt is aborted after maxSlowAttemptAge is refused instead of being proposed again.
	maxSlowAttemptAge = 500 * time.Millisecond
	// A flush may issue minIssueBudget bytes even on full links, so that an excess shows as a link delay, but nothing beyond maxIssueDelay.
	minIssueBudget, maxIssueDelay = 4 << 10, 100 * time.Millisecond
)

// ShareStepDelay tells the peers how long inputs wait for this replica's processor, and returns the two
// highest such delays among the connected voters. Every replica executes every write, so a driver must
// admit no more than the others can execute.
func (r *Replica) ShareStepDelay(delay time.Duration) (highest, secondHighest time.Duration) {
	r.peers[r.site].header.stepDelay = delay
	latest := r.getLatestEpoch()
	if latest == nil {
		return 0, 0
	}
	for site := range (r.connected & latest.configuration.Scheme.Live).All() {
		reported := r.peers[site].header.stepDelay
		highest, secondHighest = max(highest, reported), max(secondHighest, min(highest, reported))
	}
	return highest, secondHighest
}

func (r *Replica) hasSlowLinks() bool { return r.now.Monotonic < r.slowLinksUntil }

func (r *Replica) getSlowLinksAllowance() time.Duration {
	if r.hasSlowLinks() {
		return slowLinksAllowance
	}
	return 0
}

// getSendDelay returns how long this replica's oldest proposal that site has not been sent has waited for the link.
// That includes one which is to be forwarded to site.
func (r *Replica) getSendDelay(site knowledge.Site) (delay time.Duration) {
	if !r.peers[site].hasBacklog {
		return 0
	}
	for _, e := range r.epochs {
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

// getForwardDelay returns how long proposals that site has forwarded to this replica have waited for the issue budget, without a break.
func (r *Replica) getForwardDelay(site knowledge.Site) time.Duration {
	latest := r.getLatestEpoch()
	if latest == nil {
		return 0
	}
	var delay time.Duration
	for lane := range lane(laneCount) {
		if s := latest.getStream(site, lane); s.origin == r.site && s.deferredSince != 0 {
			delay = max(delay, r.now.Monotonic-s.deferredSince)
		}
	}
	return delay.Truncate(time.Millisecond)
}

func (p *peer) getLinkDelay() time.Duration { return max(p.sendDelay, p.header.sendDelay) }

// GetLinkDelay returns how long proposals wait for the links to or from the second slowest of the connected voters, or the only one.
// A driver must admit no more than those links carry. One slow link, or one site with slow links, throttles no other site,
// unless it is that site's delegate, which sends its proposals.
func (r *Replica) GetLinkDelay() time.Duration {
	latest := r.getLatestEpoch()
	if latest == nil {
		return 0
	}
	var highest, secondHighest time.Duration
	voters := r.getConnectedPeers() & latest.configuration.Scheme.Live
	for site := range voters.All() {
		delay := r.peers[site].getLinkDelay()
		highest, secondHighest = max(highest, delay), max(secondHighest, min(highest, delay))
	}
	if voters.Count() == 1 {
		return highest
	}
	if origin := latest.getStream(r.site, mainLane).origin; voters.Has(origin) {
		return max(secondHighest, r.peers[origin].getLinkDelay())
	}
	return secondHighest
}

// getIssueBudget returns the bytes that one flush may propose: what the links to the same voters as in GetLinkDelay take.
// A request can still be refused, but an issued proposal must reach every replica, even if a seal aborts it.
func (r *Replica) getIssueBudget() int {
	latest := r.getLatestEpoch()
	if latest == nil || r.getSendBudget == nil {
		return r.limits.WindowBytes / 8
	}
	lowest, secondLowest := math.MaxInt, r.limits.WindowBytes/8
	voters, delegate := r.getConnectedPeers()&latest.configuration.Scheme.Live, latest.getStream(r.site, mainLane).origin
	for site := range voters.All() {
		p := &r.peers[site]
		budget := max(p.linkBudget, minIssueBudget)
		if p.sendDelay > maxIssueDelay || site == delegate && p.header.sendDelay > maxIssueDelay {
			budget = 0
		}
		if site == delegate || voters.Count() == 1 {
			secondLowest = min(secondLowest, budget)
		}
		lowest, secondLowest = min(lowest, budget), min(secondLowest, max(lowest, budget))
	}
	return secondLowest
}
