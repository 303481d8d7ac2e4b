package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// This file bounds the attempts that wait for slow links, so that they end before their deadlines. The other requests can
// still be refused. None of it affects safety. See journal/bugs/unknown-writes-after-bandwidth-loss.md.
const (
	// A link is full once maxQueuedBudgets of its budgets wait for it, which take longer than MaxLinkDelay. After a sudden
	// loss of bandwidth, the proposals of MaxLinkDelay alone could take seconds.
	maxQueuedBudgets = 8
	// The sites of one delegate share maxForwardedBudgets of each of its links, which is about a second.
	maxForwardedBudgets = 3 * maxQueuedBudgets
)

// measureAttemptDelay returns the age of the attempt with the earliest deadline, or the wait at the delegate if that is longer.
func (r *Replica) measureAttemptDelay() time.Duration {
	delay := r.getForwardDelay(r.site)
	if origin := r.epochs.getLatest().getStream(r.site, mainLane).origin; origin != r.site {
		delay = r.peers[origin].header.sendDelay
	}
	if index := slices.IndexFunc(r.requests.timeouts, func(q *request) bool { return q.attempt != nil }); index >= 0 {
		delay = max(delay, r.now.Monotonic-r.requests.timeouts[index].assignedAt)
	}
	return delay
}

// updateMinRemainingTime runs once a flush. It returns the time that a write needs before its deadline on slow links, and
// otherwise 0. An attempt that outlasts the deadline makes the outcome unknown. A new request always has enough.
func (r *Replica) updateMinRemainingTime() time.Duration {
	if !r.hasSlowLinks() || r.epochs.getLatest() == nil {
		r.cadence.attemptDuration = 0
		return 0
	}
	r.cadence.attemptDuration = max(r.measureAttemptDelay(), r.cadence.attemptDuration-(r.now.Monotonic-r.flush.startedAt.Monotonic)/4)
	return min(max(r.limits.RequestTimeout/3, 3*r.cadence.attemptDuration/2), r.limits.RequestTimeout-MaxLinkDelay)
}

// isLinkFull counts the proposals that this replica has issued, and site has not been sent.
func (r *Replica) isLinkFull(site knowledge.Site) bool {
	if !r.peers[site].hasUnsentData {
		return false
	}
	byteCount := 0
	for _, e := range r.epochs.retained {
		for index := range e.streams {
			if s, c := &e.streams[index], &e.cursors[site]; s.origin == r.site && !c.isComplete {
				for _, p := range s.getProposalsAfter(c.proposals[index]) {
					if byteCount += getQueuedSize(p); byteCount/maxQueuedBudgets > r.cadence.lastBudgets[site] {
						return true
					}
				}
			}
		}
	}
	return false
}

// hasUsedDelegateShare reports whether this site's proposals exceed its share of the delegate's links. Those count as no faster
// than the link to site, since the delegate's own report takes a round trip.
func (r *Replica) hasUsedDelegateShare(site knowledge.Site) bool {
	// While the link has a budget and attempts are short, the proposals that can still be in transit do not count.
	transitStart := r.now.Monotonic
	if p := &r.peers[site]; p.linkBudget > 0 {
		if !r.hasSlowLinks() {
			return false
		}
		if r.cadence.attemptDuration < r.limits.RequestTimeout/3 {
			transitStart -= p.delay.GetRoundTrip()
		}
	}
	byteCount := 0
	for _, e := range r.epochs.retained {
		s := e.getStream(r.site, mainLane)
		queued, siteCount := s.backlog, e.countClientSites(s.origin)
		if s.origin == r.site && siteCount > 1 {
			queued = s.proposals
		} else if s.origin != site {
			continue
		}
		for _, p := range slices.Backward(queued) {
			if s.origin == r.site && !p.isPending() {
				break
			}
			if p.request != nil && p.request.assignedAt > transitStart {
				continue
			}
			if byteCount += siteCount * getQueuedSize(p); byteCount/maxForwardedBudgets > r.cadence.lastBudgets[site] {
				return true
			}
		}
	}
	return false
}

// getQueuedSize omits the part of a large payload that spreadPayload has sent.
func getQueuedSize(p *proposal) int {
	return getWireSize(p.keys, p.payload[:min(len(p.payload), maxUnsplitBytes)])
}

// countClientSites returns the number of live sites of e whose proposals origin issues.
func (e *epoch) countClientSites(origin knowledge.Site) (count int) {
	for site := range e.configuration.Scheme.Live.All() {
		if e.getStream(site, mainLane).origin == origin {
			count++
		}
	}
	return count
}
