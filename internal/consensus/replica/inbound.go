package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
)

// A voter with slow inbound links is not silent, but a scheme that needs its votes advances at the rate of those links. It must
// be out of the way well within a request's timeout. None of this affects safety. See journal/bugs/slow-inbound-links-stall-other-sites.md.

// hasInboundBacklog reports whether the data of most voters has waited for this replica's links for over a window, and
// the other links are faster: most voters lack far fewer proposals.
func (r *Replica) hasInboundBacklog(voters knowledge.SiteSet) bool {
	if r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.header.sendDelay }) <= peerdelay.Window {
		return false
	}
	latest := r.epochs.getLatest()
	if latest.countClientSites(r.site) >= r.getMajority() { // A delegate sends all that it receives.
		return r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.sendDelay }) == 0
	}
	own := latest.getReplicationProgress()
	issued, progressReports := own, make([]*replicationProgress, 0, knowledge.MaxSites)
	for site := range voters.All() {
		if held := findReplicationProgress(r.peers[site].header.progressReports, own.epoch); held != nil {
			issued.mergeReplicationProgress(held)
			progressReports = append(progressReports, held)
		}
	}
	progressReports = slices.DeleteFunc(progressReports, func(held *replicationProgress) bool {
		return slowFactor*held.countMissingProposals(&issued) >= own.countMissingProposals(&issued)
	})
	return 2*len(progressReports) > voters.Count()
}

// countMissingProposals requires that issued covers h.
func (h *replicationProgress) countMissingProposals(issued *replicationProgress) (count sequence) {
	for index := range h.proposals {
		count += issued.proposals[index] - h.proposals[index]
	}
	return count
}

// becomeLearnerForInboundBacklog does not wait for slowWindowCount windows, since the age of a backlog already shows that it lasts.
// A replica that does not vote is expected to have a backlog while it catches up.
func (r *Replica) becomeLearnerForInboundBacklog() {
	voters, latest := r.getOtherVoters(), r.epochs.getLatest()
	if !r.learner.isActive && voters.Count() > r.getMajority() && r.isVoter(latest) && r.hasInboundBacklog(voters) && !r.isDispensable(r.site, latest) {
		r.learner.becomeLearner(r.now.Monotonic)
		r.learner.cause, r.cadence.isUrgent = causeInboundBacklog, true
	}
}

// findBackloggedLeavers returns the leaving sites whose link has a backlog in either direction. An epoch in
// which they vote could finish by itself only after that backlog.
func (r *Replica) findBackloggedLeavers() (sites knowledge.SiteSet) {
	for site := range r.getDrainingSites().Without(r.site).All() {
		if p := &r.peers[site]; max(p.sendDelay, p.header.sendDelay) > MaxLinkDelay {
			sites = sites.With(site)
		}
	}
	return sites
}

// maxInputDelay bounds the time for which a replica's own backlog explains a disconnection. The link may be cut instead.
const maxInputDelay = 10 * time.Second

// isReceivingBacklog reports whether the data of source is old because this replica, which is no voter, catches up.
func (r *Replica) isReceivingBacklog(source knowledge.Site) bool {
	return r.peers[source].header.sendDelay > 0 && !r.isLatestVoter()
}

// isDelayingInput reports whether the running source may look late only because this replica catches up.
// Relayed copies of the backlog would multiply its work.
func (r *Replica) isDelayingInput(source knowledge.Site) bool {
	isBusy := r.peers[r.site].header.backlogDelay > MaxLinkDelay && r.now.Monotonic-r.links.lastConnectedAt[source] <= maxInputDelay
	isSending := r.peers[source].header.member.Boot != 0 && r.now.Monotonic-r.peers[source].receivedAt <= r.getMaxSilence()
	if r.isLatestVoter() || !isBusy && (!isSending || r.findSitesAhead() == 0) {
		return false
	}
	for site := range r.links.getConnectedPeers().All() {
		if r.peers[site].header.connected.Has(source) {
			return true
		}
	}
	return false
}
