package transport

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/config"
)

const (
	// The budget limits a connection's unsent bytes to what it sends in targetQueueDelay, at its rate of about
	// the last rateWindow, but allows minQueueSize.
	targetQueueDelay = 40 * time.Millisecond
	rateWindow       = 200 * time.Millisecond
	minQueueSize     = 8 << 10
	// A congestion lasts until the link has had a budget for congestionMemory.
	congestionMemory = time.Second
	// Until a congestion has lasted slowStartDuration, TCP may only be opening its window. The link then counts as
	// saturated only with slowStartQueueFactor times the target queue.
	slowStartDuration    = time.Second
	slowStartQueueFactor = 10
)

// Capacity describes how much more a link can take. The round trip has no influence on it.
type Capacity struct {
	// Budget is the bytes that can be sent now without delaying the frames behind them for long. It is
	// math.MaxInt for a link that keeps up with its traffic. Send does not enforce it.
	Budget int
	// IsSaturated is set while traffic that cannot wait for a budget should be refused.
	IsSaturated bool
}

// capacityMeter estimates a connection's rate from samples of its queue.
type capacityMeter struct {
	sampleTime                     time.Time
	sentSize                       int64
	recentSize                     float64 // the bytes sent, decayed over rateWindow
	congestionStart, congestionEnd time.Time
}

// addSample takes the bytes that the connection was ever given, and those among them that it has not sent.
func (m *capacityMeter) addSample(now time.Time, totalSize int64, unsentSize int) Capacity {
	sentSize := max(totalSize-int64(unsentSize), m.sentSize) // unsentSize includes the overhead of TLS.
	m.recentSize = m.recentSize*math.Exp(-float64(now.Sub(m.sampleTime))/float64(rateWindow)) + float64(sentSize-m.sentSize)
	m.sampleTime, m.sentSize = now, sentSize
	targetSize := max(minQueueSize, int(m.recentSize*float64(targetQueueDelay)/float64(rateWindow)))
	isCongested := now.Before(m.congestionEnd)
	switch {
	case unsentSize == 0 && !isCongested:
		return Capacity{Budget: math.MaxInt}
	case unsentSize <= targetSize/2: // Smaller messages would spend much of the link on headers.
		return Capacity{Budget: targetSize - unsentSize}
	case !isCongested:
		m.congestionStart = now
	}
	m.congestionEnd = now.Add(congestionMemory)
	return Capacity{IsSaturated: now.Sub(m.congestionStart) > slowStartDuration || unsentSize > slowStartQueueFactor*targetSize}
}

// MeasureCapacity returns the capacity of the link to a peer, at the cost of a system call.
func (t *Transport) MeasureCapacity(peer config.NodeID) Capacity {
	s := t.getSender(peer)
	if s == nil {
		return Capacity{Budget: math.MaxInt}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unsentSize := len(s.queue) + s.writingSize
	s.socket.Control(func(descriptor uintptr) { unsentSize += getUnsentSize(descriptor) })
	return s.meter.addSample(time.Now(), s.totalSize, unsentSize)
}
