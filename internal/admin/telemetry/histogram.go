// Package telemetry measures operations cheaply enough for the event loop: recording one takes no
// clock reading, atomic instruction or allocation. A partition's Recorder counts in plain memory, and
// periodically adds its counts to the Totals of its node, which metrics and the status page read.
package telemetry

import (
	"math"
	"time"
)

const (
	// mantissaBits gives 32 buckets for each power of two, so a bucket is at most 3.2% wide.
	mantissaBits = 5
	minExponent  = -6
	maxExponent  = 15
	bucketCount  = (maxExponent - minExponent) << mantissaBits

	// The bucket of a value is the exponent and the leading mantissa bits of its IEEE 754 encoding.
	droppedBits     = 52 - mantissaBits
	firstBucketBits = (1023 + minExponent) << mantissaBits
)

// Histogram counts values from 2^-6 to 2^15 in log-linear buckets. Values outside that range count in
// the first or last bucket. Durations are recorded in milliseconds. It is not safe for concurrent use.
type Histogram struct {
	counts [bucketCount]uint64
	sum    float64
}

// Bucket is a non-empty bucket of a Histogram.
type Bucket struct {
	// Middle is the value halfway between the bucket's bounds.
	Middle float64 `json:"middle"`
	Count  uint64  `json:"count"`
}

// ConvertToMilliseconds returns duration in the unit of a Histogram.
func ConvertToMilliseconds(duration time.Duration) float64 { return float64(duration) * 1e-6 }

func getBucketIndex(value float64) int {
	return min(max(int(int64(math.Float64bits(value))>>droppedBits)-firstBucketBits, 0), bucketCount-1)
}

func getLowerBound(index int) float64 {
	return math.Float64frombits(uint64(index+firstBucketBits) << droppedBits)
}

func getMiddle(index int) float64 { return (getLowerBound(index) + getLowerBound(index+1)) / 2 }

// AddValue counts one value.
func (h *Histogram) AddValue(value float64) {
	h.counts[getBucketIndex(value)]++
	h.sum += value
}

// AddHistogram counts the values of other.
func (h *Histogram) AddHistogram(other *Histogram) {
	for index, count := range &other.counts {
		h.counts[index] += count
	}
	h.sum += other.sum
}

// SubtractHistogram removes the values of earlier, a previous state of h.
func (h *Histogram) SubtractHistogram(earlier *Histogram) {
	for index, count := range &earlier.counts {
		h.counts[index] -= count
	}
	h.sum -= earlier.sum
}

// AddBuckets counts the result of GetBuckets.
func (h *Histogram) AddBuckets(buckets []Bucket) {
	for _, bucket := range buckets {
		h.counts[getBucketIndex(bucket.Middle)] += bucket.Count
		h.sum += bucket.Middle * float64(bucket.Count)
	}
}

// GetBuckets returns the non-empty buckets in ascending order.
func (h *Histogram) GetBuckets() []Bucket {
	var buckets []Bucket
	for index, count := range &h.counts {
		if count != 0 {
			buckets = append(buckets, Bucket{getMiddle(index), count})
		}
	}
	return buckets
}

// GetSum returns the sum of the values.
func (h *Histogram) GetSum() float64 { return h.sum }

// GetCount returns the number of values.
func (h *Histogram) GetCount() uint64 { return sumCounts(h.counts[:]) }

// CountBelow returns the number of values under bound. It is exact if bound has at most six
// significant bits.
func (h *Histogram) CountBelow(bound float64) uint64 {
	return sumCounts(h.counts[:getBucketIndex(bound)])
}

func sumCounts(counts []uint64) (sum uint64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// GetQuantile returns the value below which a share of the values lies, interpolated within its
// bucket. It returns 0 for an empty histogram.
func (h *Histogram) GetQuantile(share float64) float64 {
	rank := share * float64(h.GetCount())
	for index, count := range &h.counts {
		if count != 0 && rank <= float64(count) {
			lower := getLowerBound(index)
			return lower + (getLowerBound(index+1)-lower)*rank/float64(count)
		}
		rank -= float64(count)
	}
	return 0
}
