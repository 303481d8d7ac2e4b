package simnet

import "time"

// The parameters of BBR's startup phase in Linux.
const (
	initialWindowPackets = 10
	startupGain          = 2.885
)

// slowStart models that phase, which a connection does not leave while its application limits it. The zero value is a new connection.
type slowStart struct {
	sentCount, deliveredCount int
	// peakCount is the most packets that were delivered in one round trip.
	peakCount    int
	windowGrowth int
}

func countPackets(size int) int { return (size + packetSize - 1) / packetSize }

func (s *slowStart) hasWindow() bool {
	return s.sentCount-s.deliveredCount < initialWindowPackets+s.windowGrowth
}

func (s *slowStart) getPacingDelay(size int, roundTrip time.Duration) time.Duration {
	return time.Duration(float64(roundTrip) * float64(size) / (startupGain * packetSize * float64(max(s.peakCount, initialWindowPackets))))
}

func (s *slowStart) recordAcknowledgement(acknowledged segment) {
	packetCount := countPackets(acknowledged.size)
	s.deliveredCount += packetCount
	s.peakCount = max(s.peakCount, s.deliveredCount-acknowledged.priorDeliveredCount)
	if float64(initialWindowPackets+s.windowGrowth) < startupGain*float64(s.peakCount) {
		s.windowGrowth += packetCount
	}
}
