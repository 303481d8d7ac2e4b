package workload

import (
	"fmt"
	"math/rand/v2"
)

// kindMix holds the probability of each kind.
type kindMix [KindCount]float64

func newKindMix(shares map[string]float64, kinds map[string]Kind) (mix kindMix) {
	for name, share := range shares {
		mix[kinds[name]] = share
	}
	normalizeWeights(mix[:])
	return mix
}

func (m *kindMix) drawKind(random *rand.Rand) (lastKind Kind) {
	draw := random.Float64()
	for kind := range KindCount {
		if m[kind] > 0 {
			lastKind = kind
			if draw -= m[kind]; draw < 0 {
				break
			}
		}
	}
	return lastKind
}

func checkMix(field string, mix map[string]float64, kinds map[string]Kind) error {
	var shares []float64
	for name, share := range mix {
		if _, isKnown := kinds[name]; !isKnown {
			return fmt.Errorf("%s has unknown operation %q, expected one of %s", field, name, listNames(kinds))
		}
		shares = append(shares, share)
	}
	return checkWeights(field, shares, len(shares))
}

func normalizeWeights(weights []float64) {
	total := sumWeights(weights)
	for index := range weights {
		weights[index] /= total
	}
}
