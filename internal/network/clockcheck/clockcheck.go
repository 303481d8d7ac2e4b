// Package clockcheck decides whether a node trusts its wall clock to be within max_clock_error, and provides
// the bounds of the true time for local reads. docs/local-reads.md states what it cannot detect.
package clockcheck

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	checkInterval = 500 * time.Millisecond
	// asymmetryAllowance is the error that links with unequal directions may give the protocol clock.
	asymmetryAllowance = 5 * time.Millisecond
)

// Doubt is the reason for which a node does not trust its wall clock, or empty if it does.
type Doubt string

// The values of Doubt.
const (
	DoubtKernel     Doubt = "the kernel does not report its wall clock as synchronized within max_clock_error"
	DoubtUncompared Doubt = "its wall clock has not been compared with a majority of the sites"
	DoubtStep       Doubt = "its wall clock has stepped against its monotonic clock"
	DoubtPeers      Doubt = "its wall clock disagrees with those of the other sites"
)

// Dependencies configure a Checker.
type Dependencies struct {
	// MaxClockError is zero on a node that never trusts its clock.
	MaxClockError time.Duration
	TakeReadings  func() clock.Readings
	// IsKernelSynchronized is the function of that name, or nil if all nodes share one clock.
	IsKernelSynchronized func(maxClockError time.Duration) bool
	Logger               *slog.Logger
}

// Checker checks a node's wall clock at every reading. It is safe for concurrent use.
type Checker struct {
	Dependencies
	// baseOffset is the wall clock minus the monotonic clock before any step. The bounds cover both
	// clocks, since the node cannot tell whether a small step was a correction.
	baseOffset             atomic.Int64
	isKernelUnsynchronized atomic.Bool
}

// New returns a Checker for which the wall clock has not stepped yet.
func New(dependencies Dependencies) *Checker {
	c := &Checker{Dependencies: dependencies}
	c.resetBase()
	c.checkKernel()
	return c
}

// resetBase takes a median, because the thread can be descheduled between the two clocks of a reading.
func (c *Checker) resetBase() {
	var offsets [3]int64
	for index := range offsets {
		now := c.TakeReadings()
		offsets[index] = int64(now.Wall.Add(-now.Monotonic))
	}
	slices.Sort(offsets[:])
	c.baseOffset.Store(offsets[1])
}

func (c *Checker) checkKernel() {
	c.isKernelUnsynchronized.Store(c.MaxClockError != 0 && c.IsKernelSynchronized != nil && !c.IsKernelSynchronized(c.MaxClockError))
}

func (c *Checker) getUnsteppedTime(now *clock.Readings) order.Timestamp {
	return order.Timestamp(c.baseOffset.Load()).Add(now.Monotonic)
}

func (c *Checker) getTolerance() time.Duration { return 2*c.MaxClockError + asymmetryAllowance }

func (c *Checker) agreesWithPeers(wall order.Timestamp, now *clock.Readings) bool {
	return wall.Sub(now.Protocol).Abs() <= c.getTolerance()
}

// isSmallStep reports whether another node can trust a clock without that step while this one trusts its own. The peers
// cannot confirm such a step: the protocol clock follows a wrong clock that is the median of the running sites, and returns slowly.
func (c *Checker) isSmallStep(step time.Duration) bool {
	return step.Abs() <= 2*c.getTolerance()+asymmetryAllowance
}

func (c *Checker) findDoubt(now *clock.Readings, unstepped order.Timestamp) Doubt {
	isInInterval := now.Interval.Earliest.Sub(now.Wall) <= 2*c.MaxClockError && now.Wall.Sub(now.Interval.Latest) <= 2*c.MaxClockError
	switch {
	case c.isKernelUnsynchronized.Load():
		return DoubtKernel
	case now.Protocol == 0 || now.Interval.Latest == 0:
		return DoubtUncompared
	case isInInterval && c.agreesWithPeers(now.Wall, now) && c.isSmallStep(now.Wall.Sub(unstepped)):
		return ""
	case now.Wall.Sub(unstepped).Abs() > c.MaxClockError:
		return DoubtStep
	}
	return DoubtPeers
}

// ReadBounds returns the Earliest and Latest of a replica.Clock. latest is zero unless the wall clock is trusted.
func (c *Checker) ReadBounds() (earliest, latest order.Timestamp) {
	now := c.TakeReadings()
	unstepped := c.getUnsteppedTime(&now)
	switch {
	case c.MaxClockError != 0 && c.findDoubt(&now, unstepped) == "":
		return min(now.Wall, unstepped), max(now.Wall, unstepped)
	case c.agreesWithPeers(unstepped, &now): // The interval follows a step of most clocks before the other nodes notice it.
		return min(now.Interval.Earliest, unstepped), 0
	}
	return now.Interval.Earliest, 0
}

// GetDoubt returns the present doubt. It is empty without a MaxClockError.
func (c *Checker) GetDoubt() Doubt {
	if c.MaxClockError == 0 {
		return ""
	}
	now := c.TakeReadings()
	return c.findDoubt(&now, c.getUnsteppedTime(&now))
}

// adoptCorrection accepts a large step once the peers agree with it.
func (c *Checker) adoptCorrection() {
	if now := c.TakeReadings(); c.agreesWithPeers(now.Wall, &now) && !c.isSmallStep(now.Wall.Sub(c.getUnsteppedTime(&now))) {
		c.resetBase()
	}
}

// RunChecks repeats the checks that are too slow for every reading, and logs each change of doubt, until ctx ends.
func (c *Checker) RunChecks(ctx context.Context) {
	for logged := DoubtUncompared; c.MaxClockError != 0 && timer.SleepFor(ctx, checkInterval) == nil; {
		c.checkKernel()
		c.adoptCorrection()
		doubt := c.GetDoubt()
		switch doubt {
		case logged:
		case "":
			c.Logger.Info("this node trusts its wall clock for local reads", "max_clock_error", c.MaxClockError)
		default:
			c.Logger.Warn("this node reads through barriers instead of locally", "cause", doubt)
		}
		logged = doubt
	}
}
