package peerdelay

import (
	"fmt"
	"slices"
	"time"
)

const (
	// The tail is the higher of those over two horizons, in windows. Frequent stalls show soon in the short one, and rare
	// ones recur within the long one.
	shortHorizon, longHorizon = 12, 64
	// tailDivisor makes the tail a 99.5th percentile, which leaves half of the slowest 1% of the writes to other causes.
	tailDivisor = 200
)

// Stalls describes how long a message that falls due at a random instant waits for its replica's next flush.
// A single stall predicts nothing, so Tail and Longest count the longest one as equal to the second longest.
type Stalls struct {
	// Mean is the lower of those of the last two windows.
	Mean time.Duration
	// Tail is the 99.5th percentile, which is at most Longest.
	Tail, Longest time.Duration
}

// StallMeter measures a replica's own stalls. Its zero value is ready for use.
//
// Invariants:
//  1. windowStart <= flushedAt <= flushDeadline.
//  2. 0 <= stalls.Tail <= stalls.Longest.
type StallMeter struct {
	hasFlushed               bool
	flushedAt, flushDeadline time.Duration

	windowStart  time.Duration
	waitIntegral float64 // in square seconds
	previousMean time.Duration
	// longestStalls has the longest stall that ended in each window, newest first.
	longestStalls [longHorizon]time.Duration

	stalls Stalls
}

// RecordFlush records a flush at the monotonic time now, after which the next one is due by nextDeadline.
// A stall above maxStall is an outage, which no timeout allows for, so Tail and Longest exclude it.
// It reports whether a window has ended, which updates the results.
func (m *StallMeter) RecordFlush(now, nextDeadline, maxStall time.Duration) (hasWindowEnded bool) {
	if !m.hasFlushed {
		*m = StallMeter{hasFlushed: true, flushedAt: now, flushDeadline: now, windowStart: now}
	}
	assertOrdered(m.flushedAt, now)
	if overdue := now - m.flushDeadline; overdue <= maxStall {
		m.longestStalls[0] = max(m.longestStalls[0], overdue)
	}
	stall := max(now-m.flushDeadline, 0).Seconds()
	m.waitIntegral += stall * stall / 2
	m.flushedAt, m.flushDeadline = now, max(nextDeadline, now)
	if now-m.windowStart < Window {
		return false
	}
	m.finishWindow(now - m.windowStart)
	m.windowStart, m.waitIntegral = now, 0
	return true
}

func (m *StallMeter) finishWindow(elapsed time.Duration) {
	// A long stall spans further windows, which precede the one in which it ended.
	shiftWindows(m.longestStalls[1:], int(elapsed/Window)-1)
	sorted := m.longestStalls
	shortTail, _ := computeTail(sorted[:shortHorizon])
	longTail, longest := computeTail(sorted[:])
	mean := time.Duration(m.waitIntegral / elapsed.Seconds() * float64(time.Second))
	m.stalls, m.previousMean = Stalls{Mean: min(mean, m.previousMean), Tail: max(shortTail, longTail), Longest: longest}, mean
	if m.stalls.Tail < 0 || m.stalls.Tail > longest {
		panic(fmt.Sprintf("stall tail %v is outside 0 to the longest stall %v", m.stalls.Tail, longest))
	}
	shiftWindows(m.longestStalls[:], 1)
}

// shiftWindows inserts count windows without a stall at the start of stalls.
func shiftWindows(stalls []time.Duration, count int) {
	count = min(count, len(stalls))
	copy(stalls[count:], stalls)
	clear(stalls[:count])
}

// computeTail returns Stalls.Tail and Stalls.Longest for one stall in each window. It sorts stalls.
func computeTail(stalls []time.Duration) (tail, longest time.Duration) {
	slices.Sort(stalls)
	slices.Reverse(stalls)
	longest = stalls[1]
	// The tail is the wait by which the stalls, in sum, exceed it for 1/tailDivisor of the horizon.
	excess := -time.Duration(len(stalls)) * Window / tailDivisor
	for index, stall := range stalls {
		excess += min(stall, longest)
		tail = max(tail, excess/time.Duration(index+1))
	}
	return tail, longest
}

// GetStalls returns the stalls as of the last window.
func (m *StallMeter) GetStalls() Stalls { return m.stalls }
