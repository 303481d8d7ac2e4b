package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	// minHopDelay keeps the clients of near sites from moving for a small saving.
	minHopDelay = 60 * time.Millisecond
	// congestedHopDelay replaces a lower round trip while most peers limit their own clients. Forwarding then takes capacity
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

// View is what a replica knows when it decides.
type View struct {
	// Self has no RoundTrip, IsCongested or IsRedirecting.
	Self  Voter
	Peers []Voter
	// SiteCount includes the sites that have failed.
	SiteCount int
	// IsAwaited is set if the writes of the peers wait for this replica's closes.
	IsAwaited, IsVoter bool
}

// compareRoutes returns the latency that this replica's stalls add to a write, and that which the nearest serving peer would add.
// The former includes the waits of the peers' writes, as if each site had as many.
func (v *View) compareRoutes() (stallDelay, remoteDelay time.Duration, hasDestination bool) {
	var storage [knowledge.MaxSites]time.Duration
	var nearest *Voter
	stalls, congestedCount := storage[:0], 0
	for index := range v.Peers {
		if peer := &v.Peers[index]; !peer.IsRedirecting {
			if nearest == nil || peer.RoundTrip < nearest.RoundTrip {
				nearest = peer
			}
			if stalls = append(stalls, peer.MeanStall); peer.IsCongested {
				congestedCount++
			}
		}
	}
	if nearest == nil {
		return 0, 0, false
	}
	lowestHopDelay := congestedHopDelay
	if 2*congestedCount <= len(stalls) {
		slices.Sort(stalls)
		stallDelay = time.Duration(v.countStalls()) * max(v.Self.MeanStall-peerFactor*stalls[len(stalls)/2], 0)
		lowestHopDelay = minHopDelay
	}
	return stallDelay, max(nearest.RoundTrip, lowestHopDelay) + peerFactor*nearest.BacklogDelay + ownStallCount*nearest.MeanStall, true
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
