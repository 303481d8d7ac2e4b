package clients

import (
	"io"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const routingWorkload = `{"sites": ["site0", "site1", "site2"], "rtt_ms": [[0, 10, 10], [10, 0, 10], [10, 10, 0]],
	"writes_per_second": 150, "reads_per_second": 150, "key_count": 384, "duration_s": 1,
	"hot": {"key_count": 8, "write_share": 0.7, "read_share": 0.8},
	"booking": {"write_mix": {"hold": 1}, "read_mix": {"seat": 1}, "seat_maps_per_second": 10, "seat_map_size": 10, "sale_s": 1, "hold_s": 0.2,
		"seats_per_hold": 5, "customers_per_hold": 1, "customer_limit": 6, "sellout_quota_share": 0.5,
		"early_expiry_s": 0.1, "late_expiry_s": 0.5, "refund_timeout_s": 1, "max_staleness_s": 6}}`

func runBenchmark(t *testing.T, cluster *clustertest.Cluster, routing bench.Routing, cartShare float64, expectedRouting string) *bench.Report {
	t.Helper()
	load, err := workload.Parse([]byte(routingWorkload))
	testutil.RequireNoError(t, err)
	load.Booking.CartShare = cartShare
	report, err := bench.Run(t.Context(), bench.Options{
		Cluster: cluster.GetFile(), Workload: load, Routing: routing, Progress: io.Discard, MaxConnections: 4,
		HistoryLimit: bench.DefaultHistoryLimit, ReplyTimeout: bench.DefaultReplyTimeout, RecoveryTimeout: bench.DefaultRecoveryTimeout,
	})
	testutil.RequireNoError(t, err)
	if report.Checks.Verdict != history.VerdictPassed || report.Overall.Errors.NotSent > 0 || !strings.HasPrefix(report.Routing, expectedRouting) {
		t.Fatalf("expected passed checks, no unsent request and the routing %q:\n%s", expectedRouting, report.FormatText(false))
	}
	return report
}

func TestBenchmarkRoutesAsStockClients(t *testing.T) {
	t.Parallel()
	t.Run("owners", func(t *testing.T) {
		t.Parallel()
		cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2, ShardTopology: config.ShardTopologyOwners})
		// A replica that the machine stalls forwards its clients' commands to another site.
		testutil.WaitUntil(t, "a run has no forwarded operation", func() bool {
			return runBenchmark(t, cluster, bench.RoutingTopology, 0, "topology: the owners").Cluster.ForwardedCount == 0
		})
		// A cart at a shard address would get -CROSSSLOT, which is a wrong answer.
		if report := runBenchmark(t, cluster, bench.RoutingTopology, 0.5, "topology: the owners"); report.Overall.Latency["granted_carts"].Count == 0 {
			t.Errorf("the run granted no cart:\n%s", report.FormatText(false))
		}
	})
	t.Run("one master", func(t *testing.T) {
		t.Parallel()
		cluster := clustertest.Start(t, localcluster.Options{NodesPerSite: 2})
		if report := runBenchmark(t, cluster, bench.RoutingTopology, 0, "topology: one master"); report.Cluster.ForwardedCount == 0 {
			t.Error("the nodes forwarded no operation, expected about half")
		}
	})
}
