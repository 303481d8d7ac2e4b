package telemetry

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Class is a kind of operation with a latency distribution of its own.
type Class uint8

// The classes. A contended write met another pending write on one of its keys.
const (
	ClassRead Class = iota
	ClassWrite
	ClassContendedWrite
	ClassCount
)

// String returns the label value of the class.
func (c Class) String() string { return [ClassCount]string{"read", "write", "contended_write"}[c] }

const (
	// OneTripFloors is the latency, in floors, from which a write does not count as one round trip.
	OneTripFloors = 1.5
	// targetSampleCount is the number of operations whose keys a Recorder samples between two calls of Publish.
	targetSampleCount = 32
)

// Counts describes a set of executed operations.
type Counts struct {
	// Milliseconds holds the latencies, and Floors those of a known floor, each divided by it.
	Milliseconds, Floors [ClassCount]Histogram
	WritePhases          [WritePhaseCount]Histogram
	// FirstWrites took effect as their first proposal. OneTripWrites also took less than 1.5 floors.
	FirstWrites, RetriedWrites, OneTripWrites uint64
	StaleReads                                uint64
	// InboundDetours and InboundOneTripWrites are the parts of Milliseconds and OneTripWrites that another site has sent.
	// OutboundDetours has the latencies of the operations that this node has sent to another site.
	InboundDetours, OutboundDetours [ClassCount]Histogram
	InboundOneTripWrites            uint64
}

// getClientLatencies returns the latencies of a class, with each detoured operation at the site of its client.
func (c *Counts) getClientLatencies(class Class) *Histogram {
	latencies := c.Milliseconds[class]
	latencies.SubtractHistogram(&c.InboundDetours[class])
	latencies.AddHistogram(&c.OutboundDetours[class])
	return &latencies
}

func (c *Counts) getClientOneTripWrites() uint64 { return c.OneTripWrites - c.InboundOneTripWrites }

func (c *Counts) addCounts(other *Counts) {
	for class := range ClassCount {
		c.Milliseconds[class].AddHistogram(&other.Milliseconds[class])
		c.Floors[class].AddHistogram(&other.Floors[class])
		c.InboundDetours[class].AddHistogram(&other.InboundDetours[class])
	}
	for phase := range WritePhaseCount {
		c.WritePhases[phase].AddHistogram(&other.WritePhases[phase])
	}
	c.InboundOneTripWrites += other.InboundOneTripWrites
	c.FirstWrites += other.FirstWrites
	c.RetriedWrites += other.RetriedWrites
	c.OneTripWrites += other.OneTripWrites
	c.StaleReads += other.StaleReads
}

// Totals holds everything that a node's recorders have published. It is safe for concurrent use.
type Totals struct {
	HotKeys HotKeys
	HotTags HotTags

	mutex  sync.Mutex
	counts Counts
}

// GetCounts returns a copy of the counts.
func (t *Totals) GetCounts() *Counts {
	counts := new(Counts)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*counts = t.counts
	return counts
}

// RecordDetour counts an executed operation that this node has sent to another site. The reply does not say whether a write was contended.
func (t *Totals) RecordDetour(isWrite bool, latency time.Duration) {
	class := ClassRead
	if isWrite {
		class = ClassWrite
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts.OutboundDetours[class].AddValue(ConvertToMilliseconds(latency))
}

// Recorder counts the operations of one event loop. Its zero value is ready for use.
type Recorder struct {
	counts Counts
	// inverseFloor is in 1/ms, and 0 while the floor is unknown.
	inverseFloor float64

	// skipCount operations pass before the next sample, and meanSkipCount on average.
	skipCount, meanSkipCount int
	// sampleCount and sampledWeight count from the last Publish.
	sampleCount, sampledWeight int
}

// SetFloor sets the round trip that later latencies are divided by. It must be positive.
func (r *Recorder) SetFloor(floor time.Duration) { r.inverseFloor = 1 / ConvertToMilliseconds(floor) }

// RecordAnswer counts an executed operation, which was proposed attemptCount times.
func (r *Recorder) RecordAnswer(class Class, attemptCount int, latency time.Duration) {
	milliseconds := ConvertToMilliseconds(latency)
	r.counts.Milliseconds[class].AddValue(milliseconds)
	floors, hasFloor := milliseconds*r.inverseFloor, r.inverseFloor != 0
	if hasFloor {
		r.counts.Floors[class].AddValue(floors)
	}
	switch {
	case class == ClassRead:
	case attemptCount > 1:
		r.counts.RetriedWrites++
	default:
		r.counts.FirstWrites++
		if hasFloor && floors < OneTripFloors {
			r.counts.OneTripWrites++
		}
	}
}

// RecordDetouredAnswer is RecordAnswer for an operation that another site has sent, and counts with Totals.RecordDetour.
func (r *Recorder) RecordDetouredAnswer(class Class, attemptCount int, latency time.Duration) {
	earlierCount := r.counts.OneTripWrites
	r.RecordAnswer(class, attemptCount, latency)
	r.counts.InboundOneTripWrites += r.counts.OneTripWrites - earlierCount
	r.counts.InboundDetours[class].AddValue(ConvertToMilliseconds(latency))
}

// RecordStaleRead counts a read that was answered from the local state at once.
func (r *Recorder) RecordStaleRead() { r.counts.StaleReads++ }

// DrawSampleWeight returns the number of operations that the next one stands for in HotKeys, or 0 if
// it is not sampled. The sampling rate adapts to the load, so the cost per second is about constant.
func (r *Recorder) DrawSampleWeight() int {
	if r.skipCount > 0 {
		r.skipCount--
		return 0
	}
	return r.scheduleSample()
}

// scheduleSample draws a random gap, because a fixed one could lock onto a periodic workload.
func (r *Recorder) scheduleSample() (weight int) {
	if r.sampleCount++; r.sampleCount%(2*targetSampleCount) == 0 {
		r.meanSkipCount = 2*r.meanSkipCount + 1 // The load has risen since the last Publish.
	}
	r.skipCount = rand.IntN(2*r.meanSkipCount + 1)
	r.sampledWeight += r.meanSkipCount + 1
	return r.meanSkipCount + 1
}

// Publish moves the counts to totals, and adapts the sampling rate. It returns the number of writes
// that it moved, and the sum of their latencies.
func (r *Recorder) Publish(totals *Totals) (writeCount uint64, writeLatency time.Duration) {
	r.meanSkipCount = r.sampledWeight / targetSampleCount
	r.skipCount = min(r.skipCount, 2*r.meanSkipCount)
	r.sampleCount, r.sampledWeight = 0, 0
	totals.mutex.Lock()
	totals.counts.addCounts(&r.counts)
	totals.mutex.Unlock()
	writeCount = r.counts.FirstWrites + r.counts.RetriedWrites
	milliseconds := r.counts.Milliseconds[ClassWrite].sum + r.counts.Milliseconds[ClassContendedWrite].sum
	r.counts = Counts{}
	return writeCount, time.Duration(milliseconds * float64(time.Millisecond))
}
