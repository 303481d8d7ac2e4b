// Package node assembles one server process: it creates the parts and features, starts them in order, and drains them.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/admin/metrics"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/redundancy"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/frontend/feedsource"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/frontend/server"
	"github.com/vurelia/onetrip/internal/network/accesscontrol"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/clockcheck"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

// node is a running server.
type node struct {
	features
	self            config.NodeID
	host            Host
	access          accesscontrol.Credentials
	logger          *slog.Logger
	injector        *linkfault.Injector
	transport       *transport.Transport
	monitor         *clock.Monitor
	clockChecker    *clockcheck.Checker
	router          *router.Router
	auditLog        *audit.Log
	server          *server.Server
	feeds           *feedsource.Service
	pubSub          *pubsub.Hub
	storage         *datadir.Directory
	vote            *agreement.StoredVote
	metrics         *metrics.Registry
	firstFailure    chan error // later ones are dropped
	hasDrainStarted atomic.Bool
	views           *view.Holder
	calls           *rpc.Endpoint
}

// Run serves as the given node of cluster until ctx ends or the node fails. After a failure the
// process must exit, because goroutines of the node may still be running. collectors are added to its metrics.
func Run(ctx context.Context, host Host, cluster *config.Cluster, self config.NodeID, logger *slog.Logger, collectors ...prometheus.Collector) error {
	own := cluster.Nodes[self]
	access, err := accesscontrol.LoadCredentials(cluster, own.Name)
	if err != nil {
		return err
	}
	var listeners [3]net.Listener
	listenConfigs := [len(listeners)]net.ListenConfig{transport.NewListenConfig()} // peer, client and admin
	for index, address := range own.GetListenAddresses() {
		if listeners[index], err = host.openListener(ctx, listenConfigs[index], address); err != nil {
			return err
		}
	}
	adminServer := startAdminServer(listeners[2], access, logger)
	defer func() { _ = adminServer.Close() }()
	host.Memory = host.selectMemory(logger)
	n, err := openNode(host, cluster, self, access, logger)
	if err != nil {
		return err
	}
	defer n.auditLog.WriteSummary()
	n.metrics.MustRegister(collectors...)
	return n.serveListeners(ctx, listeners[0], listeners[1], adminServer)
}

// openNode returns a node that is ready for serveListeners.
func openNode(host Host, cluster *config.Cluster, self config.NodeID, access accesscontrol.Credentials, logger *slog.Logger) (_ *node, err error) {
	views := &view.Holder{Self: self, ClusterVersion: cmp.Or(host.ClusterVersion, new(version.Active)), ClusterVersions: host.ClusterVersions}
	n := &node{self: self, views: views, host: host, access: access, logger: logger, metrics: metrics.NewRegistry(!host.OmitsProcessMetrics), firstFailure: make(chan error, 1)}
	n.auditLog = audit.New(cmp.Or(host.AuditLogger, logger))
	options := datadir.Options{FileSystem: host.FileSystem, Memory: host.Memory, Logger: logger, OnFailure: n.reportFailure, ClusterVersion: views.ClusterVersion}
	options.CheckRedundancy = func(ids []placement.PartitionID) error { return redundancy.CheckPartitions(n.calls, ids) }
	if n.storage, err = datadir.Open(cluster, self, options); err != nil {
		return nil, err
	}
	if err := n.runUntilFailure(func() error { return n.assembleParts(cluster) }); err != nil {
		return nil, err
	}
	n.setUpFeatures()
	return n, nil
}

