package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// A request can still be refused, but an issued proposal must reach every replica. So a replica proposes no faster
// than its links send. None of this affects safety. See journal/slow-links.md.
const (
	// On slow links, a request whose attempt ends with its epoch after maxSlowAttemptAge is refused instead of being proposed again.
	maxSlowAttemptAge = 500 * time.Millisecond
	// A flush may issue minIssueBudget bytes even on full links, so that an excess shows as a link delay, but nothing beyond maxIssueDelay.
	minIssueBudget, maxIssueDelay = 4 << 10, 100 * time.Millisecond
)

// getIssueBudget returns the bytes that one flush may propose. Only requests wait for the site's delegate: if forwarded
// proposals did, sites that are each other's delegates would wait for ever.
func (r *Replica) getIssueBudget(isForRequests bool) int {
	highestBudget := r.limits.WindowBytes / 8
	if r.getSendBudget == nil {
		return highestBudget
	}
	return -findLimitingLoad(r, -highestBudget, func(p *peer, isDelegate bool) int {
		if p.sendDelay > maxIssueDelay || isForRequests && isDelegate && p.header.sendDelay > maxIssueDelay {
			return 0
		}
		return -max(p.linkBudget, minIssueBudget)
	})
}

// issueBacklogs issues this site's proposals, and as many forwarded ones as the links take. The streams take turns at being first.
func (r *Replica) issueBacklogs(e *epoch, next *entry, mayVoteEarly bool) {
	budget, first := r.getIssueBudget(false), r.firstIssuedStream
	isPaused := budget == 0
	for offset := range e.streams {
		s := &e.streams[(int(first)+offset)%len(e.streams)]
		if s.origin != r.site || next.closed[s.id] == order.MaxTimestamp {
			continue
		}
		isForwarded := s.id.getSite() != r.site
		for ; len(s.backlog) > 0 && (!isForwarded || budget > 0); s.backlog = s.backlog[1:] {
			r.issueProposal(s, s.backlog[0], next.closed[s.id])
			r.voteOnStream(s, next, mayVoteEarly)
			if isForwarded {
				budget -= getWireSize(s.backlog[0].keys, s.backlog[0].payload)
				r.firstIssuedStream = s.id + 1
			}
		}
		s.deferral.recordFlush(r.now.Monotonic, len(s.backlog) > 0, isPaused)
		r.isUrgent = r.isUrgent || len(s.backlog) > 0
	}
}

// isSealedBacklog reports whether q is refused because a seal returns a whole backlog at once, which admission does not see.
// An attempt that was merely excluded is repeated: a large value on a connection in slow start needs a second one.
func (r *Replica) isSealedBacklog(q *request) bool {
	return q.attemptCount > 0 && r.hasSlowLinks() && q.excludedEpoch != r.getLatestEpochNumber() && r.now.Monotonic-q.assignedAt > maxSlowAttemptAge
}

// deferral measures a queue that has not been empty since slow links paused it.
type deferral struct{ start time.Duration }

func (d *deferral) recordFlush(now time.Duration, isWaiting, isPaused bool) {
	if !isWaiting {
		d.start = 0
	} else if isPaused && d.start == 0 {
		d.start = now - maxIssueDelay
	}
}

func (d *deferral) getDelay(now time.Duration) time.Duration {
	if d.start == 0 {
		return 0
	}
	return (now - d.start).Truncate(time.Millisecond)
}

// getForwardDelay returns how long proposals that site has forwarded to this replica have waited for the issue budget.
func (r *Replica) getForwardDelay(site knowledge.Site) (delay time.Duration) {
	if latest := r.getLatestEpoch(); latest != nil {
		for lane := range lane(laneCount) {
			delay = max(delay, latest.getStream(site, lane).deferral.getDelay(r.now.Monotonic))
		}
	}
	return delay
}
