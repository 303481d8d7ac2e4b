package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

// This file orders global proposals against all others (rule 17).

// findGlobalProposal returns the first pending global proposal, or nil.
func (s *scheduler) findGlobalProposal() *proposal {
	if queue := s.keys.getQueue(order.GlobalKey); len(queue) > 0 {
		return queue[0].proposal
	}
	return nil
}

// isEarlyGlobalProposal reports whether p is global, and an earlier proposal is pending.
func (s *scheduler) isEarlyGlobalProposal(p *proposal) bool {
	return p == s.findGlobalProposal() && !s.positions.isNextAfterStable(p)
}

// followsGlobalProposal reports whether p must see the result of a pending global proposal.
func (s *scheduler) followsGlobalProposal(p *proposal) bool {
	global := s.findGlobalProposal()
	return global != nil && global.getPosition().AddGlobalDelay().IsBefore(p.getPosition())
}
