package node

import (
	"context"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/clockstep"
	"github.com/vurelia/onetrip/internal/admin/comparison"
	"github.com/vurelia/onetrip/internal/admin/disktrust"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/admin/schemeswitch"
	"github.com/vurelia/onetrip/internal/admin/stopcheck"
	"github.com/vurelia/onetrip/internal/admin/writepause"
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
	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/storage/logtransfer"
)

// features has those features that the node or another feature calls, and what all of them add before the node serves.
type features struct {
	reporter     *report.Reporter
	replicas     *replicaset.Set
	agreement    *agreement.Service
	upgrader     *upgrade.Service
	bootstrapper *bootstrap.Service
	slotOwners   *slotowner.Reader
	dataServer   *dataserver.Server
	slotHints    *slothints.Service
	rebalancer   *rebalance.Planner
	coordinator  *reconfiguration.Coordinator
	comparator   *comparison.Comparator
	schemeSwitch *schemeswitch.Service

	routes []admin.Route
	// tasks run in goroutines of their own once the replicas are open, and return when their context ends.
	tasks []func(context.Context)
	// reloadTasks are tasks that start before the node serves any client.
	reloadTasks []func(context.Context)
}

func (f *features) addRoutes(routes ...admin.Route)    { f.routes = append(f.routes, routes...) }
func (f *features) addTask(task func(context.Context)) { f.tasks = append(f.tasks, task) }

// setUpFeatures creates each feature after those that it uses; a closure refers to a later one. It runs before any
// listener accepts a connection.
func (n *node) setUpFeatures() {
	n.reloadTasks = n.access.BuildReloadTasks(n.metrics, n.logger, n.auditLog)
	n.reporter = report.New(reportSource{n}, reportSource{n}, n.monitor, n.metrics.Partitions.Totals)
	n.setUpSlots()
	n.setUpMembership()
	n.setUpBackup()
	n.setUpMonitoring()
	n.setUpOperatorCommands()
}

func (n *node) setUpSlots() {
	n.slotOwners = slotowner.New(slotowner.Dependencies{Calls: n.calls})
	slotMigrator := migrator.New(migrator.Dependencies{
		Logger: n.logger, Monitor: n.monitor, Router: n.router, Views: n.views, Calls: n.calls, TokenRetention: n.views.GetCluster().TokenRetention,
	})
	n.slotHints = slothints.New(slothints.Dependencies{
		Self: n.self, Router: n.router, Server: n.server, Views: n.views, Calls: n.calls, Migrator: slotMigrator,
	})
	n.rebalancer = rebalance.New(rebalance.Dependencies{Router: n.router, Views: n.views, Calls: n.calls, SlotOwners: n.slotOwners, SlotHints: n.slotHints})
	n.addRoutes(n.rebalancer.ListRoutes()...)
	n.addTask(n.serveShardAddress)
}

func (n *node) setUpMembership() {
	n.replicas = replicaset.New(replicaset.Dependencies{
		WrapMachine: n.host.WrapMachine, Self: n.self, Logger: n.logger, Transport: n.transport, Monitor: n.monitor, Router: n.router,
		Storage: n.storage, Metrics: n.metrics, Views: n.views, Calls: n.calls, ReadClockBounds: n.clockChecker.ReadBounds,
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
	n.upgrader = upgrade.New(upgrade.Dependencies{Logger: n.logger, Storage: n.storage, Views: n.views, Calls: n.calls, Replicas: n.replicas, Agreement: n.agreement})
	n.bootstrapper = bootstrap.New(bootstrap.Dependencies{Reporter: n.reporter, Views: n.views, Calls: n.calls, Agreement: n.agreement, Upgrader: n.upgrader})
	n.coordinator = reconfiguration.New(reconfiguration.Dependencies{
		Changes: n.storage.Changes,
		Self:    n.self, Logger: n.logger, Transport: n.transport, Monitor: n.monitor, Reporter: n.reporter, Views: n.views, Calls: n.calls,
		Agreement: n.agreement, SlotOwners: n.slotOwners, Rebalancer: n.rebalancer, Bootstrapper: n.bootstrapper,
	})
	logtransfer.New(logtransfer.Dependencies{
		Self: n.self, Logger: n.logger, Storage: n.storage, Views: n.views, Calls: n.calls, Replicas: n.replicas,
	})
	redundancy.RegisterMethods(n.calls, n.reporter)
	n.addRoutes(n.agreement.ListRoutes()...)
	n.addRoutes(n.coordinator.ListRoutes()...)
	n.addRoutes(n.upgrader.ListRoutes()...)
	n.addTask(n.replicas.RetryDeletions)
	n.addTask(n.replicas.RepairMalformedStores)
}

func (n *node) setUpBackup() {
	scanLimiter := pacing.NewScanLimiter()
	n.comparator = comparison.New(comparison.Dependencies{
		Logger: n.logger, Monitor: n.monitor, Storage: n.storage, Metrics: n.metrics, Reporter: n.reporter, ScanLimiter: scanLimiter,
		Views: n.views, Calls: n.calls, Agreement: n.agreement,
	})
	n.dataServer = dataserver.New(dataserver.Dependencies{
		Self: n.self, Logger: n.logger, Monitor: n.monitor, Router: n.router, ScanLimiter: scanLimiter, Views: n.views, Calls: n.calls,
		Replicas: n.replicas, Changes: n.storage.Changes, SlotOwners: n.slotOwners, Bootstrapper: n.bootstrapper, RequestOpening: n.upgrader.ForceJoin,
	})
	n.addRoutes(admin.NewDataRoutes(n.dataServer)...)
	n.addTask(n.comparator.RunComparisons)
	n.addTask(n.dataServer.CheckUnknownRestores)
}

func (n *node) setUpOperatorCommands() {
	n.schemeSwitch = schemeswitch.New(schemeswitch.Dependencies{Views: n.views, Calls: n.calls, Agreement: n.agreement})
	n.addRoutes(writepause.New(writepause.Dependencies{Views: n.views, Calls: n.calls, SlotOwners: n.slotOwners}).ListRoutes()...)
	stopChecker := stopcheck.New(stopcheck.Dependencies{Self: n.self, Calls: n.calls, Agreement: n.agreement})
	diskTrust := disktrust.New(disktrust.Dependencies{
		Self: n.self, Logger: n.logger, Storage: n.storage, Views: n.views, Replicas: n.replicas, Agreement: n.agreement,
	})
	clockSteps := clockstep.New(clockstep.Dependencies{
		Logger: n.logger, Monitor: n.monitor, Router: n.router, Storage: n.storage, Views: n.views, Calls: n.calls, ReportFailure: n.reportFailure,
	})
	n.addRoutes(slices.Concat(stopChecker.ListRoutes(), diskTrust.ListRoutes(), clockSteps.ListRoutes())...)
	n.addTask(diskTrust.UnmarkCaughtUpCopy)
	n.addTask(clockSteps.RecordClockSteps)
}
