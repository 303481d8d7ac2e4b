package sim

import "github.com/vurelia/onetrip/internal/consensus/order"

// checkGlobalOrder checks rule 17 for a write that m is about to execute at position.
func (h *history) checkGlobalOrder(m *machine, write *Operation, position order.Position) {
	c, site := h.cluster, m.node.site
	if m.isLate(position) {
		c.counts["LateWrites"]++
		if !m.getSwitchPosition(1).IsBefore(position) { // Rule X15.
			c.failf("site %d executes %v at %s after the global state of that position was replaced", site, write, formatPosition(position))
		}
	} else if position.IsBefore(m.lastGlobalPosition) {
		c.failf("site %d executes %v at %s after the global write at %s", site, write, formatPosition(position), formatPosition(m.lastGlobalPosition))
	}
	if write.IsGlobal {
		c.counts["GlobalWrites"]++
		m.lastGlobalPosition = position
		if count := len(h.globalPositions); count == 0 || h.globalPositions[count-1].AddGlobalDelay().IsBefore(position) {
			h.globalPositions = append(h.globalPositions, position)
		}
		if position.AddGlobalDelay().IsBefore(m.highestPosition) {
			c.failf("site %d executes the global %v at %s after the write at %s", site, write, formatPosition(position), formatPosition(m.highestPosition))
		}
	}
	if m.highestPosition.IsBefore(position) {
		m.highestPosition = position
	}
}

// getSwitchPosition returns the position after which the effective global write holds that has laterCount others after it at m.
func (m *machine) getSwitchPosition(laterCount int) order.Position {
	executed := m.history.globalPositions
	for len(executed) > 0 && m.lastGlobalPosition.IsBefore(executed[len(executed)-1]) && m.checkpoint.Position.IsBefore(executed[len(executed)-1]) {
		executed = executed[:len(executed)-1]
	}
	if len(executed) <= laterCount {
		return order.Position{}
	}
	return executed[len(executed)-1-laterCount].AddGlobalDelay()
}

// GetGlobalSwitchPosition implements replica.PieceMachine.
func (m *machine) GetGlobalSwitchPosition() order.Position {
	m.checkAccess()
	return m.getSwitchPosition(0)
}

func (*machine) SetCompletePosition(order.Position) {}
