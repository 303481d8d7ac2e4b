package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// This file decides which proposals and vote logs travel through a third site. See journal/design/peer-delay.md.

// selectSources returns the sites whose data in e this replica asks relay to send on: those that are
// late, have restarted since, or are nearer that way. One relay is enough for a source that is running.
// Otherwise each peer may hold a different amount, so all are asked.
func (r *Replica) selectSources(e *epoch, relay knowledge.Site) knowledge.SiteSet {
	sources := r.peers[relay].shortcutSources
	for source := range e.configuration.Scheme.Live.All() {
		member := e.configuration.Members[source]
		if source == r.site && member == r.identity.member {
			continue
		}
		hasRestarted := r.links.connected.Has(source) && r.peers[source].header.member != member
		if !hasRestarted && (!r.isLate(source) || r.isDelayingInput(source)) {
			continue
		}
		nearest, isFound := r.findRelay(source)
		if hasRestarted || isFound && nearest == relay || !isFound && !r.links.connected.Has(source) && !r.isSending(source) {
			sources = sources.With(source)
		}
	}
	return sources
}

// isLate reports whether source is disconnected or has missed several messages under load. After a lost
// packet its connection stalls for a round trip, which is longer than one to the nearest relay.
// Its usual tail delay does not count: a stalled processor is the likely cause, and relays would add to its work.
func (r *Replica) isLate(source knowledge.Site) bool {
	h, interval := &r.peers[source].header, r.cadence.getActiveInterval()
	return !r.links.connected.Has(source) || h.sendDelay > MaxLinkDelay || r.isLateBy(source, max(h.nextMessageDelay, 2*interval)+interval)
}

func (r *Replica) isLateBy(source knowledge.Site, delay time.Duration) bool {
	p := &r.peers[source]
	return r.cadence.isActive(r.now) && r.now.Monotonic-p.receivedAt > delay+p.delay.GetTailDelay()
}

// isSending reports whether a long message of source is arriving. Relayed copies would block every other link for as long.
func (r *Replica) isSending(source knowledge.Site) bool {
	return r.hasSlowMessage != nil && r.hasSlowMessage(source, r.roundTimeout)
}

// findRelay returns the nearest peer, stalls included, that can relay source. It prefers voters, since any other
// replica may be catching up, and then has only old data.
func (r *Replica) findRelay(source knowledge.Site) (nearest knowledge.Site, isFound bool) {
	var voters knowledge.SiteSet
	for site := range r.links.getConnectedPeers().All() {
		if r.epochs.getLatest().configuration.hasVoter(site, r.getMember(site)) {
			voters = voters.With(site)
		}
	}
	if nearest, isFound = r.findNearestRelay(voters, source); isFound {
		return nearest, true
	}
	return r.findNearestRelay(r.links.getConnectedPeers(), source)
}

func (r *Replica) findNearestRelay(candidates knowledge.SiteSet, source knowledge.Site) (nearest knowledge.Site, isFound bool) {
	getDelay := func(site knowledge.Site) time.Duration {
		return r.peers[site].delay.GetTransit().Lowest + r.peers[site].delay.GetStalls().Tail
	}
	for site := range candidates.All() {
		if r.canRelay(site, source) && (!isFound || getDelay(site) < getDelay(nearest)) {
			nearest, isFound = site, true
		}
	}
	return nearest, isFound
}

// canRelay reports whether relay is connected to source, is sent its data, and its own data does not wait for its link.
func (r *Replica) canRelay(relay, source knowledge.Site) bool {
	h := &r.peers[relay].header
	return relay != source && h.connected.Has(source) && !h.isBelowTruncationPosition && h.sendDelay == 0
}

// updateShortcuts gives each peer the relay, if any, through which its data arrives clearly sooner than on its own link,
// or sooner than a retransmission if those are frequent. Clock errors cancel in the comparison.
func (r *Replica) updateShortcuts() {
	for site := range r.peers {
		r.peers[site].shortcutSources = 0
	}
	if r.hasSlowLinks() { // Their transits are those of their queues.
		return
	}
	for source := range r.links.getConnectedPeers().All() {
		// The measured path includes a second sync, for which the synthesizer's model has no time.
		best, lowest := source, r.peers[source].delay.GetTransit().Lowest-scheme.MinRelayGain*3/4
		if p := &r.peers[source]; p.retransmissions.hasFrequentLoss(r.now.Monotonic) {
			lowest += p.delay.GetRoundTrip()
		}
		for relay := range r.links.getConnectedPeers().All() {
			if transit := r.peers[relay].delay.GetRelayedTransit(source); transit < lowest && r.canRelay(relay, source) {
				best, lowest = relay, transit
			}
		}
		r.peers[best].shortcutSources |= knowledge.NewSiteSet(source).Without(best)
	}
}

// findStoppedSources returns the sites whose last data in e this replica sends to all without a request. A site that
// stops has sent its last proposals only to some, and no other replica counts their later votes without those (rule 1).
// A request would take a round trip longer than the deadline closes do.
func (r *Replica) findStoppedSources(e *epoch) (stopped knowledge.SiteSet) {
	timelyCount, hasQueue := 1, false
	for source := range r.links.getConnectedPeers().All() {
		if !r.isLateBy(source, e.configuration.Scheme.CloseSlack) {
			timelyCount++
			hasQueue = hasQueue || r.now.Monotonic < r.peers[source].queuedUntil
		} else if !r.hasLaterEntries(e, source) && !r.isSending(source) {
			stopped = stopped.With(source)
		}
	}
	// Copies would add to the queues of slow links. Data also waits for the links to stopped sites, which says nothing of the others.
	if r.hasSlowLinks() && (hasQueue || timelyCount < r.getMajority()) {
		return 0
	}
	return stopped
}

// hasLaterEntries reports whether a peer holds more of the vote log of source than source had at its last message, so that only the link has stalled.
func (r *Replica) hasLaterEntries(e *epoch, source knowledge.Site) bool {
	own := findReplicationProgress(r.peers[source].header.progressReports, e.number)
	for site := range r.links.getConnectedPeers().All() {
		if held := findReplicationProgress(r.peers[site].header.progressReports, e.number); own == nil || held != nil && held.entries[source] > own.entries[source] {
			return true
		}
	}
	return false
}
