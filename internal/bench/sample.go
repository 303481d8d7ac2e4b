package bench

import (
	"github.com/vurelia/onetrip/internal/history"
	"github.com/vurelia/onetrip/internal/workload"
)

// busiestRankCount is how many of the most popular keys of each distribution are always sampled.
const busiestRankCount = 16

// keySample selects the keys whose operations are recorded and checked: every stock key, the busiest
// ordinary keys, which have the most concurrent operations, and a share of the others.
type keySample struct {
	share     float64
	isBusiest map[workload.KeyIndex]bool
}

func newKeySample(load *workload.Workload, historyLimit int) *keySample {
	operationCount := (load.WritesPerSecond + load.ReadsPerSecond) * load.DurationSeconds
	sample := &keySample{share: min(float64(historyLimit)/operationCount, 1), isBusiest: map[workload.KeyIndex]bool{}}
	for _, key := range load.ListBusiestKeys(busiestRankCount) {
		sample.isBusiest[key] = true
	}
	return sample
}

func (s *keySample) hasKey(key history.Key) bool {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	return key.Space == workload.SpaceStock || float64(uint64(key.Index)*multiplier>>32) < s.share*(1<<32) || s.isBusiest[key.Index]
}
