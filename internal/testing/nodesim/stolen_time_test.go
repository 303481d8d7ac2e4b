//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// stallRandomly stalls m for stolenFraction of duration. The stalls and the times between them are exponentially distributed.
func stallRandomly(m *Machine, random *rand.Rand, stolenFraction float64, meanStall, duration time.Duration) {
	for end := time.Now().Add(duration); stolenFraction > 0; {
		time.Sleep(min(time.Duration(random.ExpFloat64()*float64(meanStall)*(1-stolenFraction)/stolenFraction), time.Until(end)))
		if !time.Now().Before(end) {
			return
		}
		stall := time.Duration(random.ExpFloat64() * float64(meanStall))
		m.StallProcessor(stall)
		time.Sleep(stall)
	}
}

// The fractions are those of journal/reviews/seven-machines.md. The starved site cannot execute the load, but can forward its part.
func TestStolenTimeAtAllSitesRefusesNoCommandBeyondTheStarvedSite(t *testing.T) {
	const duration, warmup, meanStall, starvedSite, fallbackSite = 9 * time.Second, 4 * time.Second, 20 * time.Millisecond, 5, 4
	stolenFractions := [siteCount]float64{0.01, 0.11, 0.07, 0.13, 0.22, 0.68, 0.29}
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runScenario(t, Scenario{Seed: seed, Workload: newShareLoad(t, 0.2, duration), Warmup: warmup, InjectFaults: func(_ context.Context, c *Cluster) error {
			var group sync.WaitGroup
			for site, stolenFraction := range stolenFractions {
				m := c.Sites[site][0]
				m.SetSlowdown(2)
				group.Go(func() {
					stallRandomly(m, rand.New(rand.NewPCG(seed, uint64(site))), stolenFraction, meanStall, duration)
				})
			}
			group.Wait()
			return nil
		}})
		result.requireNoErrors(starvedSite, fallbackSite)
		result.requireLatency("all_writes", 2.4, 8)
		// The starved site's commands can overload the site that takes them over.
		knownissue.ExpectIntermittentFailure(t, func() error {
			return errors.Join(result.checkNoErrors(starvedSite), result.checkServiceFrom(warmup))
		})
	})
}

func (r checkedResult) checkNoErrors(exceptSite int) (err error) {
	for index, site := range r.Sites {
		if index != exceptSite && site.Errors != (bench.ErrorCounts{}) {
			err = errors.Join(err, fmt.Errorf("%s has the errors %+v, expected none", site.Name, site.Errors))
		}
	}
	return err
}

// No stall reaches the silence timeout, and the other two sites are a bare majority.
func TestStarvedReplicaOfThreeRefusesNoCommandElsewhere(t *testing.T) {
	const duration, stall, period, starvedSite = 8 * time.Second, 40 * time.Millisecond, 45 * time.Millisecond, 2
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: keepFirstSites(newShareLoad(t, 0.2, duration), 3), InjectFaults: func(_ context.Context, c *Cluster) error {
			for c.SleepUntil(time.Second); c.GetOffset() < duration; time.Sleep(period) {
				c.Sites[starvedSite][0].StallProcessor(stall)
			}
			return nil
		}})
		testutil.RequireNoError(t, result.checkNoErrors(starvedSite))
	})
}
