package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/liveness"
)

// A replica whose processor or disk is slow keeps voting, since a vote needs no execution. Its clients use another site, and
// it closes its streams ahead, so no write waits for it. None of this affects safety. Package liveness decides it.

// redirection holds the state of that decision.
type redirection struct {
	liveness.Redirector
	peerStorage [knowledge.MaxSites]liveness.Voter
	isRefusing  bool
	// slowUntil is flapWindow after each site last redirected its clients.
	slowUntil [knowledge.MaxSites]time.Duration
}

// IsRedirecting reports whether new requests are faster through another site, although this replica can run them.
func (r *Replica) IsRedirecting() bool { return r.redirection.IsRedirecting() }

// SetRefusing states whether the driver refuses commands for this replica's load, other than those of hot slots.
func (r *Replica) SetRefusing(isRefusing bool) { r.redirection.isRefusing = isRefusing }

// updateRedirection runs at the end of each flush.
func (r *Replica) updateRedirection() {
	latest := r.epochs.getLatest()
	if latest == nil {
		return
	}
	d, s, own := &r.redirection, &latest.configuration.Scheme, &r.peers[r.site].header
	view := liveness.View{
		Self:       liveness.Voter{Site: r.site, BacklogDelay: own.backlogDelay, MeanStall: r.stallMeter.GetStalls().Mean, IsCongested: own.isBusy},
		Peers:      d.peerStorage[:0],
		SiteCount:  r.siteCount,
		IsRefusing: d.isRefusing,
		IsVoter:    r.isVoter(latest),
		IsAwaited:  r.isVoter(latest) && s.Roles[r.site].Origin == r.site && !s.EarlyVotes,
	}
	for site := range (r.getOtherVoters() & r.links.connected).All() {
		p := &r.peers[site]
		view.Peers = append(view.Peers, liveness.Voter{
			Site: site, BacklogDelay: p.header.backlogDelay, MeanStall: p.delay.GetStalls().Mean, RoundTrip: p.delay.GetRoundTrip(),
			IsCongested: p.header.isBusy, IsRedirecting: p.header.isRedirecting,
		})
	}
	d.Update(r.now.Monotonic, &view)
	for site := range r.getRedirectingSites().All() {
		d.slowUntil[site] = r.now.Monotonic + flapWindow
	}
}

// GetClientDelay returns what this replica's load has recently added to a request.
func (r *Replica) GetClientDelay() time.Duration { return r.redirection.GetMeanDelay() }

// getSteadySites returns the sites that have not redirected their clients within flapWindow.
func (r *Replica) getSteadySites() (sites knowledge.SiteSet) {
	for site := range (knowledge.NewFullSiteSet(r.siteCount) &^ r.getRedirectingSites()).All() {
		if r.redirection.slowUntil[site] == 0 || r.now.Monotonic >= r.redirection.slowUntil[site] {
			sites = sites.With(site)
		}
	}
	return sites
}

// isDispensable reports whether site redirects its clients, and no write of e needs its votes. Its links then delay nothing.
func (r *Replica) isDispensable(site knowledge.Site, e *epoch) bool {
	return r.getRedirectingSites().Has(site) && !e.dependsOn(site)
}

// getRedirectingSites returns the connected sites whose replicas redirect their clients.
func (r *Replica) getRedirectingSites() (sites knowledge.SiteSet) {
	for site := range r.links.connected.All() {
		if site == r.site && r.IsRedirecting() || r.peers[site].header.isRedirecting {
			sites = sites.With(site)
		}
	}
	return sites
}

// getCloseLead returns how much further ahead than its offset this replica closes s, of which it is the origin. Any value
// is safe, since issueProposal stays above the close.
func (r *Replica) getCloseLead(s *stream) time.Duration {
	if s.id.getSite() != r.site || r.requests.count > 0 {
		return 0
	}
	return r.redirection.GetCloseLead()
}

// dependsOn reports whether the writes of another site need the votes of site, or need it as their origin.
func (e *epoch) dependsOn(site knowledge.Site) bool {
	return e.countClientSites(site) > 1 || !e.canCommitWithout(knowledge.NewSiteSet(site))
}

// isStallingScheme reports whether this replica's stalls delay the other sites although it redirects, as under a preset with a leader.
func (r *Replica) isStallingScheme(e *epoch) bool {
	return r.IsRedirecting() && r.stallMeter.GetStalls().Mean > slowFactor*r.limits.ActiveInterval && (r.learner.isActive || e.dependsOn(r.site))
}

// getRelevantStalls returns the stalls for which a successor of e should allow. A delegate or witnesses for a replica that
// nothing waits for would only add work, to that replica too.
func (r *Replica) getRelevantStalls(e *epoch) (stalls [knowledge.MaxSites]time.Duration) {
	stalls[r.site] = r.stallMeter.GetStalls().Tail
	for site := range r.getOtherSites().All() {
		stalls[site] = r.peers[site].delay.GetStalls().Tail
	}
	for site := range e.configuration.Scheme.Live.All() {
		if r.isDispensable(site, e) {
			stalls[site] = 0
		}
	}
	return stalls
}
