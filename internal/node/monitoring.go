package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/metrics"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/storage/wal"
)

const (
	methodStatus rpc.Method = "status"
	methodReport rpc.Method = "report"
	methodTrace  rpc.Method = "trace"
)

// setUpMonitoring assembles the status, the status page and the metrics.
func (n *node) setUpMonitoring() {
	source := reportSource{n}
	n.addTask(n.reporter.RunSampler)
	rpc.AddMethod(n.calls, methodStatus, n.reporter.DescribePartition)
	rpc.AddMethod(n.calls, methodReport, n.reporter.BuildReport)
	rpc.AddMethod(n.calls, methodTrace, n.reporter.TraceScheme)
	n.addRoutes(n.reporter.ListRoutes()...)
	n.metrics.MustRegister(&metrics.Collector{
		GetView: source.GetView, GetMachine: n.views.GetMachine, Reporter: n.reporter, Totals: n.metrics.Partitions.Totals, Server: n.server, Monitor: n.monitor,
		GetClockDoubt: source.GetClockDoubt, PubSub: n.pubSub, Router: n.router,
		GetLog: func() *wal.Log { return n.storage.Log }, DataDirectory: n.storage.Path, FileSystem: n.storage.GetFileSystem(), Logger: n.logger,
	})
}

// GetStatus implements admin.Node.
func (n *node) GetStatus(ctx context.Context) admin.Status { return n.reporter.GetStatus(ctx) }

// CheckReadiness implements admin.Node.
func (n *node) CheckReadiness() error { return n.reporter.CheckReadiness() }

// reportSource implements report.Node and report.Peers.
type reportSource struct{ *node }

func (s reportSource) GetView() report.View {
	v := s.views.Load()
	return report.View{
		Self: s.self, Membership: v.Membership, Cluster: v.Cluster, Placement: v.Placement, Partitions: v.Partitions, IsDraining: s.isDraining(),
		IsJoining: func(id placement.PartitionID) bool {
			assignment := v.Replicas[id].Assignment
			return assignment.State == membership.StateBootstrap || assignment.IsMoving(v.Cluster.GetSite(s.self))
		},
	}
}

func (s reportSource) GetComparisonStatus(id placement.PartitionID) admin.ComparisonStatus {
	return s.comparator.GetComparisonStatus(id)
}

func (s reportSource) GetClockDoubt() string { return string(s.clockChecker.GetDoubt()) }

func (s reportSource) HasServingRoute() bool { return s.router.HasServingRoute() }

func (s reportSource) GetSlotTable() slotmap.Table { return s.router.GetSlotTable() }

func (s reportSource) CountRefusals() (count uint64) {
	for index := range s.server.Refusals {
		count += s.server.Refusals[index].Load()
	}
	return count
}

func (s reportSource) FetchStatus(ctx context.Context, target config.NodeID, id placement.PartitionID) (admin.PartitionStatus, error) {
	return rpc.CallNode[admin.PartitionStatus](ctx, s.calls, target, methodStatus, id)
}

func (s reportSource) FetchReport(ctx context.Context, name string) (statuspage.Report, error) {
	return rpc.CallNamedNode[statuspage.Report](ctx, s.calls, name, methodReport, struct{}{})
}

func (s reportSource) FetchTrace(ctx context.Context, name string, id placement.PartitionID) (statuspage.SchemeTrace, error) {
	return rpc.CallNamedNode[statuspage.SchemeTrace](ctx, s.calls, name, methodTrace, id)
}

func (s reportSource) TryReplicas(id placement.PartitionID, attempt func(config.NodeID) (admin.PartitionStatus, error)) (admin.PartitionStatus, error) {
	return rpc.TryReplicas(s.calls, id, attempt)
}
