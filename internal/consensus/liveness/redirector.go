// Package liveness decides when a slow replica redirects its clients to other sites. The replica keeps voting meanwhile.
// The package is pure, and affects no safety rule. journal/design/slow-replicas-keep-voting.md has the measurements.
package liveness

import (
	"fmt"
	"time"
)

const (
	// A backlog is a burst until it has lasted for maxBurstDuration. Healthy replicas near their capacity have bursts every few
	// seconds, which are over before their clients have moved.
	maxBurstDuration = 1500 * time.Millisecond
	// A backlog that still grows above maxBacklogDelay starts a redirection at once, since requests would soon time out.
	maxBacklogDelay = 800 * time.Millisecond
	// maxSampleDuration keeps a pause of the process from counting as a long series of samples.
	maxSampleDuration = 50 * time.Millisecond

	// A redirection lasts until the replica has been fast for its hold duration. Without its clients a replica can look fast, so
	// that duration grows by holdBackoff if the previous redirection ended within recurrenceWindow.
	minHoldDuration, maxHoldDuration = 2 * time.Second, 32 * time.Second
	holdBackoff, recurrenceWindow    = 4, 10 * time.Second
	// congestedHoldDuration applies while most peers limit their own clients, and so need the replica's capacity.
	congestedHoldDuration = time.Second
	// smoothingDuration is the time constant of the mean delays.
	smoothingDuration = time.Second

	// MaxCloseLead exceeds the stalls with which a replica keeps its vote.
	MaxCloseLead = 300 * time.Millisecond
	// advertisementDelay lets the routers learn of a redirection. A write that arrives later waits for the close lead.
	advertisementDelay = 500 * time.Millisecond
)

// Redirector holds one replica's decision. Its zero value serves.
//
// Invariants:
//  1. startTime <= updateTime, and updateTime < endTime exactly while the replica redirects.
//  2. forgoneSaving, in square seconds, is not negative, and is zero while the replica redirects.
type Redirector struct {
	updateTime, startTime, endTime time.Duration
	// backlogDuration is how long the backlog delay has exceeded its threshold, and slowTime when the replica was last slow.
	backlogDuration, slowTime time.Duration
	// meanExcess is that of the backlog delay over peerFactor times the peers'.
	meanDelay, meanExcess time.Duration
	// peakBacklogDelay is the highest since the backlog delay was last below maxBacklogDelay.
	peakBacklogDelay time.Duration
	holdDuration     time.Duration
	forgoneSaving    float64
	isEnding         bool // the redirection is not extended, because the majority has needed the replica
}

// IsRedirecting reports whether the replica's clients should use another site.
func (r *Redirector) IsRedirecting() bool { return r.updateTime < r.endTime }

// GetCloseLead returns how far ahead the replica can close its own streams, so that no write waits for its stalls.
// The closes end with the redirection, so they delay no client that returns.
func (r *Redirector) GetCloseLead() time.Duration {
	if r.updateTime-r.startTime < advertisementDelay {
		return 0
	}
	return min(max(r.endTime-r.updateTime, 0), MaxCloseLead)
}

// GetMeanDelay returns what the replica's load has recently added to a write of its own clients.
func (r *Redirector) GetMeanDelay() time.Duration { return r.meanDelay }

