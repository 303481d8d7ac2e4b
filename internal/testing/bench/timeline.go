package bench

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketsPerE gives the buckets of a sparseHistogram a relative width of 1%.
const bucketsPerE = 100

// sparseHistogram counts latencies by their logarithm. It is small enough to keep one for each second.
type sparseHistogram map[uint16]int64

func (h sparseHistogram) addDuration(duration time.Duration) {
	h[uint16(bucketsPerE*math.Log(float64(max(duration, 1))))]++
}

// getQuantile returns the middle of the bucket that holds quantile, or 0 for an empty histogram.
func (h sparseHistogram) getQuantile(quantile float64) time.Duration {
	var totalCount, cumulativeCount int64
	for _, count := range h {
		totalCount += count
	}
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if cumulativeCount += h[bucket]; float64(cumulativeCount) >= quantile*float64(totalCount) {
			return time.Duration(math.Exp((float64(bucket) + 0.5) / bucketsPerE))
		}
	}
	return 0
}

// secondStatistics describes the operations of one site that were due in one second.
type secondStatistics struct {
	totals
	writeLatencies sparseHistogram
	// completionCount counts the answers that arrived in this second, whenever they were due.
	completionCount int64
}

// TimelineEntry describes the operations that were due in one second.
type TimelineEntry struct {
	Second       int   `json:"second"`
	WriteCount   int64 `json:"writes"`
	ReadCount    int64 `json:"reads"`
	FailureCount int64 `json:"failed"`
	RefusalCount int64 `json:"refused"` // the failures with -OVERLOADED or -NOQUORUM
	// Goodput counts the answers that arrived in this second, whenever they were due.
	Goodput                  int64     `json:"goodput"`
	MeanWriteMilliseconds    float64   `json:"mean_write_ms"`
	P99WriteMilliseconds     float64   `json:"p99_write_ms"`
	MaxLatenessMilliseconds  float64   `json:"max_lateness_ms"`
	SlowestWriteMilliseconds []float64 `json:"slowest_write_ms"` // by site
}

func (r *run) buildTimeline() []TimelineEntry {
	timeline := make([]TimelineEntry, len(r.sites[0].statistics.timeline))
	for second := range timeline {
		sum := secondStatistics{writeLatencies: sparseHistogram{}}
		var slowest []float64
		for _, origin := range r.sites {
			current := origin.statistics.timeline[second]
			sum.addTotals(current.totals)
			sum.completionCount += current.completionCount
			for bucket, count := range current.writeLatencies {
				sum.writeLatencies[bucket] += count
			}
			slowest = append(slowest, convertToMilliseconds(current.slowestWrite))
		}
		timeline[second] = TimelineEntry{
			Second:                   second,
			WriteCount:               sum.writeCount,
			ReadCount:                sum.readCount,
			FailureCount:             sum.failureCount,
			RefusalCount:             sum.refusalCount,
			Goodput:                  sum.completionCount,
			MeanWriteMilliseconds:    computeRatio(convertToMilliseconds(sum.writeLatencySum), float64(sum.writeCount)),
			P99WriteMilliseconds:     convertToMilliseconds(min(sum.writeLatencies.getQuantile(0.99), sum.slowestWrite)),
			MaxLatenessMilliseconds:  convertToMilliseconds(sum.maxLateness),
			SlowestWriteMilliseconds: slowest,
		}
	}
	return timeline
}
