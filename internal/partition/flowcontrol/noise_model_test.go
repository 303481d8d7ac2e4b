package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// modelThrottle has the credits of the router's throttle, for sessions and slots of equal weight.
type modelThrottle struct {
	creditCount     float64
	usedCount       int
	lastRefusalTime time.Duration
}

func (t *modelThrottle) isActive(now time.Duration) bool {
	return t.lastRefusalTime != 0 && now-t.lastRefusalTime < SheddingDuration
}

// takeCredits returns how many of count operations pass.
func (t *modelThrottle) takeCredits(now time.Duration, count int) int {
	if t.isActive(now) {
		count = min(count, max(int(t.creditCount)-t.usedCount, 0))
	}
	t.usedCount += count
	return count
}

func (t *modelThrottle) recordRefusals(now time.Duration, count int) {
	if count > 0 {
		if !t.isActive(now) {
			t.creditCount = 1.125 * float64(t.usedCount)
		}
		t.usedCount, t.creditCount, t.lastRefusalTime = t.usedCount-count, max(t.creditCount-float64(count), 100), now
	}
}

func (t *modelThrottle) recordExecution(now time.Duration) {
	switch t.usedCount--; {
	case 2*t.usedCount < int(t.creditCount):
	case now-t.lastRefusalTime > SheddingDuration/2:
		t.creditCount++
	default:
		t.creditCount += 0.125
	}
}

// The cause of the overload in newNoisyModel lasts from outageStart to outageEnd.
const outageStart, outageEnd = 3 * time.Second, 5 * time.Second

// newNoisyModel imitates the shared machines of journal/design/stable-overload.md. load is relative to the capacity without noise.
func newNoisyModel(load float64, seed uint64) *clusterModel {
	const capacity, localWork, secondCount, interval = 12_000, 4, 40, 100 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 0))
	var speeds [secondCount * time.Second / interval][modelSiteCount]float64
	var pauseEnds [modelSiteCount]int
	var stolenShares [modelSiteCount]float64
	for index := range speeds {
		now := time.Duration(index) * interval
		for site := range modelSiteCount {
			if stolenShares[site] = min(max(stolenShares[site]+0.015*random.NormFloat64(), 0), 0.1); random.IntN(100) == 0 {
				pauseEnds[site] = index + 4 + random.IntN(4)
			}
			switch speeds[index][site] = 1 - stolenShares[site]; {
			case now >= outageStart && now < outageEnd, index < pauseEnds[site]:
				speeds[index][site] *= 0.3
			case index%40 >= 36: // All replicas flush their stores.
				speeds[index][site] *= 0.55
			case index%53 >= 51: // All wait for the close of a stalled site.
				speeds[index][site] = 0
			}
		}
	}
	return &clusterModel{
		offeredRate: int(load * capacity * modelSiteCount / (modelSiteCount + localWork)), capacity: capacity, localWork: localWork, hasThrottles: true, secondCount: secondCount,
		getSpeed: func(site int, now time.Duration) float64 { return speeds[now/interval][site] },
	}
}

// The noise leaves about 0.8 of the capacity. Without restoreRate and the rising gain, the loads had 3% refused and used 0.70.
func TestPausesLeaveTheWindowItsRate(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const firstSecond = int(outageEnd/time.Second) + 2
	for load, minShare := range map[float64]float64{0.7: 0.985 * 0.7, 3: 0.75} {
		meanShare := 0.0
		for seed := range uint64(3) {
			m := newNoisyModel(load, seed)
			m.runModel()
			usedShare, _ := m.summarizeSeconds(firstSecond)
			meanShare += usedShare * float64(modelSiteCount+m.localWork) / modelSiteCount / 3
		}
		if meanShare < minShare {
			t.Errorf("a load of %.1f uses %.3f of the capacity; expected at least %.3f", load, meanShare, minShare)
		}
	}
}

func TestLastingLossOfCapacityIsLearnedWithinThreeSeconds(t *testing.T) {
	testutil.SkipIfShort(t)
	m := clusterModel{offeredRate: 12_000, capacity: 16_000, hasThrottles: true, getSpeed: func(_ int, now time.Duration) float64 {
		if now < 3*time.Second {
			return 1
		}
		return 0.25
	}}
	m.runModel()
	if usedShare, latency := m.summarizeSeconds(6); usedShare < 0.9*0.25 || latency > 350*time.Millisecond {
		t.Errorf("%.2f of the remaining capacity is used at a p99 of %v; expected 0.9 and 350 ms", usedShare/0.25, latency)
	}
}
