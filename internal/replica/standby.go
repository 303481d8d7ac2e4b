package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

// Every write waits for the closes of every origin, so a replica whose processor or disk stalls delays all
// sites. One that keeps stalling far more than its peers stands by: it leaves the live sites as a draining
// one does, and its clients use another site. So does one whose inbound links do not carry the load, or that
// stays a window behind the other voters. See journal/slow-replica.md.
const (
	stallWindow = 500 * time.Millisecond
	// A window is slow if the stall delay exceeds minSlowDelay, about what standing by costs the mean write,
	// and slowFactor times the median of the voters. slowWindowCount of them in a row start a standby, and as many others end it.
	minSlowDelay    = 12 * time.Millisecond
	slowFactor      = 3
	slowWindowCount = 4
	// A window is also slow if the clock is more than maxClockLead ahead of most peers'. See journal/liveness-findings.md.
	maxClockLead = time.Second
	// A standby lasts at least minStandby, and standbyBackoff times the previous one, up to maxStandby, if that
	// ended within flapWindow. Without its clients a replica can look healthy.
	minStandby, maxStandby = 4 * time.Second, time.Minute
	standbyBackoff         = 4
)

// standbyState is the part of a Replica that measures its stalls. None of it affects safety.
type standbyState struct {
	stallWindowStart time.Duration
	wasActive        bool // at the last flush, so that the next was due within Limits.ActiveInterval
	// stallStart is the last flush without paused work. Any other flush does not end a stall.
	stallStart time.Duration
	// stallSum is the integral, over the window, of the time until a stall ends; in square seconds.
	stallSum float64
	// stallDelay is its mean in the last window: what the replica added to a write that waited for it.
	stallDelay time.Duration
	lag        lagState
	// transitionWindowCount is the number of windows in a row whose slowness disagrees with isStandingBy.
	transitionWindowCount int
	isStandingBy          bool
	standbyChangedAt      time.Duration
	standbyDuration       time.Duration
}

// IsStandingBy reports whether the replica is too slow to vote, so that new requests should go elsewhere.
func (r *Replica) IsStandingBy() bool { return r.isStandingBy }

// isLeaving reports whether the replica asks to be outside the live sites.
func (r *Replica) isLeaving() bool { return r.isDraining || r.isStandingBy }

func (r *Replica) getStallSeconds(now time.Duration) float64 {
	return max(now-r.stallStart-r.limits.ActiveInterval, 0).Seconds()
}

// updateStandby runs at each flush.
func (r *Replica) updateStandby() {
	now, previous := r.now.Monotonic, r.lastFlush.Monotonic
	if r.wasActive {
		stall, counted := r.getStallSeconds(now), r.getStallSeconds(previous)
		r.stallSum += (stall*stall - counted*counted) / 2
	}
	if !r.wasActive || !r.IsPaused() {
		r.stallStart = now
	}
	r.wasActive = now < r.activeUntil
	elapsed := now - r.stallWindowStart
	if elapsed < stallWindow {
		return
	}
	r.stallDelay = time.Duration(r.stallSum / elapsed.Seconds() * float64(time.Second))
	r.stallWindowStart, r.stallSum = now, 0
	r.measureLag()
	isSlow, isNeeded := r.compareWithVoters()
	if r.transitionWindowCount++; isSlow == r.isStandingBy {
		r.transitionWindowCount = 0
	}
	sinceChange := now - r.standbyChangedAt
	switch {
	case r.isStandingBy && (isNeeded || r.transitionWindowCount >= slowWindowCount && sinceChange >= r.standbyDuration):
	case !r.isStandingBy && !isNeeded && r.transitionWindowCount >= slowWindowCount:
		if sinceChange > flapWindow {
			r.standbyDuration = 0
		}
		r.standbyDuration = min(max(standbyBackoff*r.standbyDuration, minStandby), maxStandby)
	default:
		return
	}
	r.isStandingBy, r.standbyChangedAt, r.transitionWindowCount = !r.isStandingBy, now, 0
}

// compareWithVoters reports whether the last window was slow, and whether the other voters would be at most
// a bare majority without this replica.
func (r *Replica) compareWithVoters() (isSlow, isNeeded bool) {
	latest := r.getLatestEpoch()
	if latest == nil {
		return false, true
	}
	// A slow replica often loses contact with a peer, so it counts the voters that the epoch names.
	voters := latest.configuration.Scheme.Live.Without(r.site) &^ r.getDrainingSites()
	if voters.Count() <= r.getMajority() {
		return false, true
	}
	stallDelay := r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.header.stallDelay })
	inboundDelay := r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.header.sendDelay })
	outboundDelay := r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.sendDelay })
	// A replica that is no voter is expected to lag, and does not return before it has caught up.
	isLagging := r.isVoter(latest) && (r.lag.aheadSites&voters).Count() >= r.getMajority()
	isClockAhead := r.computeCommonLateness() > max(maxClockLead, slowFactor*outboundDelay)
	return r.stallDelay > max(minSlowDelay, slowFactor*stallDelay) || inboundDelay > max(maxLateness, slowFactor*outboundDelay) || isLagging || isClockAhead, false
}

func (r *Replica) computeMedianDelay(sites knowledge.SiteSet, getDelay func(*peer) time.Duration) time.Duration {
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:0]
	for site := range sites.All() {
		delays = append(delays, getDelay(&r.peers[site]))
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
