package liveness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	// minHopDelay keeps the clients of near sites from moving for a small saving.
	minHopDelay = 60 * time.Millisecond
	// congestedHopDelay replaces a lower round trip while that peer, or most peers, limit their own clients. Forwarding then takes capacity
	// from them, which is justified only for clients that would otherwise get no share.
	congestedHopDelay = 400 * time.Millisecond
	// A write meets ownStallCount more stalls at its own replica than at one that only forwards it.
	ownStallCount = 2
	// Delays below peerFactor times those of the peers are the variation of equal replicas near their capacity.
	peerFactor = 2
)

// Voter describes a connected voter.
type Voter struct {
	Site knowledge.Site
	// BacklogDelay is how long ready work waits for its processors. A wait for another site or partition is no part of it.
	BacklogDelay time.Duration
	// MeanStall is how long a message that falls due waits for its next flush, through stolen time or slow syncs. It
	// must count only stalls that have recurred for a second.
	MeanStall time.Duration
	// RoundTrip is from the deciding replica.
	RoundTrip time.Duration
	// IsCongested is set if it limits its own clients.
	IsCongested   bool
	IsRedirecting bool
}

// getDelay returns what the voter's load adds to a write of a further client.
func (v *Voter) getDelay() time.Duration {
	delay := v.BacklogDelay + ownStallCount*v.MeanStall
	if v.IsCongested {
		return max(delay, congestedHopDelay)
	}
	return delay
}

// View is what a replica knows when it decides.
type View struct {
	// Self has no RoundTrip or IsRedirecting.
	Self  Voter
	Peers []Voter
	// SiteCount includes the sites that have failed.
	SiteCount int
	// IsAwaited is set if the writes of the peers wait for this replica's closes.
	IsAwaited, IsVoter bool
	// IsRefusing is set while the replica refuses commands for its load, other than those of hot slots.
	IsRefusing bool
}

// routeComparison is the zero value if no peer serves.
type routeComparison struct {
	// stallDelay is the latency that this replica's stalls add to a write. It includes the waits of the peers' writes, as if each site had as many.
	stallDelay time.Duration
	// remoteDelay is the latency that the cheapest serving peer would add.
	remoteDelay time.Duration
	// peerBacklogDelay is the median of the serving peers.
	peerBacklogDelay time.Duration
	hasDestination   bool
	// isCongested is set if most serving peers limit their own clients.
	isCongested bool
}

func (v *View) compareRoutes() routeComparison {
	var stallStorage, backlogStorage [knowledge.MaxSites]time.Duration
	stalls, backlogs, congestedCount := stallStorage[:0], backlogStorage[:0], 0
	for index := range v.Peers {
		if peer := &v.Peers[index]; !peer.IsRedirecting {
			if stalls, backlogs = append(stalls, peer.MeanStall), append(backlogs, peer.BacklogDelay); peer.IsCongested {
				congestedCount++
			}
		}
	}
	if len(stalls) == 0 {
		return routeComparison{}
	}
	routes := routeComparison{hasDestination: true, isCongested: true, remoteDelay: math.MaxInt64}
	if 2*congestedCount <= len(stalls) {
		slices.Sort(stalls)
		routes.isCongested, routes.stallDelay = false, time.Duration(v.countStalls())*max(v.Self.MeanStall-peerFactor*stalls[len(stalls)/2], 0)
	}
	slices.Sort(backlogs)
	routes.peerBacklogDelay = backlogs[len(backlogs)/2]
	for index := range v.Peers {
		peer, lowestHopDelay := &v.Peers[index], minHopDelay
		if routes.isCongested || peer.IsCongested {
			lowestHopDelay = congestedHopDelay
		}
		if !peer.IsRedirecting {
			backlogDelay := max(peer.BacklogDelay, routes.peerBacklogDelay) // The lowest of several varying backlogs does not last.
			routes.remoteDelay = min(routes.remoteDelay, max(peer.RoundTrip, lowestHopDelay)+peerFactor*backlogDelay+ownStallCount*peer.MeanStall)
		}
	}
	return routes
}

func (v *View) countStalls() int {
	if v.IsAwaited {
		return ownStallCount + len(v.Peers)
	}
	return ownStallCount
}

// countFasterPeers counts among those whose IsRedirecting has the given value. All replicas with equal views rank alike.
func (v *View) countFasterPeers(isRedirecting bool) (count int) {
	getDelay := func(voter *Voter) time.Duration {
		return voter.BacklogDelay + time.Duration(v.SiteCount)*voter.MeanStall
	}
	for index := range v.Peers {
		peer := &v.Peers[index]
		if peer.IsRedirecting == isRedirecting && cmp.Or(cmp.Compare(getDelay(peer), getDelay(&v.Self)), cmp.Compare(peer.Site, v.Self.Site)) < 0 {
			count++
		}
	}
	return count
}

// hasFasterMajority reports whether a majority keeps serving even if every slower replica starts to redirect too.
func (v *View) hasFasterMajority() bool {
	return v.countFasterPeers(false) >= knowledge.GetMajority(v.SiteCount)
}

// isNeeded reports whether less than a majority would serve after the return of every faster replica that redirects.
func (v *View) isNeeded() bool {
	count := v.countFasterPeers(true)
	for _, peer := range v.Peers {
		if !peer.IsRedirecting {
			count++
		}
	}
	return count < knowledge.GetMajority(v.SiteCount)
}
