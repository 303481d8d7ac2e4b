package router

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// A burst on a congested link would outlast the lease, which makes its outcomes unknown, and would delay the replica that
// needs the link to serve again. So requests to and from such a peer are refused, unless shouldWaitForLink holds them. See journal/design/slow-links.md.
const (
	// saturationPause is how long a saturated link has no budget.
	saturationPause = 50 * time.Millisecond
	// A flow with less than about lightFlowBytes outstanding needs no budget. Such flows share lightBytesPerTick.
	lightFlowBytes, lightBytesPerTick = 1 << 10, 4 << 10
)

// congestion is what a link to another site may carry. The zero value is no limit.
type congestion struct {
	isMeasured    bool
	isCongested   bool
	budget        int
	saturationEnd time.Duration
	// budgetTime is that of the last measurement that found a budget.
	budgetTime time.Duration
	// unbudgetedBytes were queued beyond that budget. It is negative while some of the budget is left.
	unbudgetedBytes int
	// lightBytes is the part of those in entries below lightFlowBytes, less what the ticks have paid for.
	lightBytes int
	// shareBytesPerTick, half of the link's rate, needs no budget either: a replica that catches up uses all of that.
	shareBytesPerTick int
	// excessBytes were queued without a budget, and are not paid for by a tick yet.
	excessBytes int
	// sheddingEnd is SheddingDuration after the last refusal of a request for this link. Until then, no flow waits while it is congested.
	sheddingEnd time.Duration
}

// recordCapacity takes what the transport measured before it was given sentBytes.
func (g *congestion) recordCapacity(now time.Duration, capacity transport.Capacity, sentBytes int) {
	if capacity.IsSaturated {
		g.saturationEnd = now + saturationPause
	}
	g.isMeasured, g.isCongested, g.budget = true, capacity.WasSaturated, capacity.Budget-sentBytes
	g.shareBytesPerTick = capacity.BytesPerSecond / int(2*time.Second/tickInterval)
	if now < g.saturationEnd {
		g.budget = 0
	} else if capacity.Budget > 0 {
		g.budgetTime, g.unbudgetedBytes, g.lightBytes = now, -g.budget, min(g.lightBytes, max(-g.budget, 0))
	}
}

func (g *congestion) hasBudget() bool { return !g.isCongested || g.budget > 0 }

func (g *congestion) isBudgetUsed() bool { return g.isMeasured && g.budget <= 0 }

func (g *congestion) chargeEntry(byteCount int) {
	if !g.hasBudget() {
		g.excessBytes += byteCount
	}
	if g.isBudgetUsed() && byteCount < lightFlowBytes {
		g.lightBytes += byteCount
	}
	g.budget -= byteCount
	g.unbudgetedBytes += byteCount
}

func (g *congestion) runTick() {
	paidBytes := max(g.shareBytesPerTick, lightBytesPerTick)
	g.excessBytes, g.lightBytes = max(g.excessBytes-paidBytes, 0), max(g.lightBytes-paidBytes, 0)
}

// canUseLink reports whether l takes operation or its reply. The link is nil for a local one, and f for a new flow.
func canUseLink(l *link, f *flow, operation *command.Operation) bool {
	if l == nil || l.congestion.hasBudget() || l.congestion.excessBytes < l.congestion.shareBytesPerTick {
		return true
	}
	isLight := f == nil || f.awaitedLink != l && f.outstandingCount*len(operation.Payload) < lightFlowBytes
	return isLight && l.congestion.excessBytes < l.congestion.shareBytesPerTick+lightBytesPerTick
}
