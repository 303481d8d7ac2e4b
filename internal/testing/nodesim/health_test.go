//go:build linux

package nodesim

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// healthReports holds everything that one node tells an operator.
type healthReports struct {
	status      admin.Status
	overview    statuspage.Overview
	metrics     map[string]float64
	clusterInfo string
}

func (p procedure) getHealthReports(m *Machine) (reports healthReports) {
	p.t.Helper()
	var err error
	ctx, client := p.t.Context(), m.GetAdminClient()
	reports.status, err = client.GetStatus(ctx)
	testutil.RequireNoError(p.t, err)
	testutil.RequireNoError(p.t, client.Call(ctx, http.MethodGet, "/overview", nil, &reports.overview))
	reports.metrics, err = client.GetMetrics(ctx)
	testutil.RequireNoError(p.t, err)
	reports.clusterInfo = p.runCommand(m, "CLUSTER", "INFO")
	return reports
}

// expectStoppedPartitions checks the first node's reports on two partitions, and the operands of OnetripPartitionDown.
func (p procedure) expectStoppedPartitions(stoppedCount int) healthReports {
	p.t.Helper()
	time.Sleep(2 * settlingDuration)
	reports := p.getHealthReports(p.Sites[0][0])
	if err := reports.status.Check(); (err == nil) != (stoppedCount == 0) {
		p.t.Errorf("with %d stopped partitions the check of the status returned %v", stoppedCount, err)
	}
	failedSlots := fmt.Sprintf("cluster_slots_fail:%d\r\n", stoppedCount*slotmap.SlotCount/2)
	if strings.Contains(reports.clusterInfo, "cluster_state:ok") != (stoppedCount == 0) || !strings.Contains(reports.clusterInfo, failedSlots) {
		p.t.Errorf("with %d stopped partitions CLUSTER INFO is %q", stoppedCount, reports.clusterInfo)
	}
	uncoordinatedCount := reports.metrics["onetrip_cluster_partitions"]
	for _, m := range slices.Concat(p.Sites...) {
		if m.IsRunning() {
			metrics, err := m.GetAdminClient().GetMetrics(p.t.Context())
			testutil.RequireNoError(p.t, err)
			uncoordinatedCount -= metrics["onetrip_coordinated_partitions"]
		}
	}
	if uncoordinatedCount != float64(stoppedCount) {
		p.t.Errorf("the metrics show %v partitions without a coordinator; expected %d", uncoordinatedCount, stoppedCount)
	}
	return reports
}

func TestReportsShowDeadPartitionAndDeadMajority(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.expectStoppedPartitions(0)
		p.Sites[0][1].Kill()
		p.expectStoppedPartitions(0)
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
		p.expectStoppedPartitions(1)
		p.Sites[1][0].Kill()
		p.Sites[2][0].Kill()
		reports := p.expectStoppedPartitions(2)
		for source, liveCount := range map[string]int{
			"/status": len(reports.status.Partitions[0].LiveSites), "/overview": len(reports.overview.Partitions[0].LiveSites),
			"/metrics": int(reports.metrics["onetrip_live_sites"]),
		} {
			if liveCount != 1 {
				t.Errorf("%s shows %d live sites; expected 1", source, liveCount)
			}
		}
		if slices.Max(slices.Concat(reports.status.RoundTrips...)) > 0 || reports.metrics["onetrip_link_round_trip_seconds"] > 0 {
			t.Errorf("dead sites have round trips: %v in the status, and a sum of %v in the metrics", reports.status.RoundTrips, reports.metrics["onetrip_link_round_trip_seconds"])
		}
	})
}

func TestCutLinkHasNoRoundTripAtAnyNode(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		time.Sleep(settlingDuration)
		for _, isCut := range []bool{true, false} {
			p.ChangeLinks(func(from, to int) bool { return from+to == 1 }, func(condition *simnet.Condition) { condition.IsCut = isCut })
			time.Sleep(3 * settlingDuration)
			for _, m := range slices.Concat(p.Sites...) {
				reports := p.getHealthReports(m)
				for _, matrix := range [][][]float64{reports.status.RoundTrips, reports.overview.RoundTrips} {
					if (matrix[0][1] == 0) != isCut || (matrix[1][0] == 0) != isCut || matrix[0][2] == 0 || matrix[1][2] == 0 {
						t.Errorf("with isCut=%v between sites 0 and 1, %s shows the round trips %v", isCut, m.Name, matrix)
					}
				}
			}
		}
	})
}

func TestCutOffNodeIsNotReadyAndReportsFiniteLag(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m := p.Sites[2][0]
		p.SetPartitioned(true, 2)
		for range 2 { // After the restart, the replica has never been current.
			time.Sleep(2 * settlingDuration)
			p.requireError(m.GetAdminClient().CheckReadiness(t.Context()), "unavailable")
			if lag := p.getHealthReports(m).metrics["onetrip_lag_seconds"]; lag < settlingDuration.Seconds() || lag > 300 {
				t.Errorf("onetrip_lag_seconds is %v; expected about the duration of the cut", lag)
			}
			m.Kill()
			m.Start()
		}
		p.waitForSuccess(m.GetAdminClient().CheckHealth)
	})
}

func TestHealthChecksAreAnsweredWhileDataOpens(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		const openDuration = 10 * time.Second
		m := p.Sites[2][0]
		m.Kill()
		m.SetStoreOpenDuration(openDuration)
		m.Start()
		client, startTime := m.GetAdminClient(), time.Now()
		time.Sleep(time.Second)
		testutil.RequireNoError(t, client.Call(t.Context(), http.MethodGet, "/healthz", nil, nil))
		if elapsed := time.Since(startTime); elapsed >= openDuration {
			t.Fatalf("/healthz answered after %v; expected an answer before the store is open", elapsed)
		}
		p.requireError(client.CheckReadiness(t.Context()), "opening its data")
		testutil.RequireNoError(t, client.CheckHealth(t.Context()))
		if elapsed := time.Since(startTime); elapsed < openDuration {
			t.Errorf("CheckHealth returned after %v; expected it to wait for the store", elapsed)
		}
	})
}
