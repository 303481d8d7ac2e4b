//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Under a leader in Ireland, Singapore's vote completes Mumbai's majority. Canada's arrives 25 ms later.
func TestPredictionFollowsCutLink(t *testing.T) {
	const mumbai, singapore, tolerance = 1, 2, 12 * time.Millisecond
	forEachSeed(t, func(t *testing.T, seed uint64) {
		fiber.SetSimulator(getCurrentThread)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
		c := newCluster(Scenario{Seed: seed, Workload: newBookingLoad(t, time.Minute), NodesPerSite: 1, Scheme: "leader", Log: t.Output()}, func(err error) { t.Error(err) })
		defer c.killAll()
		testutil.RequireNoError(t, c.bootstrapCluster(t.Context()))
		m := c.Sites[mumbai][0]
		client := procedure{c, t}.newNodeClient(m, 1)
		defer func() { _ = client.Close() }()
		var latencies []time.Duration
		for _, isCut := range []bool{false, true} {
			c.ChangeLinks(func(from, to int) bool { return from == singapore && to == mumbai },
				func(condition *simnet.Condition) { condition.IsCut = isCut })
			lowestLatency := time.Hour
			for index := range 30 { // These outlast the 3 s after which a link counts as silent.
				startTime := time.Now()
				testutil.RequireNoError(t, client.Set(t.Context(), fmt.Sprint("key", index), "value", 0).Err())
				lowestLatency = min(lowestLatency, time.Since(startTime))
			}
			status, err := m.GetAdminClient().GetStatus(t.Context())
			testutil.RequireNoError(t, err)
			predicted := time.Duration(status.Partitions[0].PredictedLatency * float64(time.Millisecond))
			t.Logf("with isCut=%v the prediction is %v, and the lowest latency %v", isCut, predicted, lowestLatency)
			if (predicted - lowestLatency).Abs() > tolerance {
				t.Errorf("with a round trip of %v ms to singapore, the prediction differs by more than %v", status.RoundTrips[mumbai][singapore], tolerance)
			}
			latencies = append(latencies, lowestLatency)
		}
		if latencies[1]-latencies[0] <= tolerance {
			t.Errorf("the lowest latencies are %v; expected the cut to add more than %v", latencies, tolerance)
		}
	})
}
