package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	warmup = 2 * time.Second
	// The hot key's arrivals per second: one rate that a compare-and-swap loop sustains, and one that it cannot.
	lowHotRate, highHotRate = 3.5, 100
	// A rate is sustained if this share of it is answered, with a p99 of at most maxSustainedP99.
	minSustainedShare = 0.95
	maxSustainedP99   = time.Second
	bisectionCount    = 2
)

// system is a running cluster.
type system interface {
	getName() string
	// describeSetup returns one line for the table.
	describeSetup() string
	// measureLoad sends load, which has one class of operation. Equal seeds give equal arrivals.
	measureLoad(ctx context.Context, load *workload.Workload, class workload.Class, seed uint64) (measurement, error)
	stopCluster() error
}

// measurement describes a load after its warm-up.
type measurement struct {
	latency bench.Latency // of the answered operations
	// goodput counts the answers per second that arrived before the load ended.
	goodput               float64
	unansweredShare       float64
	siteCounts            []int64 // answered operations
	cpuSecondsPerThousand float64
}

type caseResult struct {
	name string
	measurement
}

type systemResult struct {
	name, setup string
	cases       []caseResult
	hotSites    []int64 // grants at highHotRate
}

func measureSystem(ctx context.Context, target system, o options) (systemResult, error) {
	result := systemResult{name: target.getName(), setup: target.describeSetup()}
	var seed uint64
	measureRate := func(class workload.Class, rate float64, duration time.Duration) (measurement, error) {
		load := newWorkload(o, class, rate, duration)
		if err := load.Validate(); err != nil {
			return measurement{}, err
		}
		seed++
		measured, err := target.measureLoad(ctx, load, class, seed)
		if err != nil {
			return measured, fmt.Errorf("%s at %v operations/s: %w", result.name, rate, err)
		}
		log.Printf("%s: %v/s offered, %.1f/s answered, mean %.0f ms, p99 %.0f ms", result.name, rate, measured.goodput, measured.latency.Milliseconds.Mean, measured.latency.Milliseconds.P99)
		return measured, nil
	}
	for _, current := range []struct {
		name     string
		class    workload.Class
		rate     float64
		duration time.Duration
	}{
		{"write", workload.ClassColdWrite, o.rate, o.duration},
		{"read", workload.ClassColdRead, o.rate, o.duration},
		{"hot key", workload.ClassHotWrite, lowHotRate, 2 * o.duration},
		{"hot key", workload.ClassHotWrite, highHotRate, o.duration},
	} {
		measured, err := measureRate(current.class, current.rate, current.duration)
		if err != nil {
			return result, err
		}
		result.cases = append(result.cases, caseResult{fmt.Sprintf("%s %v/s", current.name, current.rate), measured})
		result.hotSites = measured.siteCounts
	}
	peak, note, err := searchPeak(o.minPeak, o.maxPeak, func(rate float64) (measurement, error) {
		return measureRate(workload.ClassColdWrite, rate, o.stepDuration)
	})
	result.cases = append(result.cases, caseResult{"peak write" + note, peak})
	return result, err
}

// searchPeak doubles the rate until it is not sustained, then bisects. It returns the measurement of
// the highest sustained rate, and a note if the bounds limited the search.
func searchPeak(minRate, maxRate float64, measureRate func(float64) (measurement, error)) (peak measurement, note string, err error) {
	var sustainedRate, failedRate float64
	for rate, remainingCount := minRate, bisectionCount; ; {
		measured, err := measureRate(rate)
		if err != nil {
			return peak, "", err
		}
		if measured.goodput >= minSustainedShare*rate && measured.latency.Milliseconds.P99 <= float64(maxSustainedP99.Milliseconds()) {
			peak, sustainedRate = measured, rate
		} else {
			failedRate = rate
		}
		switch {
		case sustainedRate == maxRate:
			return peak, " (at max-peak)", nil
		case failedRate == 0:
			rate = min(2*rate, maxRate)
		case remainingCount > 0:
			rate, remainingCount = (sustainedRate+failedRate)/2, remainingCount-1
		case sustainedRate == 0:
			return measured, " (not sustained)", nil
		default:
			return peak, "", nil
		}
	}
}

// newWorkload returns a load of one class: on a million uniform keys, or on one hot key that never sells out.
func newWorkload(o options, class workload.Class, rate float64, duration time.Duration) *workload.Workload {
	load := &workload.Workload{
		Topology: o.topology, KeyCount: 1_000_000, ValueBytes: []int{32, 256}, WriteMix: map[string]float64{"set": 1},
		WritesPerSecond: rate, DurationSeconds: (warmup + duration).Seconds(), Hot: workload.Hot{SiteWeights: o.topology.Weights},
	}
	switch class {
	case workload.ClassColdRead:
		load.WritesPerSecond, load.ReadsPerSecond = 0, rate
	case workload.ClassHotWrite:
		load.Hot.KeyCount, load.Hot.WriteShare, load.Hot.InitialStock = 1, 1, 1_000_000_000
	}
	return load
}
