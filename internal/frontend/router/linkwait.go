package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/network/transport"
)

// A pipeline that exceeds the budget of a link to another site waits at its own node, where it can still be refused or
// rerouted. The waiting flows take turns. See journal/fallback route-refuses-pipeline.md.
const (
	// maxLinkWait is the longest wait for a link that has no budget at all. With the tick that ends it, it stays below 1 s.
	maxLinkWait = time.Second - 2*tickInterval
	// A flow with maxUnpacedBytes outstanding waits even for a link that is not congested yet. In the transport's queue,
	// its requests would delay the renewals of the lease. Once all flows together have exceeded the link's budget by as much,
	// each waits unless it is light. The light ones wait once they alone have.
	maxUnpacedBytes = 64 << 10
)

// shouldWaitForLink reports whether the first waiting request of f waits for a budget on f.route.
func (c *core) shouldWaitForLink(f *flow) bool {
	l, r := f.route.link, f.firstWaiting
	switch {
	case !f.route.isRemote(), !l.congestion.isBudgetUsed(), r.isLateForDispatch(c.now),
		f.awaitedLink == l && c.now-max(r.submitTime, f.linkWaitStart, l.congestion.budgetTime) >= maxLinkWait:
		return false
	case !l.congestion.isCongested:
		return f.outstandingBytes >= maxUnpacedBytes || l.congestion.lightBytes >= maxUnpacedBytes ||
			l.congestion.unbudgetedBytes >= maxUnpacedBytes && f.outstandingBytes+len(r.operation.Payload) >= lightFlowBytes
	}
	hasPipeline := f.outstandingCount > 0 || len(l.waitingFlows) > 0
	return hasPipeline && c.now >= l.congestion.sheddingEnd && !canUseLink(l, f, &r.operation)
}

// hasWaitedTooLong keeps the rest of a paced pipeline, which its replica might refuse as late, from being sent all at once.
// That includes a pipeline that has waited for the link of an earlier route.
func (c *core) hasWaitedTooLong(f *flow) bool {
	l, r := f.route.link, f.firstWaiting
	return f.route.isRemote() && r.isLateForDispatch(c.now) && (f.awaitedLink == l || r.wasThrottled && l.congestion.isBudgetUsed())
}

func (c *core) waitForLink(l *link, f *flow) {
	if f.awaitedLink != l {
		for r := f.firstWaiting; r != nil; r = r.next { // startRequest marks the later ones.
			r.wasThrottled = true
		}
		f.awaitedLink, f.linkWaitStart, l.waitingFlows = l, c.now, append(l.waitingFlows, f.key)
		c.markDirty(l)
	}
}

// resumeFlows gives the budget in capacity to the waiting flows of l in turn. Each flush calls it while l has any.
func (c *core) resumeFlows(l *link, capacity transport.Capacity) (hasMessage bool) {
	queuedBytes := 0
	for _, queued := range l.outbox {
		queuedBytes += len(queued.encoded)
	}
	l.congestion.recordCapacity(c.now, capacity, queuedBytes)
	for range len(l.waitingFlows) {
		key := l.waitingFlows[0]
		if f := c.flows[key]; f != nil && f.awaitedLink == l {
			if l.congestion.isBudgetUsed() {
				break
			}
			if c.advanceFlow(f); f.awaitedLink == l {
				l.waitingFlows = append(l.waitingFlows, key)
			}
		}
		l.waitingFlows = l.waitingFlows[1:]
	}
	if len(l.waitingFlows) > 0 {
		c.markDirty(l)
	}
	return len(l.outbox) > 0 || l.needsHeartbeat
}
