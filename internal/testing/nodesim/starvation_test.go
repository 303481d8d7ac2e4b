//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

const starvationDuration = 4 * time.Second

// runStarvation sends commands faster than a node can read them.
func runStarvation(t *testing.T, seed uint64) checkedResult {
	load := addSurge(keepFirstSites(newBookingLoad(t, starvationDuration), 3), 30, surgeStart, starvationDuration)
	return runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
		c.applyAt(0, func(m *Machine) { m.SetSlowdown(20) })
		c.applyAt(starvationDuration+ReplyLimit, func(m *Machine) { m.SetSlowdown(1) })
		return nil
	}})
}

func TestStarvedProcessorsKeepCommitting(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runStarvation(t, seed)
		counts, last := result.Overall.Errors, result.Timeline[starvationDuration/time.Second-1]
		// TestStarvedProcessorsReplyInTime covers the timeouts, after which the client closes its connection.
		expected := bench.ErrorCounts{Overloaded: counts.Overloaded, TimedOut: counts.TimedOut, ClosedConnections: counts.ClosedConnections}
		if counts != expected || last.WriteCount == 0 {
			t.Errorf("the errors are %+v, and second %d has %d answered writes; expected no error reply but -OVERLOADED, and some writes", counts, last.Second, last.WriteCount)
		}
	})
}

func TestStarvedProcessorsReplyInTime(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		counts := runStarvation(t, seed).Overall.Errors
		knownissue.ExpectFailure(t, func() error {
			if counts != (bench.ErrorCounts{Overloaded: counts.Overloaded}) {
				return fmt.Errorf("the errors are %+v; expected only -OVERLOADED", counts)
			}
			return nil
		})
	})
}
