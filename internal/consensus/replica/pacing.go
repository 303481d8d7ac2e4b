package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// A request can still be refused, but an issued proposal must reach every replica. So a replica proposes no faster
// than its links send. None of this affects safety. See journal/design/slow-links.md.
const (
	// On slow links, a request whose attempt ends with its epoch after maxSlowAttemptAge is refused instead of being proposed again.
	maxSlowAttemptAge = 500 * time.Millisecond
	// A flush may issue minIssueBudget bytes even on full links, so that an excess shows as a link delay, but nothing beyond MaxLinkDelay.
	minIssueBudget = 4 << 10
	// A payload without a timestamp gets this fraction of a link's budget, which keeps the queue ahead of votes and closes short.
	spreadBudgetDivisor = 4
)

// getIssueBudget returns the bytes that one flush may propose. Only requests wait for the site's delegate: if forwarded
// proposals did, sites that are each other's delegates would wait for ever. The result is negative beyond MaxLinkDelay.
func (r *Replica) getIssueBudget(isForRequests bool) int {
	highestBudget := r.limits.WindowBytes / 8
	if r.getSendBudget == nil {
		return highestBudget
	}
	latest := r.epochs.getLatest()
	hasDelegate := latest != nil && latest.getStream(r.site, mainLane).origin != r.site
	return -findLimitingLoad(r, -highestBudget, func(site knowledge.Site, isDelegate bool) int {
		p := &r.peers[site]
		if p.sendDelay > MaxLinkDelay || isForRequests && isDelegate && p.header.sendDelay > MaxLinkDelay {
			return 1
		}
		if r.isLinkFull(site) || isForRequests && r.hasUsedDelegateShare(site) {
			return 0
		}
		if isForRequests && hasDelegate && !isDelegate { // The budget of a link that carries no proposals never grows.
			return -highestBudget
		}
		if isForRequests {
			return -max(int(r.computeBudgetFraction()*float64(p.linkBudget)), minIssueBudget)
		}
		return -max(p.linkBudget, minIssueBudget)
	})
}

// spreadPayload starts or continues the transfers of a large payload to origin, or from there to every voter. Every site's
// later writes wait for a proposal, so it is issued only when the links can take the rest at once.
// isSlow is set once the transfers have outlasted the growth of an idle link's budget.
func (r *Replica) spreadPayload(payload []byte, origin knowledge.Site) (isSpread, isSlow bool) {
	if len(payload) <= maxUnsplitBytes || r.getSendBudget == nil {
		return true, false
	}
	for site := range r.links.getConnectedPeers().All() {
		r.peers[site].linkBudget = r.getSendBudget(site)
	}
	wait := findLimitingLoad(r, -1, func(site knowledge.Site, isDelegate bool) time.Duration {
		p := &r.peers[site]
		if origin != r.site && !isDelegate {
			return -1
		}
		budget := p.linkBudget / spreadBudgetDivisor
		if t := p.transfers.requireTransfer(payload, budget, r.now.Monotonic); t != nil && t.getUnsentBytes() > budget {
			p.hasUnsentData = true
			return r.now.Monotonic - t.startedAt
		}
		return -1
	})
	r.cadence.isUrgent = r.cadence.isUrgent || wait >= 0
	return wait < 0, wait > r.getStallTimeout()
}

// requestPacer selects the requests that one flush proposes. Large payloads are spread one at a time, and other requests pass them.
type requestPacer struct {
	budget                int
	minRemainingTime      time.Duration
	isSpreading           bool
	isSpreadSlow          bool
	isPaused, hasDeferred bool
}

func (r *Replica) newRequestPacer() requestPacer {
	budget := r.getIssueBudget(true)
	if r.getForwardDelay(r.site) > 0 { // Forwarded proposals go first, since they can no longer be refused.
		budget = min(budget, 0)
	}
	if budget == 0 && r.requests.deferral.start == 0 { // Requests now wait instead of proposals.
		r.requests.deferral.start = r.now.Monotonic
	}
	return requestPacer{budget: budget, isPaused: budget < 0, minRemainingTime: r.updateMinRemainingTime()}
}

