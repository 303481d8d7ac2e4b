package transport

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// See journal/design/slow-links.md.
const (
	// The budget limits a connection's unsent bytes to what it delivers in targetQueueDelay, at its rate of about the
	// last rateWindow, or at minBytesPerSecond.
	targetQueueDelay  = 40 * time.Millisecond
	rateWindow        = 200 * time.Millisecond
	minBytesPerSecond = 64 << 10
	// A congestion lasts until the link has had a budget for congestionMemory.
	congestionMemory = time.Second
	// Until a congestion has lasted slowStartDuration, TCP may only be opening its window. The link then counts as
	// saturated only with slowStartQueueFactor times the target queue.
	slowStartDuration    = time.Second
	slowStartQueueFactor = 10
	// The recent rate of an underused link is far below its capacity, so a queue says nothing until it has lasted minQueueDuration.
	minQueueDuration = 2 * targetQueueDelay
	// The rate of a new connection says nothing about its link, until it has had data for slowStartDuration.
	newConnectionDuration = 2 * slowStartDuration
)

// Capacity describes how much more a link can take.
type Capacity struct {
	// Budget is the bytes that can be sent now without delaying the frames behind them for long. On a link that keeps
	// up, it doubles each time that it is used. It is limited on any connection, since a large frame delays the ballots behind it. Send does not enforce it.
	Budget int
	// IsSaturated is set while traffic that cannot wait for a budget should be refused.
	IsSaturated bool
	// WasSaturated is set if IsSaturated was within congestionMemory, so that a burst beyond Budget would take long.
	WasSaturated bool
	// BytesPerSecond is the recent rate of a link that WasSaturated.
	BytesPerSecond int
}

// socketState describes a connection. unsentSize and unacknowledgedSize do not overlap.
type socketState struct {
	unsentSize, unacknowledgedSize int
	retransmittedSize              int64
	roundTrip                      time.Duration // smoothed by TCP
}

// simulatedSocket has no descriptor from which to read a socketState.
type simulatedSocket interface {
	GetSendState() (unsentSize, unacknowledgedSize int, roundTrip time.Duration)
}

// rateEstimator sums the increases of a byte counter, decayed over rateWindow.
type rateEstimator struct {
	counter    int64
	recentSize float64
}

func (e *rateEstimator) addSample(counter int64, decay float64) {
	counter = max(counter, e.counter)
	e.counter, e.recentSize = counter, e.recentSize*decay+float64(counter-e.counter)
}

// capacityMeter derives a connection's Capacity from samples of its state.
type capacityMeter struct {
	path                           pathMonitor
	sampleTime                     time.Time
	delivered, retransmitted       rateEstimator
	congestionStart, congestionEnd time.Time
	saturationTime                 time.Time
	// queueStart is the first of the latest samples in a row that found a queue, or zero.
	queueStart time.Time
	// isPathCongested is set if the present congestion includes a queue in the network.
	isPathCongested bool
	// wasEmpty is set if the last sample, at sampledTotalSize, found no queue or congestion.
	wasEmpty         bool
	sampledTotalSize int64
}

func (m *capacityMeter) getDeliverableSize(duration time.Duration) int {
	return int(max(m.delivered.recentSize/rateWindow.Seconds(), minBytesPerSecond) * duration.Seconds())
}

// extrapolateSample needs no new sample while the bytes since the last one could not even make a short queue.
func (m *capacityMeter) extrapolateSample(now time.Time, totalSize int64) (capacity Capacity, isValid bool) {
	addedSize := int(totalSize - m.sampledTotalSize)
	return Capacity{Budget: m.getDeliverableSize(rateWindow) - addedSize},
		m.wasEmpty && now.Sub(m.sampleTime) < targetQueueDelay && addedSize < m.getDeliverableSize(targetQueueDelay/2)
}

// addSample takes the bytes that the connection was ever given, and its state.
func (m *capacityMeter) addSample(now time.Time, totalSize int64, state socketState) Capacity {
	decay := math.Exp(-float64(now.Sub(m.sampleTime)) / float64(rateWindow))
	m.sampleTime = now
	m.delivered.addSample(totalSize-int64(state.unsentSize+state.unacknowledgedSize), decay)
	m.retransmitted.addSample(state.retransmittedSize, decay)

	isCongested := now.Before(m.congestionEnd)
	hasPathQueue := m.path.detectQueue(now, state.roundTrip, m.retransmitted.recentSize > congestedLossShare*m.delivered.recentSize)
	m.isPathCongested = hasPathQueue || m.isPathCongested && isCongested && now.Sub(m.path.queueTime) < congestionMemory
	queueSize, targetSize := state.unsentSize, m.getDeliverableSize(targetQueueDelay)
	if m.isPathCongested {
		queueSize += max(state.unacknowledgedSize-m.getDeliverableSize(m.path.getTargetRoundTrip()), 0)
	}
	m.wasEmpty, m.sampledTotalSize = queueSize == 0 && !isCongested, totalSize
	if queueSize == 0 {
		m.queueStart = time.Time{}
	} else if m.queueStart.IsZero() {
		m.queueStart = now
	}
	switch {
	case m.wasEmpty:
		return Capacity{Budget: m.getDeliverableSize(rateWindow)}
	case queueSize <= targetSize/2: // Smaller messages would spend much of the link on headers.
		return Capacity{Budget: targetSize - queueSize}
	case !isCongested:
		m.congestionStart = now
	}
	m.congestionEnd = now.Add(congestionMemory)
	exceedsSlowStart := now.Sub(m.congestionStart) > slowStartDuration || queueSize > slowStartQueueFactor*targetSize
	return Capacity{IsSaturated: m.isPathCongested || exceedsSlowStart && now.Sub(m.queueStart) >= minQueueDuration}
}

// MeasureCapacity returns the capacity of the link to a peer, at the cost of up to two system calls.
func (t *Transport) MeasureCapacity(peer config.NodeID) Capacity {
	s := t.getSender(peer)
	if s == nil {
		return Capacity{Budget: math.MaxInt}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.measureCapacity(time.Now())
}

// measureCapacity needs the mutex.
func (s *sender) measureCapacity(now time.Time) Capacity {
	if capacity, isValid := s.meter.extrapolateSample(now, s.totalSize); isValid {
		return capacity
	}
	var state socketState
	if s.simulated != nil {
		state.unsentSize, state.unacknowledgedSize, state.roundTrip = s.simulated.GetSendState()
	}
	s.socket.Control(func(descriptor uintptr) { state = readSocketState(descriptor) })
	state.unsentSize += len(s.queue) + s.writingSize
	capacity := s.meter.addSample(now, s.totalSize, state)
	if capacity.IsSaturated = capacity.IsSaturated && now.Sub(s.startTime) > newConnectionDuration; capacity.IsSaturated {
		s.meter.saturationTime = now
	}
	capacity.WasSaturated = now.Sub(s.meter.saturationTime) < congestionMemory
	capacity.BytesPerSecond = s.meter.getDeliverableSize(time.Second)
	return capacity
}

// HasSlowFrame reports whether part of a frame that takes long has arrived from peer within the last period. The peer
// is then alive, although the frames behind that one are late.
func (t *Transport) HasSlowFrame(peer config.NodeID, period time.Duration) bool {
	p := t.membership.Load().getPeer(peer)
	if p == nil {
		return false
	}
	progressTime := p.slowProgressTime.Load()
	return progressTime != nil && time.Since(*progressTime) < period
}
