//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/bench"
	"github.com/vurelia/onetrip/internal/knownissue"
)

// The commands arrive faster than a node can refuse them.
func TestStarvedProcessorsKeepCommitting(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const duration = 4 * time.Second
		load := addSurge(keepFirstSites(newBookingLoad(t, duration), 3), 30, surgeStart, duration)
		result := runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
			c.applyAt(0, func(m *Machine) { m.SetSlowdown(20) })
			c.applyAt(duration+ReplyLimit, func(m *Machine) { m.SetSlowdown(1) })
			return nil
		}})
		knownissue.ExpectFailure(t, func() error {
			counts, last := result.Overall.Errors, result.Timeline[duration/time.Second-1]
			if counts != (bench.ErrorCounts{Overloaded: counts.Overloaded}) || last.WriteCount == 0 {
				return fmt.Errorf("the errors are %+v, and second %d has %d answered writes; expected only -OVERLOADED, and some writes", counts, last.Second, last.WriteCount)
			}
			return nil
		})
	})
}
