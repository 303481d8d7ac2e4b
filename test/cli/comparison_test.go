package cli

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// waitForMetric waits until the sum of a metric over all nodes is positive, and returns the sums of all metrics.
func (d *deployment) waitForMetric(name string) map[string]float64 {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		sums := map[string]float64{}
		for index := range siteNames {
			metrics, err := admin.Client{Address: d.getAdminAddress(index)}.GetMetrics(d.t.Context())
			testutil.RequireNoError(d.t, err)
			for metric, value := range metrics {
				sums[metric] += value
			}
		}
		if sums[name] > 0 {
			return sums
		}
	}
	d.t.Fatalf("%s is still 0 at every node", name)
	return nil
}

func TestBackgroundComparisonRaisesAnAlarmOnlyForADivergedReplica(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(0)
	if metrics := d.waitForMetric("onetrip_digest_last_comparison_timestamp_seconds"); metrics["onetrip_digest_mismatches_total"] != 0 {
		t.Fatal("equal replicas raised an alarm")
	}
	d.stopNodes(2)
	d.replaceStoredValue("oregon")
	d.startNodes(2)
	d.waitUntilReady(2)
	d.waitForMetric("onetrip_digest_mismatches_total")
	for range 2 {
		if count := d.waitForMetric("onetrip_halted_partitions")["onetrip_halted_partitions"]; count != 1 {
			t.Fatalf("%.0f replicas are halted; expected the diverged one", count)
		}
		d.expectSeat(2) // Another site answers.
		d.stopNodes(2)
		d.startNodes(2)
	}
}
