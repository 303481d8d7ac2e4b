// Package peerdelay estimates how late a replica's messages are. The delay has two parts: the transit from a flush to
// its arrival, which the receiver measures, and the stalls between flushes, which the sender measures and reports.
// A receiver's own stalls are thus not attributed to its peers. The package is pure, and affects no safety rule.
package peerdelay

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Window is the interval over which samples are aggregated.
const Window = 500 * time.Millisecond

// Range bounds the transits of the last two windows that had a message. A transit is the receiver's clock at an arrival
// minus the sender's at the flush. It includes the log sync, the link with its queue, and the clock error, so it can be negative.
type Range struct {
	Lowest, Highest time.Duration
}

func (r Range) mergeRange(other Range) Range {
	return Range{min(r.Lowest, other.Lowest), max(r.Highest, other.Highest)}
}

// Report is what a peer has measured, and sends in each message.
type Report struct {
	// Transits has the lowest transit from each site to the peer.
	Transits [knowledge.MaxSites]time.Duration
	Stalls   Stalls
}

// Estimator holds the delay distribution of one peer. Its zero value has no sample, and assumes transits of one Window.
//
// Invariants:
//  1. Lowest <= Highest in current and in previous.
//  2. No sample is older than the one before it.
type Estimator struct {
	hasSample         bool
	current, previous Range
	windowStart       time.Duration
	report            Report
	reverseTransit    time.Duration
}

// AddTransit adds a message that arrived at the monotonic time now.
func (e *Estimator) AddTransit(now, transit time.Duration) {
	assertOrdered(e.windowStart, now)
	sample := Range{transit, transit}
	switch {
	case !e.hasSample:
		e.hasSample, e.previous, e.current, e.windowStart = true, sample, sample, now
	case now-e.windowStart > Window:
		e.previous, e.current, e.windowStart = e.current, sample, now
	default:
		e.current = e.current.mergeRange(sample)
	}
}

// SetReport replaces the peer's previous report. ownSite is that of the estimator's replica.
func (e *Estimator) SetReport(report *Report, ownSite knowledge.Site) {
	e.report, e.reverseTransit = *report, report.Transits[ownSite]
}

// GetTransit returns the range of the recent transits from the peer.
func (e *Estimator) GetTransit() Range {
	if !e.hasSample {
		return Range{Window, Window}
	}
	return e.current.mergeRange(e.previous)
}

// GetOneWayDelay returns the lowest transit in the slower direction.
func (e *Estimator) GetOneWayDelay() time.Duration {
	return max(e.reverseTransit, e.GetTransit().Lowest)
}

// GetRoundTrip returns the sum of the lowest transits in both directions, in which the clock errors cancel.
func (e *Estimator) GetRoundTrip() time.Duration {
	return max(e.GetTransit().Lowest+e.reverseTransit, 0)
}

// GetRelayedTransit returns the lowest transit from source through the peer.
func (e *Estimator) GetRelayedTransit(source knowledge.Site) time.Duration {
	return e.report.Transits[source] + e.GetTransit().Lowest
}

// GetStalls returns the stalls that the peer last reported.
func (e *Estimator) GetStalls() Stalls { return e.report.Stalls }

// GetTailDelay returns how much later than the lowest transit a message can be without being unusual.
func (e *Estimator) GetTailDelay() time.Duration {
	transit := e.GetTransit()
	return max(transit.Highest-transit.Lowest, e.report.Stalls.Tail)
}

func assertOrdered(earlier, later time.Duration) {
	if later < earlier {
		panic(fmt.Sprintf("monotonic time %v precedes the earlier reading %v", later, earlier))
	}
}