// Update takes the replica's view at the monotonic time now.
func (r *Redirector) Update(now time.Duration, view *View) {
	if now < r.updateTime {
		panic(fmt.Sprintf("monotonic time %v precedes the last update at %v", now, r.updateTime))
	}
	elapsed, wasRedirecting := min(now-r.updateTime, maxSampleDuration), r.IsRedirecting()
	r.updateTime = now
	routes := view.compareRoutes()
	backlogDelay := r.measureBacklogDelay(elapsed, view, &routes, wasRedirecting)
	isBacklogGrowing := backlogDelay > max(maxBacklogDelay, r.peakBacklogDelay)
	if isBacklogGrowing || backlogDelay < maxBacklogDelay {
		r.peakBacklogDelay = backlogDelay
	}
	threshold := routes.remoteDelay
	if wasRedirecting {
		threshold /= 2
	}
	if r.backlogDuration += elapsed; backlogDelay <= threshold {
		r.backlogDuration = 0
	} else if !wasRedirecting && r.endTime != 0 && now-r.endTime < maxBurstDuration { // It has returned with the clients.
		r.backlogDuration = maxBurstDuration
	}
	isBurst, localDelay := r.backlogDuration > 0 && r.backlogDuration < maxBurstDuration, backlogDelay+routes.stallDelay
	switch {
	case wasRedirecting && (r.isEnding || view.isNeeded()):
		r.endTime, r.isEnding = min(r.endTime, now+MaxCloseLead), true
	case wasRedirecting:
		r.updateEndTime(routes.hasDestination && localDelay > threshold, isBurst, routes.isCongested)
	case !routes.hasDestination || !view.hasFasterMajority():
		r.forgoneSaving = 0
	case isBacklogGrowing && backlogDelay > peerFactor*routes.remoteDelay:
		r.startRedirection(now, view.IsVoter)
	case !isBurst:
		// The saving so far must exceed what a redirection costs if the slowness ends at once. Stalls have already recurred.
		r.forgoneSaving = max(r.forgoneSaving+(localDelay-routes.remoteDelay).Seconds()*elapsed.Seconds(), 0)
		if r.forgoneSaving >= routes.remoteDelay.Seconds()*minHoldDuration.Seconds() || 2*routes.stallDelay > 3*routes.remoteDelay {
			r.startRedirection(now, view.IsVoter)
		}
	}
}

// measureBacklogDelay updates the means. Flow control keeps the backlog of a slow replica short by refusing its clients, which
// therefore counts as a long one while the peers have capacity.
func (r *Redirector) measureBacklogDelay(elapsed time.Duration, view *View, routes *routeComparison, wasRedirecting bool) time.Duration {
	divisor, backlogDelay := smoothingDuration/max(elapsed, 1), view.Self.BacklogDelay
	r.meanDelay += (view.Self.getDelay() - r.meanDelay) / divisor
	r.meanExcess += (backlogDelay - peerFactor*routes.peerBacklogDelay - r.meanExcess) / divisor
	if wasRedirecting { // Some routers still use the replica, and must notice in time that it falls behind.
		r.meanDelay = max(r.meanDelay, backlogDelay)
	} else if view.IsRefusing && !routes.isCongested && r.meanExcess > minHopDelay {
		return max(backlogDelay, congestedHopDelay)
	}
	return backlogDelay
}

// updateEndTime restarts the hold while the replica is slow. A burst only postpones the end until it is over.
func (r *Redirector) updateEndTime(isSlow, isBurst, arePeersCongested bool) {
	switch earliestEnd := r.updateTime + MaxCloseLead; {
	case isSlow && isBurst:
		r.endTime = max(r.endTime, earliestEnd)
	case isSlow:
		r.slowTime, r.endTime = r.updateTime, r.updateTime+r.holdDuration
	case arePeersCongested:
		r.endTime = min(r.endTime, max(r.slowTime+congestedHoldDuration, earliestEnd))
	}
}

func (r *Redirector) startRedirection(now time.Duration, isVoter bool) {
	if now-r.endTime > recurrenceWindow {
		r.holdDuration = 0
	}
	switch {
	case !isVoter: // It is catching up, and its clients have not made it slow.
		r.holdDuration = MaxCloseLead
	case r.isEnding: // It has not looked fast.
		r.holdDuration = max(r.holdDuration, minHoldDuration)
	default:
		r.holdDuration = min(max(holdBackoff*r.holdDuration, minHoldDuration), maxHoldDuration)
	}
	r.startTime, r.slowTime, r.endTime, r.forgoneSaving, r.isEnding = now, now, now+r.holdDuration, 0, false
	r.backlogDuration = maxBurstDuration
}
