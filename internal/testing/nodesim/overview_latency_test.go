//go:build linux

package nodesim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkShownWriteLatency writes key through m for longer than the page's window, and compares the page's highest median with the lowest latency.
func (p procedure) checkShownWriteLatency(m *Machine, key string) error {
	client := p.newNodeClient(m, 1)
	defer func() { _ = client.Close() }()
	lowestLatency := time.Hour
	for endTime := time.Now().Add(10 * time.Second); time.Now().Before(endTime); {
		startTime := time.Now()
		testutil.RequireNoError(p.t, client.Set(p.t.Context(), key, 1, 0).Err())
		lowestLatency = min(lowestLatency, time.Since(startTime))
	}
	var shown time.Duration
	for _, site := range p.getHealthReports(m).overview.Sites {
		shown = max(shown, time.Duration(site.Latencies["any_write"].Median*float64(time.Millisecond)))
	}
	if shown < lowestLatency*9/10 {
		return fmt.Errorf("the highest median on the page is %v; expected at least the client's lowest latency of %v", shown, lowestLatency)
	}
	return nil
}

func TestOverviewShowsLatencyOfClientsAfterNodeFailure(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		m, key := p.Sites[0][0], storedKeys[1]
		testutil.RequireNoError(t, p.checkShownWriteLatency(m, key))
		p.Sites[0][1].Kill()
		time.Sleep(settlingDuration)
		p.waitForReply(m, "OK", "SET", key, 1)
		testutil.RequireNoError(t, p.checkShownWriteLatency(m, key))
		for index, site := range p.getHealthReports(m).overview.Sites {
			if writeRate := site.Latencies["any_write"].Rate; (writeRate > 0) != (index == 0) || site.OneTripRate > 0 {
				t.Errorf("site %d has %.1f writes a second, %.1f of them in one round trip; expected writes only at site 0, and none in one", index, writeRate, site.OneTripRate)
			}
		}
	})
}
