//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// restartAllSites returns an error if a command got no reply in time. The stalls and slowdown
// stand for the warm-up of a large store and the execution of its log, for which the simulator charges no time.
func restartAllSites(t *testing.T, seed uint64, slowdown int) error {
	const startTime, openDuration, stolenFraction, meanStall = 2 * time.Second, 6 * time.Second, 0.8, 60 * time.Millisecond
	load := keepFirstSites(newShareLoad(t, 0.05, startTime+openDuration+2*time.Second), 3)
	result := runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
		c.applyAt(time.Second, (*Machine).PowerOff)
		c.SleepUntil(startTime)
		for index, m := range c.ListMachines() {
			m.SetStoreOpenDuration(openDuration)
			m.Start()
			m.SetSlowdown(slowdown)
			go stallRandomly(m, rand.New(rand.NewPCG(seed, uint64(index))), stolenFraction, meanStall, openDuration)
		}
		c.applyAt(startTime+openDuration, func(m *Machine) { m.SetSlowdown(1) })
		return nil
	}})
	if counts, slowest := result.Overall.Errors, result.Overall.SlowestWriteMilliseconds; counts.TimedOut > 0 || convertMilliseconds(slowest) > ReplyLimit {
		return fmt.Errorf("%d commands timed out and the slowest write took %.0f ms, expected every reply within %v", counts.TimedOut, slowest, ReplyLimit)
	}
	return nil
}

func TestRestartOfAllSitesWithSlowStoresRepliesInTime(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		if err := restartAllSites(t, seed, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestRestartOfAllSitesOnStarvedProcessorsRepliesInTime(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		err := restartAllSites(t, seed, 100)
		knownissue.ExpectFailure(t, func() error { return err })
	})
}
