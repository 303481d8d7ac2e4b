package sim

import "github.com/vurelia/onetrip/internal/consensus/order"

// checkGlobalOrder checks rule 17 for a write that m is about to execute at position.
func (h *history) checkGlobalOrder(m *machine, write *Operation, position order.Position) {
	c, site := h.cluster, m.node.site
	if position.IsBefore(m.lastGlobalPosition) {
		c.failf("site %d executes %v at %s after the global write at %s", site, write, formatPosition(position), formatPosition(m.lastGlobalPosition))
	}
	if write.IsGlobal {
		c.counts["GlobalWrites"]++
		m.lastGlobalPosition = position
		if position.AddGlobalDelay().IsBefore(m.highestPosition) {
			c.failf("site %d executes the global %v at %s after the write at %s", site, write, formatPosition(position), formatPosition(m.highestPosition))
		}
	}
	if m.highestPosition.IsBefore(position) {
		m.highestPosition = position
	}
}
