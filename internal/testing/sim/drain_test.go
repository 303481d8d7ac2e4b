package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func drainNode(n *Node) (isDrained bool, err error) {
	n.deliverInput(func() { isDrained, err = n.replica.Drain() })
	return isDrained, err
}

func TestDrainedSiteStopsWithoutRecovery(t *testing.T) {
	testutil.SkipIfShort(t)
	// Without the site, a write may need the next nearest peer.
	const maxLatency = 260 * time.Millisecond
	for _, preset := range []string{synthesis.Leader, synthesis.Witness, synthesis.AdvanceClose} {
		for site := range knowledge.NewFullSiteSet(ringSiteCount).All() {
			c := startRing(t, preset)
			others := c.GetSites().Without(site)
			writes := submitWrites(t, c, c.GetSites(), 100*time.Millisecond)
			for end := c.GetTime() + 3*time.Second; ; {
				isDrained, err := drainNode(c.GetNode(site))
				testutil.RequireNoError(t, err)
				if isDrained {
					break
				}
				if c.GetTime() > end {
					t.Fatalf("%s: site %d is not drained after 3 s", preset, site)
				}
				// Routers need a moment to learn of the drain.
				writers := others
				if end-c.GetTime() > 2700*time.Millisecond {
					writers = c.GetSites()
				}
				writes = append(writes, submitWrites(t, c, writers, time.Millisecond)...)
			}
			c.GetNode(site).Crash(false)
			after := submitWrites(t, c, others, time.Second)
			getLatencies(t, c, slices.Concat(writes...))
			if _, highest := getLatencies(t, c, slices.Concat(after...)); highest > maxLatency {
				t.Errorf("%s: the highest latency after site %d stops is %v; expected at most %v", preset, site, highest, maxLatency)
			}
			if censusCount := c.GetCounts()["Censuses"]; censusCount != 0 {
				t.Errorf("%s: draining site %d took %d censuses; expected none", preset, site, censusCount)
			}
		}
	}
}

func TestDrainKeepsMajority(t *testing.T) {
	c := startWithWrite(t)
	c.GetNode(1).Crash(false)
	testutil.RequireNoError(t, c.RunFor(time.Second))
	if _, err := drainNode(c.GetNode(0)); !errors.Is(err, replica.ErrNeeded) {
		t.Errorf("Drain returns %v; expected ErrNeeded", err)
	}
	testutil.RequireNoError(t, c.RunFor(time.Second))
	write := c.GetNode(2).Submit(Command{Keys: []Key{0}})
	testutil.RequireNoError(t, c.RunUntil("the write is acknowledged", time.Second, write.IsAcknowledged))
}
