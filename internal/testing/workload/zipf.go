package workload

import (
	"math"
	"math/rand/v2"
)

// scatterPrime exceeds MaxKeyCount, so multiplying by it permutes the indexes of any key range.
const scatterPrime = 2654435761

// zipf draws indexes of a key range. Rank r, counted from 1, has a probability proportional to
// r^-theta. It uses rejection-inversion sampling, which needs constant time and no table.
type zipf struct {
	first, count    uint64
	theta           float64
	lowest, highest float64 // range of the integral of the hat function
	squeeze         float64
}

func newZipf(first, count int, theta float64) zipf {
	z := zipf{first: uint64(first), count: uint64(count), theta: theta}
	z.lowest = z.integrateHat(1.5) - 1
	z.highest = z.integrateHat(float64(count) + 0.5)
	z.squeeze = 2 - z.invertIntegral(z.integrateHat(2.5)-math.Pow(2, -theta))
	return z
}

// integrateHat returns the integral of t^-theta from 1 to x.
func (z *zipf) integrateHat(x float64) float64 {
	if z.theta == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.theta)*math.Log(x)) / (1 - z.theta)
}

func (z *zipf) invertIntegral(area float64) float64 {
	if z.theta == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.theta), -1)) / (1 - z.theta))
}

// drawRank returns a rank counted from 0.
func (z *zipf) drawRank(random *rand.Rand) uint64 {
	for {
		area := z.lowest + random.Float64()*(z.highest-z.lowest)
		x := z.invertIntegral(area)
		rank := min(max(math.Floor(x+0.5), 1), float64(z.count))
		if rank-x <= z.squeeze || area >= z.integrateHat(rank+0.5)-math.Pow(rank, -z.theta) {
			return uint64(rank) - 1
		}
	}
}

// getKey scatters the ranks over the key range.
func (z *zipf) getKey(rank uint64) KeyIndex {
	return KeyIndex(z.first + (rank+1)*scatterPrime%z.count)
}

func (z *zipf) drawKey(random *rand.Rand) KeyIndex { return z.getKey(z.drawRank(random)) }