// paceRequest reports whether the links and the queues of its keys can take q now. It refuses q if those are still behind
// after half of its timeout, or its payload is still being spread a round before its deadline.
func (r *Replica) paceRequest(pacer *requestPacer, q *request, e *epoch) bool {
	r.followRetryLane(q, e)
	if r.exceedsRemainingTime(q) {
		if r.isPastBacklogTimeout(q) {
			q.refuseForLoad(flowcontrol.CauseKeyBacklog)
		}
		return false
	}
	if q.hasAwaitedClaim && !q.IsRead && q.deadline-r.now.Monotonic < r.roundTimeout { // Its outcome would be unknown.
		q.refuseForLoad(flowcontrol.CauseDeadline)
		return false
	}
	// A large payload is exempt, since the links have carried it by the time of its attempt.
	if pacer.minRemainingTime > 0 && !q.IsRead && len(q.Payload) <= maxUnsplitBytes && q.deadline-r.now.Monotonic < pacer.minRemainingTime {
		q.refuseForLoad(flowcontrol.CauseLinkBacklog)
		return false
	}
	if pacer.isSpreading && len(q.Payload) > maxUnsplitBytes {
		pacer.hasDeferred, pacer.isPaused = true, pacer.isSpreadSlow
		return false
	}
	isSpread, isSlow := r.spreadPayload(q.Payload, e.getStream(r.site, mainLane).origin)
	if !isSpread {
		pacer.isSpreading, pacer.isSpreadSlow = true, isSlow
		if q.deadline-r.now.Monotonic < r.roundTimeout {
			q.refuseForLoad(flowcontrol.CauseLinkBacklog)
		}
	}
	return isSpread
}

// issueBacklogs issues this site's proposals, and as many forwarded ones as the links take. The streams take turns at being first.
func (r *Replica) issueBacklogs(e *epoch, next *entry, mayVoteEarly bool) {
	budget, first := r.getIssueBudget(false), r.firstIssuedStream
	isPaused := budget < 0
	for offset := range e.streams {
		s := &e.streams[(int(first)+offset)%len(e.streams)]
		if s.origin != r.site || next.closed[s.id] == order.MaxTimestamp {
			continue
		}
		isForwarded, isStreamPaused, heldCount := s.id.getSite() != r.site, isPaused, len(s.proposals)
		r.prefetchArrivals(s.backlog[:min(len(s.backlog), maxPrefetchedKeys)])
		for ; len(s.backlog) > 0 && (!isForwarded || budget > 0); s.backlog = s.backlog[1:] {
			if isForwarded {
				if isSpread, isSlow := r.spreadPayload(s.backlog[0].payload, r.site); !isSpread {
					isStreamPaused = isPaused || isSlow
					break
				}
			}
			r.issueProposal(s, s.backlog[0], next.closed[s.id])
			r.voteOnStream(s, next, mayVoteEarly)
			if isForwarded {
				budget -= getWireSize(s.backlog[0].keys, s.backlog[0].payload)
				r.firstIssuedStream = s.id + 1
			}
		}
		r.flush.output.Record = r.format.encodeFrame(s.proposals[heldCount:], r.flush.output.Record) // The record is encoded later.
		s.deferral.recordFlush(r.now.Monotonic, len(s.backlog) > 0, isStreamPaused)
		s.deferral.isShared = budget <= 0
		r.cadence.isUrgent = r.cadence.isUrgent || len(s.backlog) > 0
	}
}

// isSealedBacklog reports whether q is refused because a seal returns a whole backlog at once, which admission does not see.
// An attempt that was merely excluded is repeated: a large value on a connection in slow start needs a second one.
func (r *Replica) isSealedBacklog(q *request) bool {
	return q.attemptCount > 0 && r.hasSlowLinks() && q.excludedEpoch != r.epochs.getLatestNumber() && r.now.Monotonic-q.assignedAt > maxSlowAttemptAge
}

// deferral measures a queue that has not been empty since slow links paused it.
type deferral struct {
	start time.Duration
	// isShared is set if a stream waits for the budget of all streams, and not for its own large payload.
	isShared bool
}

func (d *deferral) recordFlush(now time.Duration, isWaiting, isPaused bool) {
	if !isWaiting {
		d.start = 0
	} else if isPaused && d.start == 0 {
		d.start = now - MaxLinkDelay
	}
}

func (d *deferral) getDelay(now time.Duration) time.Duration {
	if d.start == 0 {
		return 0
	}
	return (now - d.start).Truncate(time.Millisecond)
}

// getForwardDelay returns how long forwarded proposals have waited for the issue budget, if this replica is the origin of site.
// If site is this one's delegate and has had no such queue lately, it returns how long requests have waited for the link to it.
func (r *Replica) getForwardDelay(site knowledge.Site) (delay time.Duration) {
	switch latest := r.epochs.getLatest(); {
	case latest == nil || latest.isFrozen(): // No flush ends the deferrals of a frozen epoch.
	case latest.getStream(site, mainLane).origin == r.site:
		for index := range latest.streams {
			if s := &latest.streams[index]; s.deferral.isShared || s.id.getSite() == site {
				delay = max(delay, s.deferral.getDelay(r.now.Monotonic))
			}
		}
	case latest.getStream(r.site, mainLane).origin == site && !r.hasRecentQueue(site):
		delay = r.requests.deferral.getDelay(r.now.Monotonic)
	}
	return delay
}

// hasRecentQueue reports whether data of site has lately arrived over MaxLinkDelay later than its fastest.
func (r *Replica) hasRecentQueue(site knowledge.Site) bool {
	p := &r.peers[site]
	return site != r.site && max(p.header.sendDelay, p.delay.GetTailDelay()) > MaxLinkDelay
}
