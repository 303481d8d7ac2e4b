package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/clockstep"
	"github.com/vurelia/onetrip/internal/admin/comparison"
	"github.com/vurelia/onetrip/internal/admin/disktrust"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/admin/schemeswitch"
	"github.com/vurelia/onetrip/internal/admin/stopcheck"
	"github.com/vurelia/onetrip/internal/backup/dataserver"
	"github.com/vurelia/onetrip/internal/backup/pacing"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/bootstrap"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/migrator"
	"github.com/vurelia/onetrip/internal/cluster/rebalance"
	"github.com/vurelia/onetrip/internal/cluster/reconfiguration"
	"github.com/vurelia/onetrip/internal/cluster/redundancy"
	"github.com/vurelia/onetrip/internal/cluster/slothints"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/logtransfer"
)

// registry is what the node's features add to it before it serves.
type registry struct {
	routes []admin.Route
	// tasks run in goroutines of their own once the replicas are open, and return when their context ends.
	tasks []func(context.Context)
}

func (r *registry) addRoutes(routes ...admin.Route)    { r.routes = append(r.routes, routes...) }
func (r *registry) addTask(task func(context.Context)) { r.tasks = append(r.tasks, task) }

// createFeatures creates each feature after those that it uses.
func (n *node) createFeatures() {
	n.reporter = report.New(reportSource{n}, reportSource{n}, n.monitor, n.metrics.Partitions.Totals)
	n.replicas = replicaset.New(replicaset.Dependencies{
		WrapMachine: n.host.WrapMachine, Self: n.self, Logger: n.logger, Transport: n.transport, Monitor: n.monitor, Router: n.router,
		Storage: n.storage, Metrics: n.metrics, Views: n.views, Calls: n.calls,
		RequestMembership: func(peer config.NodeID) { n.agreement.RequestMembership(peer) },
		ReportFailure:     n.reportFailure,
	})
	n.agreement = agreement.New(agreement.Dependencies{
		Vote: n.vote, Self: n.self, Logger: n.logger, Injector: n.injector, Transport: n.transport, Monitor: n.monitor, Router: n.router,
		Storage: n.storage, Views: n.views, Calls: n.calls, Replicas: n.replicas, IsDraining: n.isDraining,
		RepeatDrain: func(ctx context.Context, ballot *agreement.BallotRun, next *membership.Membership) error {
			return n.coordinator.RepeatDrain(ctx, ballot, next)
		},
	})
	n.stopChecker = stopcheck.New(stopcheck.Dependencies{Self: n.self, Calls: n.calls, Agreement: n.agreement})
	n.logTransfers = logtransfer.New(logtransfer.Dependencies{
		Self: n.self, Logger: n.logger, Storage: n.storage, Views: n.views, Calls: n.calls, Replicas: n.replicas,
	})
	n.slotOwners = slotowner.New(slotowner.Dependencies{Calls: n.calls})
	n.migrator = migrator.New(migrator.Dependencies{Logger: n.logger, Monitor: n.monitor, Router: n.router, Views: n.views, Calls: n.calls})
	n.slotHints = slothints.New(slothints.Dependencies{
		Self: n.self, Router: n.router, Server: n.server, Views: n.views, Calls: n.calls, Migrator: n.migrator,
	})
	n.rebalancer = rebalance.New(rebalance.Dependencies{Router: n.router, Views: n.views, Calls: n.calls, SlotOwners: n.slotOwners, SlotHints: n.slotHints})
	n.clockSteps = clockstep.New(clockstep.Dependencies{
		Logger: n.logger, Monitor: n.monitor, Router: n.router, Storage: n.storage, Views: n.views, Calls: n.calls, ReportFailure: n.reportFailure,
	})
	n.bootstrapper = bootstrap.New(bootstrap.Dependencies{Reporter: n.reporter, Views: n.views, Calls: n.calls, Agreement: n.agreement})
	n.coordinator = reconfiguration.New(reconfiguration.Dependencies{
		Self: n.self, Logger: n.logger, Transport: n.transport, Monitor: n.monitor, Reporter: n.reporter, Views: n.views, Calls: n.calls,
		Agreement: n.agreement, SlotOwners: n.slotOwners, Rebalancer: n.rebalancer, Bootstrapper: n.bootstrapper,
	})
	scanLimiter := pacing.NewScanLimiter()
	n.comparator = comparison.New(comparison.Dependencies{
		Logger: n.logger, Monitor: n.monitor, Storage: n.storage, Metrics: n.metrics, Reporter: n.reporter, ScanLimiter: scanLimiter,
		Views: n.views, Calls: n.calls, Agreement: n.agreement,
	})
	n.dataServer = dataserver.New(dataserver.Dependencies{
		Self: n.self, Logger: n.logger, Monitor: n.monitor, Router: n.router, ScanLimiter: scanLimiter, Views: n.views, Calls: n.calls,
		Replicas: n.replicas, SlotOwners: n.slotOwners, Bootstrapper: n.bootstrapper,
	})
	n.diskTrust = disktrust.New(disktrust.Dependencies{
		Self: n.self, Logger: n.logger, Storage: n.storage, Views: n.views, Replicas: n.replicas, Agreement: n.agreement,
	})
	n.schemeSwitch = schemeswitch.New(schemeswitch.Dependencies{Views: n.views, Calls: n.calls, Agreement: n.agreement})
}

// setUpFeatures runs before any listener accepts a connection.
func (n *node) setUpFeatures() {
	n.tasks = append(n.tasks, n.access.BuildReloadTasks(n.metrics, n.logger)...)
	n.addRoutes(n.rebalancer.ListRoutes()...)
	n.addTask(n.serveShardAddress)
	n.addRoutes(n.agreement.ListRoutes()...)
	n.addRoutes(n.coordinator.ListRoutes()...)
	n.addTask(n.replicas.RetryDeletions)
	n.addRoutes(admin.NewDataRoutes(n.dataServer)...)
	n.addTask(n.comparator.RunComparisons)
	n.addTask(n.dataServer.CheckUnknownRestores)
	n.setUpMonitoring()
	redundancy.RegisterMethods(n.calls, n.reporter)
	n.addRoutes(n.stopChecker.ListRoutes()...)
	n.addRoutes(n.diskTrust.ListRoutes()...)
	n.addTask(n.diskTrust.UnmarkCaughtUpCopy)
	n.addRoutes(n.clockSteps.ListRoutes()...)
	n.addTask(n.clockSteps.RecordClockSteps)
}
