package server

import (
	"sync/atomic"
	"time"
)

const (
	// pacingQuantum is the write cost between two waits. A replica executes it in under a millisecond.
	pacingQuantum = maxWriteCost / 32
	// pacingGain is the paced rate relative to maxWriteCost per round trip, so pacing does not limit throughput.
	pacingGain = 2
)

// writePacer spreads a connection's maxWriteCost over a round trip. A burst of writes is answered as a burst, which releases
// the next one, and other clients' writes wait for its execution at every replica. See journal/design/neighbours.md.
type writePacer struct {
	// minLatency is the lowest latency of the sampled writes, or 0 without a sample. The reader owns the other fields.
	minLatency   atomic.Int64
	quantumCost  int
	nextSendTime time.Time
}

// scheduleWrite returns the time at which to submit a write, if that completes a quantum, and otherwise the zero time.
func (p *writePacer) scheduleWrite(cost int, readClock func() time.Time) (sendTime time.Time) {
	if p.quantumCost += cost; p.quantumCost < pacingQuantum {
		return time.Time{}
	}
	if sendTime = readClock(); sendTime.Before(p.nextSendTime) {
		sendTime = p.nextSendTime
	}
	interval := time.Duration(p.minLatency.Load()) * time.Duration(min(p.quantumCost, maxWriteCost)) / (pacingGain * maxWriteCost)
	p.nextSendTime, p.quantumCost = sendTime.Add(interval), 0
	return sendTime
}

// recordLatency needs the pipeline's mutex. Its bound keeps a sample from an outage from delaying requests to their deadline.
func (p *writePacer) recordLatency(latency time.Duration) {
	if lowest := time.Duration(p.minLatency.Load()); lowest == 0 || latency < lowest {
		p.minLatency.Store(int64(min(latency, progressAllowance)))
	}
}

// paceWrite blocks until a write of cost is due. Unless the result is zero, it starts a latency sample.
func (c *connection) paceWrite(cost int) (sampleStart time.Time) {
	sendTime := c.pipeline.pacer.scheduleWrite(cost, time.Now)
	if sendTime.IsZero() {
		return time.Time{}
	}
	c.pipeline.waitUntil(sendTime, func() bool { return false })
	return time.Now()
}
