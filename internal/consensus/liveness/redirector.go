// Package liveness decides when a slow replica redirects its clients to other sites. The replica keeps voting meanwhile.
// The package is pure, and affects no safety rule. journal/design/slow-replicas-keep-voting.md has the measurements.
package liveness

import (
	"fmt"
	"time"
)

const (
	// Flow control soon starts no operation above maxBacklogDelay. A backlog that still grows there starts a redirection at once.
	maxBacklogDelay = 500 * time.Millisecond
	// maxSampleDuration keeps a pause of the process from counting as a long series of samples.
	maxSampleDuration = 50 * time.Millisecond

	// A redirection lasts until the replica has been fast for its hold duration. Without its clients a replica can look fast, so
	// that duration grows by holdBackoff if the previous redirection ended within recurrenceWindow.
	minHoldDuration, maxHoldDuration = 2 * time.Second, 32 * time.Second
	holdBackoff, recurrenceWindow    = 4, 10 * time.Second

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

// Update takes the replica's view at the monotonic time now.
func (r *Redirector) Update(now time.Duration, view *View) {
	if now < r.updateTime {
		panic(fmt.Sprintf("monotonic time %v precedes the last update at %v", now, r.updateTime))
	}
	elapsed, wasRedirecting := min(now-r.updateTime, maxSampleDuration), r.IsRedirecting()
	r.updateTime = now
	stallDelay, remoteDelay, hasDestination := view.compareRoutes()
	localDelay := view.Self.BacklogDelay + stallDelay
	isBacklogGrowing := view.Self.BacklogDelay > max(maxBacklogDelay, r.peakBacklogDelay)
	if isBacklogGrowing || view.Self.BacklogDelay < maxBacklogDelay {
		r.peakBacklogDelay = view.Self.BacklogDelay
	}
	switch {
	case wasRedirecting && (r.isEnding || view.isNeeded()):
		r.endTime, r.isEnding = min(r.endTime, now+MaxCloseLead), true
	case wasRedirecting:
		if hasDestination && 2*localDelay > remoteDelay {
			r.endTime = now + r.holdDuration
		}
	case hasDestination && view.hasFasterMajority():
		// The saving so far must exceed what a redirection costs if the slowness ends at once. Stalls have already recurred.
		r.forgoneSaving = max(r.forgoneSaving+(localDelay-remoteDelay).Seconds()*elapsed.Seconds(), 0)
		if r.forgoneSaving >= remoteDelay.Seconds()*minHoldDuration.Seconds() ||
			isBacklogGrowing && view.Self.BacklogDelay > remoteDelay || 2*stallDelay > 3*remoteDelay {
			r.startRedirection(now, view.IsVoter)
		}
	default:
		r.forgoneSaving = 0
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
	r.startTime, r.endTime, r.forgoneSaving, r.isEnding = now, now+r.holdDuration, 0, false
}
