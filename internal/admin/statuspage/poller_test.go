package statuspage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func newLayout(siteCount, nodesPerSite int) health.Layout {
	layout := health.Layout{Nodes: make([][]string, siteCount)}
	for site := range siteCount {
		layout.Sites = append(layout.Sites, fmt.Sprint("site", site))
		for index := range nodesPerSite {
			layout.Nodes[site] = append(layout.Nodes[site], fmt.Sprint(site, "-", index))
		}
	}
	for id := range nodesPerSite {
		placement := health.Placement{ID: id}
		for _, nodes := range layout.Nodes {
			placement.Nodes = append(placement.Nodes, nodes[id])
		}
		layout.Partitions = append(layout.Partitions, placement)
	}
	return layout
}

// newReport describes a serving node with ten writes a second, at 101 ms.
func newReport(node string, siteCount int) Report {
	var site, id int
	allSites := knowledge.NewFullSiteSet(siteCount)
	_, _ = fmt.Sscanf(node, "%d-%d", &site, &id)
	report := Report{
		Activity: telemetry.Activity{Seconds: 5, OneTripWrites: 50},
		NodeReport: health.NodeReport{Replicas: map[int]health.Replica{
			id: {VoterState: health.VoterState{IsServing: true, Connected: allSites}, Epoch: 2, Voters: allSites},
		}},
		HotKeys: []telemetry.HotKey{{Hash: 1, Name: "hot", WriteRate: 1}},
	}
	report.Activity.Milliseconds[telemetry.ClassWrite] = []telemetry.Bucket{{Middle: 101, Count: 50}}
	return report
}

func TestLoadDoesNotDependOnClusterSizeOrViewerCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const siteCount, nodesPerSite, viewerCount = 7, 142, 20
		var callCount atomic.Int64
		poller := Poller{FetchReport: func(_ context.Context, node string) (Report, error) {
			callCount.Add(1)
			return newReport(node, siteCount), nil
		}}
		input := health.Input{Layout: newLayout(siteCount, nodesPerSite)}
		for round := 1; round <= 29; round++ {
			var viewers sync.WaitGroup
			for range viewerCount {
				viewers.Go(func() { poller.GetSummary(t.Context(), input) })
			}
			viewers.Wait()
			if count := callCount.Swap(0); count != siteCount*maxCallsPerSite {
				t.Fatalf("round %d made %d calls; expected %d", round, count, siteCount*maxCallsPerSite)
			}
			summary := poller.GetSummary(t.Context(), input)
			if writes := summary.Sites[3].Latencies["write"]; math.Abs(writes.Rate-10*nodesPerSite) > 0.01 || writes.Median != 101 {
				t.Fatalf("round %d: a site has the writes %+v; expected %d a second at 101 ms", round, writes, 10*nodesPerSite)
			}
			if expected := siteCount * max(0, nodesPerSite-round*maxCallsPerSite); summary.UnpolledNodeCount != expected {
				t.Errorf("round %d left %d nodes unpolled; expected %d", round, summary.UnpolledNodeCount, expected)
			}
			if round == 5 && slices.ContainsFunc(summary.Partitions, func(p health.Partition) bool { return !p.IsServing }) {
				t.Errorf("five rounds did not cover every partition: %+v", summary.Partitions)
			}
			if rate := summary.HotKeys[0].WriteRate; round == 29 && rate != siteCount*nodesPerSite {
				t.Errorf("29 rounds covered %v nodes; expected %d", rate, siteCount*nodesPerSite)
			}
			time.Sleep(2 * time.Second)
		}
		time.Sleep(time.Hour)
		if count := callCount.Load(); count != 0 {
			t.Errorf("%d calls were made with no page open; expected 0", count)
		}
		if rate := poller.GetSummary(t.Context(), input).HotKeys[0].WriteRate; rate != siteCount*maxCallsPerSite {
			t.Errorf("after an hour the summary has the keys of %v nodes; expected those of one round", rate)
		}
	})
}

func TestSummaryToleratesFailedAndOutdatedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poller := Poller{FetchReport: func(ctx context.Context, node string) (Report, error) {
			report := newReport(node, 3)
			switch node {
			case "0-0":
				report.Replicas[0] = health.Replica{Epoch: 3}
			case "1-0":
				report.Replicas[0] = health.Replica{VoterState: report.Replicas[0].VoterState, Epoch: 1}
			case "0-1", "1-1":
				return Report{}, errors.New("connection refused")
			case "2-1":
				<-ctx.Done()
				return Report{}, ctx.Err()
			}
			return report, nil
		}}
		summary := poller.GetSummary(t.Context(), health.Input{Layout: newLayout(3, 2)})
		if first, second := summary.Partitions[0], summary.Partitions[1]; first.Node != "2-0" || second.Node != "" || second.ID != 1 {
			t.Errorf("the partitions are %+v; expected the view of node 2-0, and none", summary.Partitions)
		}
		if site := summary.Sites[2]; !slices.Equal(site.UnreachableNodes, []string{"2-1"}) || site.Latencies["write"].Rate != 10 {
			t.Errorf("the last site is %+v; expected node 2-1 unreachable, and 10 writes a second", site)
		}
	})
}
