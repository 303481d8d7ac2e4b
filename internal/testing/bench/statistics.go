package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// oneRoundTripFloors is the latency, in floors, below which a write may have taken one round trip.
	oneRoundTripFloors = 1.5
	// maxHistogramValue is a latency of an hour in microseconds, or 36,000 floors in floorUnits.
	maxHistogramValue = 3_600_000_000
	floorUnits        = 100_000
)

// distribution has an exact mean and maximum, and percentiles with a relative error of 0.1%.
type distribution struct {
	histogram    *hdrhistogram.Histogram
	sum, maximum float64
}

func newDistribution() distribution {
	return distribution{histogram: hdrhistogram.New(1, maxHistogramValue, 3)}
}

func (d *distribution) addDuration(duration time.Duration) {
	microseconds := float64(duration) / float64(time.Microsecond)
	d.sum, d.maximum = d.sum+microseconds, max(d.maximum, microseconds)
	d.recordValues(microseconds, 1)
}

// addDistribution adds the values of other, multiplied by factor.
func (d *distribution) addDistribution(other *distribution, factor float64) {
	d.sum, d.maximum = d.sum+other.sum*factor, max(d.maximum, other.maximum*factor)
	for _, bar := range other.histogram.Distribution() {
		d.recordValues(float64(bar.From+bar.To)/2*factor, bar.Count)
	}
}

func (d *distribution) recordValues(value float64, count int64) {
	_ = d.histogram.RecordValues(int64(min(max(value, 0), maxHistogramValue)), count) // fails only out of range
}

// summarizeValues returns the figures in multiples of unit.
func (d *distribution) summarizeValues(unit float64) Summary {
	getPercentile := func(percentile float64) float64 {
		return min(float64(d.histogram.ValueAtQuantile(percentile)), d.maximum) / unit
	}
	mean := computeRatio(d.sum, float64(d.histogram.TotalCount())) / unit
	return Summary{Mean: mean, P50: getPercentile(50), P99: getPercentile(99), Maximum: d.maximum / unit}
}

// measurement describes one finished operation.
type measurement struct {
	kind                              workload.Kind
	cause                             failure
	answer                            history.Answer // of a booking workload
	argumentBytes                     int
	due, lateness, latency            time.Duration
	isApplied, isHottestKey, isWarmup bool
	// In a workload with carts, each write has one of these.
	isCart, isOtherWrite bool
}

// totals counts the operations of an interval. writeCount and readCount are those that were answered.
type totals struct {
	writeCount, readCount, failureCount int64
	refusalCount                        int64 // the failures with -OVERLOADED or -NOQUORUM
	writeLatencySum, maxLateness        time.Duration
	slowestWrite                        time.Duration // failed writes included
}

func (t *totals) addTotals(other totals) {
	t.writeCount += other.writeCount
	t.readCount += other.readCount
	t.failureCount += other.failureCount
	t.refusalCount += other.refusalCount
	t.maxLateness = max(t.maxLateness, other.maxLateness)
	t.writeLatencySum += other.writeLatencySum
	t.slowestWrite = max(t.slowestWrite, other.slowestWrite)
}

// siteStatistics accumulates the measurements of one site's clients.
type siteStatistics struct {
	floor time.Duration

	mutex           sync.Mutex
	timeline        []secondStatistics
	whole           totals
	failureCounts   [failureCount]int64
	disconnectCount int64
	// The remaining fields exclude the warm-up.
	measured           totals
	latencies          []distribution // by category
	answerCounts       [history.AnswerCount]int64
	lateness           distribution
	dueWriteCount      int64
	fastWriteCount     int64 // answered in less than oneRoundTripFloors
	appliedWriteCount  int64
	writeArgumentBytes int64 // of the answered writes
}

func newSiteStatistics(floor, duration time.Duration, categoryCount int) *siteStatistics {
	s := &siteStatistics{floor: floor, timeline: make([]secondStatistics, (duration+time.Second-1)/time.Second), lateness: newDistribution()}
	for index := range s.timeline {
		s.timeline[index].writeLatencies = sparseHistogram{}
	}
	for range categoryCount {
		s.latencies = append(s.latencies, newDistribution())
	}
	return s
}

func (s *siteStatistics) addDisconnect() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.disconnectCount++
}

func (s *siteStatistics) addMeasurement(m measurement) {
	increment := totals{maxLateness: m.lateness}
	switch {
	case m.cause == failureOverloaded || m.cause == failureNoQuorum:
		increment.failureCount, increment.refusalCount = 1, 1
	case m.cause != failureNone:
		increment.failureCount = 1
	case m.kind.IsWrite():
		increment.writeCount, increment.writeLatencySum = 1, m.latency
	default:
		increment.readCount = 1
	}
	if m.kind.IsWrite() {
		increment.slowestWrite = m.latency
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCounts[m.cause]++
	s.whole.addTotals(increment)
	dueSecond := &s.timeline[min(int(m.due/time.Second), len(s.timeline)-1)]
	dueSecond.addTotals(increment)
	if increment.writeCount > 0 {
		dueSecond.writeLatencies.addDuration(m.latency)
	}
	if second := int((m.due + m.latency) / time.Second); m.cause == failureNone && second < len(s.timeline) {
		s.timeline[second].completionCount++
	}
	if m.isWarmup {
		return
	}
	s.measured.addTotals(increment)
	s.lateness.addDuration(m.lateness)
	if m.kind.IsWrite() {
		s.dueWriteCount++
	}
	if m.cause == failureNone {
		s.addLatencyLocked(m)
	}
}

func (s *siteStatistics) addLatencyLocked(m measurement) {
	if m.kind.IsWrite() && float64(m.latency) < oneRoundTripFloors*float64(s.floor) {
		s.fastWriteCount++
	}
	if m.kind.IsWrite() {
		s.writeArgumentBytes += int64(m.argumentBytes)
	}
	if m.isApplied {
		s.appliedWriteCount++
	}
	s.answerCounts[m.answer]++
	for _, current := range m.appendCategories(make([]category, 0, 5)) {
		if int(current) < len(s.latencies) {
			s.latencies[current].addDuration(m.latency)
		}
	}
}

// addFollowUp counts a request that is no arrival of the load, and so is in no rate.
func (s *siteStatistics) addFollowUp(current category, cause failure, latency time.Duration, isWarmup bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failureCounts[cause]++; cause == failureNone && !isWarmup {
		s.latencies[current].addDuration(latency)
	}
}

// sumTotals returns the totals of all sites so far, warm-up included.
func (r *run) sumTotals() (sum totals) {
	for _, origin := range r.sites {
		origin.statistics.mutex.Lock()
		sum.addTotals(origin.statistics.whole)
		origin.statistics.mutex.Unlock()
	}
	return sum
}

// computeRatio returns 0 for a zero denominator, because JSON has no NaN.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