// assembleParts creates all parts but the replicas, for the stored membership, or else for the one that file describes.
func (n *node) assembleParts(file *config.Cluster) (err error) {
	current, acceptor, loadError := n.storage.LoadMembership()
	if loadError != nil && !errors.Is(loadError, diskfile.ErrUnreadable) {
		return loadError
	}
	if current == nil {
		current = membership.New(file, 0)
	}
	if err := errors.Join(agreement.CheckMembership(current, file, n.self), upgrade.CheckStoredVersion(n.storage, current, n.views.GetBuild().Range)); err != nil {
		return errors.Join(err, n.storage.Close())
	}
	cluster, layout := current.ResolveAtStart(file, n.self)
	peers := layout.GetPeers(n.self)
	if n.injector, err = linkfault.NewInjector(cluster, n.self); err != nil {
		return err
	}
	n.transport = transport.New(transport.Options{
		Cluster: cluster, Self: n.self, Peers: peers, Injector: n.injector, Logger: n.logger, Identity: n.access.Identity, DialAddress: n.host.Dial,
	})
	n.transport.SetBootstrap(transport.BootstrapID(current.Bootstrap))
	n.calls = rpc.New(rpc.Dependencies{Self: n.self, Logger: n.logger, Transport: n.transport, Views: n.views})
	n.views.Store(&view.View{Membership: current, Cluster: cluster, Placement: layout})
	if n.vote, err = agreement.OpenStoredVote(n.storage, current, acceptor); err != nil {
		return err
	}
	if loadError != nil {
		if err := n.checkMembershipRedundancy(loadError); err != nil {
			return err
		}
	}
	n.monitor = clock.NewMonitor(n.transport, cluster, n.self, peers, n.injector)
	n.calls.Monitor = n.monitor
	if err := n.setUpClockFiles(); err != nil {
		return err
	}
	n.setUpClockChecker(cluster)
	n.router = router.New(router.Options{
		Cluster: cluster, Placement: layout, Self: n.self, Transport: n.transport, Monitor: n.monitor, ReadListing: n.readListing,
		RecordDetour: n.metrics.Partitions.Totals.RecordDetour, ClusterVersion: n.views.ClusterVersion,
	})
	n.feeds = feedsource.New(feedsource.Dependencies{
		Monitor: n.monitor, Router: n.router, Views: n.views, Calls: n.calls, IsDraining: n.isDraining,
		GetSlotOwners: func(ctx context.Context) (slotowner.Owners, error) { return n.slotOwners.GetSlotOwners(ctx) },
	})
	n.pubSub = pubsub.New(n.feeds, n.logger)
	n.server = server.New(server.Options{
		Backend: backend{n.router, n}, ProbeSite: func() bool { return n.slotHints.ProbeSite() }, Cluster: cluster, Placement: layout, Self: n.self, Logger: n.logger,
		TLS: n.access.ServerTLS, Users: n.access.Users, StoredLengths: n.storage.Cache.GetLengthTable(), CountUnavailableSlots: n.router.CountUnavailableSlots,
		CountKeys: n.router.CountKeys, Waiters: &n.storage.Waiters, PubSub: n.pubSub, Audit: n.auditLog, ClusterVersion: n.views.ClusterVersion,
	})
	return nil
}

func (n *node) serveListeners(stopRequest context.Context, peerListener, clientListener net.Listener, adminServer adminServer) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stopRequest))
	defer cancel()
	context.AfterFunc(ctx, n.pubSub.Close)
	n.transport.Handle(transport.ChannelReplica, n.replicas.ReceiveReplicaFrame)
	n.transport.Handle(transport.ChannelExchange, n.replicas.ReceiveExchangeFrame)
	n.transport.HandleStream(func(_ config.NodeID, connection net.Conn) { n.calls.ServeCall(ctx, connection) })

	var running sync.WaitGroup
	for _, task := range n.reloadTasks {
		running.Go(func() { task(ctx) })
	}
	running.Go(func() { n.monitor.Run(ctx) })
	running.Go(func() { n.router.Run(ctx) })
	running.Go(func() { n.slotHints.MaintainSlots(ctx) })
	running.Go(func() { n.agreement.FollowMembership(ctx) })
	running.Go(func() { n.upgrader.ConfirmVersion(ctx) })
	go func() { n.reportFailure(fmt.Errorf("peer listener: %w", n.transport.Serve(peerListener))) }()
	go func() {
		if err := n.server.Serve(clientListener); err != nil { // It returns nil at a drain.
			n.reportFailure(fmt.Errorf("client listener: %w", err))
		}
	}()
	closeParts := func() error {
		running.Wait()
		return errors.Join(n.replicas.Close(), n.transport.Close(), n.storage.Close())
	}
	if err := n.leaveEarlierRelease(stopRequest, adminServer.gate); errors.Is(err, context.Canceled) {
		cancel()
		return errors.Join(n.server.Close(), closeParts())
	} else if err != nil {
		return err
	}
	// Clients are routed to other sites meanwhile.
	openErrors := make(chan error, 1)
	go func() { openErrors <- n.runUntilFailure(n.replicas.OpenReplicas) }()
	select {
	case err := <-openErrors:
		if err != nil {
			return err
		}
	case <-stopRequest.Done():
		n.drainNode(ctx)
		cancel()
		if err := errors.Join(n.server.Close(), adminServer.Close(), <-openErrors); err != nil {
			return err
		}
		return closeParts()
	}
	for _, task := range n.tasks {
		running.Go(func() { task(ctx) })
	}
	adminServer.gate.SetHandler(n.newAdminHandler())
	go func() { n.reportFailure(fmt.Errorf("admin listener: %w", <-adminServer.result)) }()
	n.logger.Info("listening", "client_address", clientListener.Addr().String(), "admin_address", adminServer.address.String(), "partition_count", len(n.views.GetPartitions()))

	select {
	case err := <-n.firstFailure:
		return classifyFailure(err)
	case <-stopRequest.Done():
	}
	n.drainNode(ctx)
	cancel()
	return errors.Join(n.server.Close(), adminServer.Close(), closeParts())
}

// checkMembershipRedundancy returns cause, the error of an unreadable membership file, unless the peers serve every
// partition of this node without it.
func (n *node) checkMembershipRedundancy(cause error) error {
	ids, err := n.storage.ListPartitions()
	if err = errors.Join(err, n.storage.CheckRedundancy(ids)); err != nil {
		return errors.Join(cause, err)
	}
	n.logger.Warn("ignoring an unreadable membership file", "error", cause)
	return nil
}
