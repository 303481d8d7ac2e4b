package bench

import (
	"math"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// busiestRankCount is how many of the most popular keys of each distribution are always sampled.
const busiestRankCount = 16

// keySample selects the keys whose operations are recorded and checked: the busiest keys, which have
// the most concurrent operations, and a share of the others. Equal arguments give an equal sample.
type keySample struct {
	share, hotShare float64
	isHotKeySampled []bool
	isBusiest       map[workload.KeyIndex]bool
}

// newKeySample includes every stock key unless limitsHotKeys, which gives them a historyLimit of their own.
func newKeySample(load *workload.Workload, historyLimit int, limitsHotKeys bool) *keySample {
	meanFactor, _ := load.GetLoadFactors()
	seconds := meanFactor * load.DurationSeconds
	operationCount := (load.WritesPerSecond + load.ReadsPerSecond) * seconds
	sample := &keySample{share: min(float64(historyLimit)/operationCount, 1), isBusiest: map[workload.KeyIndex]bool{}}
	for _, key := range load.ListBusiestKeys(busiestRankCount) {
		sample.isBusiest[key] = true
	}
	stride := 1
	if hotCount := (load.WritesPerSecond*load.Hot.WriteShare + load.ReadsPerSecond*load.Hot.ReadShare) * seconds; limitsHotKeys {
		stride = max(int(math.Ceil(hotCount/float64(historyLimit))), 1)
	}
	hotKeys := load.ListHotKeys(stride)
	sample.hotShare, sample.isHotKeySampled = 1, make([]bool, load.Hot.KeyCount)
	for _, key := range hotKeys {
		sample.isHotKeySampled[key] = true
	}
	if len(hotKeys) < load.Hot.KeyCount {
		sample.hotShare = float64(len(hotKeys)) / float64(load.Hot.KeyCount)
	}
	return sample
}

func (s *keySample) hasKey(key history.Key) bool {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	if key.Space == workload.SpaceStock {
		return s.isHotKeySampled[key.Index]
	}
	return float64(uint64(key.Index)*multiplier>>32) < s.share*(1<<32) || s.isBusiest[key.Index]
}
