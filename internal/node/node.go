// Package node assembles one server process: storage, transport, partitions, the client server and the
// admin API.
package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/clock"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/linkfault"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/router"
	"github.com/vurelia/onetrip/internal/server"
	"github.com/vurelia/onetrip/internal/transport"
)

// ErrRepairable is wrapped by the error of Run when the node found damage on its disk. A new process
// sets the damaged files aside and copies the data from its peers.
var ErrRepairable = errors.New("the node must restart to repair its data")

// node is a running server.
type node struct {
	registry
	cluster    *config.Cluster
	self       config.NodeID
	placement  *placement.Map
	access     accessControl
	logger     *slog.Logger
	injector   *linkfault.Injector
	transport  *transport.Transport
	monitor    *clock.Monitor
	storage    *storage
	partitions map[placement.PartitionID]*partition.Partition
	metrics    *metrics
	failures   chan error // holds the first failure; later ones are dropped
	isDraining atomic.Bool
}

// Run serves as the given node of cluster until ctx ends or the node fails. After a failure the
// process must exit, because goroutines of the node may still be running.
func Run(ctx context.Context, cluster *config.Cluster, self config.NodeID, logger *slog.Logger) error {
	n := &node{cluster: cluster, self: self, placement: placement.New(cluster), logger: logger, failures: make(chan error, 1)}
	var err error
	if n.injector, err = linkfault.NewInjector(cluster, self); err != nil {
		return err
	}
	own := cluster.Nodes[self]
	if n.access, err = loadAccessControl(cluster, own.Name); err != nil {
		return err
	}
	var listeners [3]net.Listener
	for index, address := range own.GetListenAddresses() {
		if listeners[index], err = new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
			return err
		}
	}
	peers := n.placement.GetPeers(self)
	n.transport = transport.New(transport.Options{
		Cluster: cluster, Self: self, Peers: peers, Injector: n.injector, Logger: logger, Identity: n.access.identity,
	})
	n.monitor = clock.NewMonitor(n.transport, cluster, self, peers, n.injector)
	n.metrics = newMetrics()
	if err := n.openPartitions(); err != nil {
		return err
	}
	n.metrics.register(n)
	if err := n.setUpFeatures(); err != nil {
		return err
	}
	return n.serve(ctx, listeners[0], listeners[1], n.access.wrapListener(listeners[2]))
}

func (n *node) openPartitions() error {
	var err error
	if n.storage, err = openStorage(n.cluster, n.placement, n.self, n.logger, n.reportFailure); err != nil {
		return err
	}
	n.partitions = map[placement.PartitionID]*partition.Partition{}
	for id, opened := range n.storage.partitions {
		n.partitions[id], err = partition.New(n.buildPartitionOptions(id), opened.checkpoint, opened.records)
		if errors.Is(err, replica.ErrIncompleteLog) {
			return errors.Join(ErrRepairable, n.storage.discardLog(err))
		} else if err != nil {
			return err
		}
		opened.records = nil
	}
	return nil
}

func (n *node) buildPartitionOptions(id placement.PartitionID) partition.Options {
	var frame []byte // Only the log's writer sends.
	return partition.Options{
		ID:        id,
		Site:      n.cluster.GetSite(n.self),
		Cluster:   n.cluster,
		Machine:   n.storage.partitions[id].machine,
		Log:       n.storage.log,
		Monitor:   n.monitor,
		Logger:    n.logger.With("partition", id),
		Metrics:   n.metrics.answers,
		OnFailure: n.reportFailure,
		Send: func(to knowledge.Site, message []byte) {
			frame = append(binary.LittleEndian.AppendUint16(frame[:0], uint16(id)), message...)
			n.metrics.sentBytes.Add(float64(len(frame)))
			n.transport.Send(n.placement.GetNode(id, to), transport.ChannelReplica, frame)
		},
		FetchSnapshot: func(ctx context.Context, sources knowledge.SiteSet) (*machine.Staged, error) {
			return n.fetchSnapshot(ctx, id, sources)
		},
	}
}

// receiveReplicaFrame passes a frame, a partition number and a message, to that partition.
func (n *node) receiveReplicaFrame(from config.NodeID, frame []byte) {
	err := errors.New("the sender has a different placement of partitions")
	if len(frame) >= 2 {
		id, site := placement.PartitionID(binary.LittleEndian.Uint16(frame)), n.cluster.GetSite(from)
		if target := n.partitions[id]; target != nil && n.placement.GetNode(id, site) == from {
			err = target.Receive(site, frame[2:])
		}
	}
	if err != nil {
		n.logger.Error("dropped a replica message", "from", n.cluster.Nodes[from].Name, "error", err)
	}
}

func (n *node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

func (n *node) serve(stopRequest context.Context, peerListener, clientListener, adminListener net.Listener) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stopRequest))
	defer cancel()
	locals := map[placement.PartitionID]router.Local{}
	for id, local := range n.partitions {
		locals[id] = local
	}
	commandRouter := router.New(router.Options{
		Cluster: n.cluster, Placement: n.placement, Self: n.self, Transport: n.transport, Monitor: n.monitor, Locals: locals,
	})
	n.transport.Handle(transport.ChannelReplica, n.receiveReplicaFrame)
	n.transport.HandleStream(func(_ config.NodeID, connection net.Conn) { n.serveCall(ctx, connection) })
	clientServer := server.New(server.Options{
		Backend: commandRouter, Cluster: n.cluster, Placement: n.placement, Self: n.self, Logger: n.logger,
		TLS: n.access.serverTLS, Users: n.access.users,
	})
	adminServer := n.newAdminServer()

	var running sync.WaitGroup
	running.Go(func() { n.monitor.Run(ctx) })
	running.Go(func() { commandRouter.Run(ctx) })
	for _, task := range n.tasks {
		running.Go(func() { task(ctx) })
	}
	for _, local := range n.partitions {
		running.Go(func() { local.Run(ctx) })
	}
	go func() { n.reportFailure(fmt.Errorf("peer listener: %w", n.transport.Serve(peerListener))) }()
	go func() { n.reportFailure(fmt.Errorf("client listener: %w", clientServer.Serve(clientListener))) }()
	go func() { n.reportFailure(fmt.Errorf("admin listener: %w", adminServer.Serve(adminListener))) }()
	n.logger.Info("listening", "client_address", clientListener.Addr(), "admin_address", adminListener.Addr(), "partition_count", len(n.partitions))

	select {
	case err := <-n.failures:
		return classifyFailure(err)
	case <-stopRequest.Done():
	}
	n.drain(ctx, commandRouter, clientServer)
	cancel()
	err := errors.Join(clientServer.Close(), adminServer.Close())
	running.Wait()
	return errors.Join(err, n.transport.Close(), n.storage.close())
}

// IsReady reports whether every partition of the node serves.
func (n *node) IsReady() bool {
	for _, local := range n.partitions {
		if !local.IsServing() {
			return false
		}
	}
	return !n.isDraining.Load()
}

// ReloadFaults reads the fault file again.
func (n *node) ReloadFaults() error {
	if n.injector == nil {
		return fmt.Errorf("%w: fault injection is off in the configuration", admin.ErrInvalid)
	}
	return n.injector.Reload()
}
