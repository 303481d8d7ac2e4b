package migration

import "time"

const (
	// rowCost is the cost of a row besides its bytes. Costs are in bytes.
	rowCost = 128
	// rowWireBytes is about what a row takes on a link besides its key and value.
	rowWireBytes = 12

	initialCostRate = 32 << 20
	minCostRate     = 4 << 20
	// targetQueueDelay is the delay that paced steps may add to their partition. Admission tolerates more, so clients come first.
	targetQueueDelay = 15 * time.Millisecond
	// probeFraction is the share by which the rate exceeds the measured one while there is no queue.
	probeFraction = 0.15
	// drainTime is the time in which the rate removes a queue's excess.
	drainTime = 400 * time.Millisecond
	// samplePeriod is that of a measurement. Its lowest latency counts, so that a short stall is no queue.
	samplePeriod = 100 * time.Millisecond
	// maxBurstTime bounds the unused time that later steps make up for.
	maxBurstTime = 10 * time.Millisecond
)

// Pacer finds the rate at which a partition executes steps without building a queue, from the rate and the latency of their replies.
// Consecutive Writers can share one. Any rate is safe. The zero value is ready to use.
type Pacer struct {
	// MaxByteRate, unless it is 0, bounds the bytes a second on a link. A replica behind a slower link does not delay the replies.
	MaxByteRate float64
	// costRate is per second, or 0 before the first step.
	costRate     float64
	nextSendTime time.Time
	// baseLatency is the lowest of the current Writer, whose first step found no other in the queue.
	baseLatency time.Duration
	// sampleCost and sampleLatency are the total cost and the lowest latency of the replies since sampleStart.
	sampleStart   time.Time
	sampleCost    int
	sampleLatency time.Duration
}

func (p *Pacer) startWriter() { *p = Pacer{MaxByteRate: p.MaxByteRate, costRate: p.costRate} }

func (p *Pacer) recordSend(now time.Time, step *pendingStep) {
	if p.costRate == 0 {
		p.costRate = initialCostRate
	}
	// A step within minPacedWindow does not wait, and leaves no debt.
	start := now.Add(min(max(p.nextSendTime.Sub(now), -maxBurstTime), 0))
	seconds := float64(step.getCost()) / p.costRate
	if p.MaxByteRate > 0 {
		seconds = max(seconds, float64(step.rows.GetSentBytes()+rowWireBytes*step.rows.CountRows())/p.MaxByteRate)
	}
	p.nextSendTime = start.Add(time.Duration(seconds * float64(time.Second)))
}

func (p *Pacer) recordReply(now time.Time, latency time.Duration, cost int) {
	if p.sampleStart.IsZero() {
		p.sampleStart, p.baseLatency, p.sampleLatency = now, latency, latency
		return
	}
	p.baseLatency, p.sampleLatency, p.sampleCost = min(p.baseLatency, latency), min(p.sampleLatency, latency), p.sampleCost+cost
	if now.Sub(p.sampleStart) < samplePeriod {
		return
	}
	measuredRate, headroom := float64(p.sampleCost)/now.Sub(p.sampleStart).Seconds(), targetQueueDelay-(p.sampleLatency-p.baseLatency)
	if headroom > 0 { // Replies that arrive in a burst exceed the rate of their steps.
		p.costRate = max(p.costRate, min(p.costRate, measuredRate)*(1+probeFraction*headroom.Seconds()/targetQueueDelay.Seconds()))
	} else {
		p.reduceRate(measuredRate * (1 + headroom.Seconds()/drainTime.Seconds()))
	}
	p.sampleStart, p.sampleLatency, p.sampleCost = now, latency, 0
}

// reduceRate lowers the rate towards limit, by at most half.
func (p *Pacer) reduceRate(limit float64) {
	p.costRate = max(min(p.costRate, limit), p.costRate/2, minCostRate)
}
