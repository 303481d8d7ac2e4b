// Package report describes a running node to operators. It reads the node's replicas, calls the other nodes, and passes
// both to package health.
package report

import (
	"context"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition"
)

// View is the state of a node under one membership.
type View struct {
	Self       config.NodeID
	Membership *membership.Membership
	Cluster    *config.Cluster
	Placement  *placement.Map
	// Partitions are the replicas that run on the node.
	Partitions map[placement.PartitionID]*partition.Partition
	// IsJoining reports whether one of Partitions is being bootstrapped or moved, and so need not serve.
	IsJoining  func(placement.PartitionID) bool
	IsDraining bool
}

// Clock is the part of clock.Monitor that a Reporter reads.
type Clock interface {
	Now() order.Timestamp
	GetPendingStep() time.Duration
	IsSynchronized() bool
	GetWallClockError() time.Duration
	GetCurrentRoundTrips() (matrix, jitter [][]time.Duration)
}

// Node is the process that a Reporter describes.
type Node interface {
	GetView() View
	GetComparisonStatus(placement.PartitionID) admin.ComparisonStatus
	HasServingRoute() bool
	// GetSlotTable returns the hints of the router.
	GetSlotTable() slotmap.Table
	// GetClockDoubt returns health.NodeReport.ClockDoubt.
	GetClockDoubt() string
	// CountRefusals returns the number of availability errors that clients were sent.
	CountRefusals() uint64
}

// Peers calls the Reporter of any node, this one included.
type Peers interface {
	// FetchStatus calls DescribePartition, FetchReport calls BuildReport, and FetchTrace calls TraceScheme.
	FetchStatus(ctx context.Context, node config.NodeID, id placement.PartitionID) (admin.PartitionStatus, error)
	FetchReport(ctx context.Context, node string) (statuspage.Report, error)
	FetchTrace(ctx context.Context, node string, id placement.PartitionID) (statuspage.SchemeTrace, error)
	// TryReplicas calls attempt for the node of each replica of a partition, until it succeeds.
	TryReplicas(id placement.PartitionID, attempt func(config.NodeID) (admin.PartitionStatus, error)) (admin.PartitionStatus, error)
}

// Reporter is safe for concurrent use.
type Reporter struct {
	node   Node
	peers  Peers
	clock  Clock
	totals *telemetry.Totals
	window telemetry.Window
	poller statuspage.Poller

	baselineMutex sync.Mutex
	baseline      health.Baseline
}

// New returns the Reporter of node, whose operations totals counts.
func New(node Node, peers Peers, clock Clock, totals *telemetry.Totals) *Reporter {
	return &Reporter{node: node, peers: peers, clock: clock, totals: totals, poller: statuspage.Poller{FetchReport: peers.FetchReport}}
}

// RunSampler keeps the window of recent activity and the baseline of the links, and ages the hot keys, until ctx ends.
func (r *Reporter) RunSampler(ctx context.Context) {
	ticker, startTime := time.NewTicker(telemetry.DecayInterval), time.Now()
	defer ticker.Stop()
	for {
		r.window.AddPoint(time.Now(), r.totals.GetCounts(), r.node.CountRefusals())
		r.totals.HotKeys.DecayCounts()
		r.totals.HotTags.StartInterval()
		roundTrips, _ := r.clock.GetCurrentRoundTrips()
		r.baselineMutex.Lock()
		r.baseline.AddSample(time.Since(startTime), convertMatrix(roundTrips))
		r.baselineMutex.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (r *Reporter) getDelays() health.Delays {
	roundTrips, jitter := r.clock.GetCurrentRoundTrips()
	r.baselineMutex.Lock()
	defer r.baselineMutex.Unlock()
	return health.Delays{RoundTrips: convertMatrix(roundTrips), Jitter: convertMatrix(jitter), Baseline: r.baseline.GetRoundTrips(len(roundTrips))}
}

func convertMatrix(durations [][]time.Duration) [][]float64 {
	matrix := make([][]float64, len(durations))
	for site, row := range durations {
		for _, duration := range row {
			matrix[site] = append(matrix[site], convertToMilliseconds(duration))
		}
	}
	return matrix
}

// convertToMilliseconds rounds duration to 0.1 ms.
func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond)) / float64(time.Millisecond)
}
