package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultGCPercent = 100
	// gcPercentStep is the granularity of the percentage, since each change stops the world.
	gcPercentStep = 10
)

// computeGCPercent returns the GOGC that bounds garbage by twice the larger of cacheBytes and scannableBytes. Long values
// raise liveBytes but not the cost of a collection, so the runtime's default would double them for no gain.
// See journal/design/catch-up-memory.md.
func computeGCPercent(cacheBytes, liveBytes, scannableBytes uint64) int {
	percent := 2 * defaultGCPercent * max(cacheBytes, scannableBytes) / max(liveBytes, 1)
	return int(min(max(percent-percent%gcPercentStep, gcPercentStep), defaultGCPercent))
}

// boundGarbage applies computeGCPercent after every collection, unless GOGC is set.
func boundGarbage(cacheBytes int64) {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(uint64(cacheBytes), defaultGCPercent)
	}
}

func updateGCPercent(cacheBytes uint64, previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(cacheBytes, samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// The next collection frees this allocation.
	runtime.AddCleanup(new(*byte), func(percent int) { updateGCPercent(cacheBytes, percent) }, percent)
}
