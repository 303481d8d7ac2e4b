//go:build linux

// Package nodesim runs a cluster of whole nodes, from node.Run down, in the simulated time of testing/synctest. It
// replaces only the machines: their cores, clocks, disks and network. The load and its checks are those of package bench.
//
// A process can run one simulation, because libraries keep channels in global pools, and a channel belongs to one
// synctest bubble. docs/testing.md says how far a seed replays a run.
package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

const (
	// localDelay is the one-way delay inside a site, and between a client and any node.
	localDelay = 100 * time.Microsecond
	// defaultJitter makes the order of concurrent messages depend on the seed.
	defaultJitter = 100 * time.Microsecond
	cacheBytes    = 32 << 20

	adminPollInterval = 100 * time.Millisecond
	readinessTimeout  = 30 * time.Second
)

// A node has the address 10.0.SITE.NUMBER.
var clientAddress = netip.AddrFrom4([4]byte{10, 1, 0, 1})

// Cluster is the simulated machines and their network. One goroutine at a time may call its methods.
type Cluster struct {
	// Sites holds the machines of each site of the topology.
	Sites [][]*Machine

	scenario      Scenario
	network       *simnet.Network
	clients       *simnet.Host
	logger        *slog.Logger
	reportFailure context.CancelCauseFunc
	processes     sync.WaitGroup
	machineCount  int
	loadStart     time.Time
}

func newCluster(scenario Scenario, reportFailure context.CancelCauseFunc) *Cluster {
	command.EnableAccessCheck()
	sites := scenario.Workload.Topology
	c := &Cluster{scenario: scenario, reportFailure: reportFailure, logger: newLogger(scenario.Log, nil), Sites: make([][]*Machine, len(sites.Sites))}
	c.network = simnet.New(scenario.Seed, func(from, to netip.Addr) simnet.Condition {
		condition := simnet.Condition{Delay: localDelay, MaxJitter: defaultJitter}
		if from != clientAddress && to != clientAddress {
			condition.Delay = max(localDelay, sites.RoundTrips[from.As4()[2]][to.As4()[2]]/2)
		}
		return condition
	})
	c.clients = c.network.AddHost(clientAddress, func(int) {})
	for site := range c.Sites {
		for range max(scenario.NodesPerSite, 1) {
			c.AddMachine(site)
		}
	}
	return c
}

// AddMachine adds a machine with an empty disk to a site, and does not start it.
func (c *Cluster) AddMachine(site int) *Machine {
	c.machineCount++
	address, siteName := netip.AddrFrom4([4]byte{10, 0, byte(site), byte(c.machineCount)}), c.scenario.Workload.Topology.Sites[site]
	m := &Machine{
		Node: config.Node{
			Name: fmt.Sprintf("%s-%d", siteName, c.machineCount), Site: siteName, DataDirectory: "/data",
			ClientAddress: address.String() + ":7000", PeerAddress: address.String() + ":7001", AdminAddress: address.String() + ":7002",
		},
		ClusterVersions: c.scenario.ClusterVersions, cluster: c, address: address, random: rand.New(rand.NewPCG(c.scenario.Seed, uint64(c.machineCount))),
		disk: newDisk(vfs.NewCrashableMem()), memory: &diskproof.Memory{}, clocks: hostClocks{time.Now(), new(atomic.Int64), new(atomic.Pointer[time.Time]), new(atomic.Int64)},
	}
	c.Sites[site] = append(c.Sites[site], m)
	return m
}

// ListMachines returns the machines of the given sites, or of all sites if none is given.
func (c *Cluster) ListMachines(sites ...int) (machines []*Machine) {
	for site, members := range c.Sites {
		if len(sites) == 0 || slices.Contains(sites, site) {
			machines = append(machines, members...)
		}
	}
	return machines
}

// GetConfiguration returns a configuration with default settings that lists every machine.
func (c *Cluster) GetConfiguration() *config.Cluster {
	file := &config.Cluster{
		Name: "simulated", Scheme: cmp.Or(c.scenario.Scheme, config.DefaultScheme), CacheBytes: cmp.Or(c.scenario.CacheBytes, cacheBytes), MaxClockError: c.scenario.MaxClockError,
		ChangeRetention: c.scenario.ChangeRetention,
		StatusInterval:  config.DefaultStatusInterval, TokenRetention: cmp.Or(c.scenario.TokenRetention, config.DefaultTokenRetention), StaleReadLimit: config.DefaultStaleReadLimit,
		DrainDelay: c.scenario.DrainDelay,
	}
	for site, name := range c.scenario.Workload.Topology.Sites {
		file.Sites = append(file.Sites, config.Site{Name: name, Weight: c.scenario.Workload.Topology.Weights[site]})
	}
	for _, m := range c.ListMachines() {
		file.Nodes = append(file.Nodes, m.Node)
	}
	return file
}

func (c *Cluster) getCredentials() security.Credentials {
	return security.Credentials{Dialer: c.clients}
}

// ChangeLinks applies change to each link between two sites for which isSelected holds.
func (c *Cluster) ChangeLinks(isSelected func(fromSite, toSite int) bool, change func(*simnet.Condition)) {
	for fromSite, senders := range c.Sites {
		for toSite, receivers := range c.Sites {
			if fromSite == toSite || !isSelected(fromSite, toSite) {
				continue
			}
			for _, sender := range senders {
				for _, receiver := range receivers {
					c.network.ChangeCondition(sender.address, receiver.address, change)
				}
			}
		}
	}
}

// SetPartitioned cuts or restores the links between sites and all others.
func (c *Cluster) SetPartitioned(isCut bool, sites ...int) {
	c.logger.Warn("simulator: set partitioned", "is_cut", isCut, "sites", sites)
	c.ChangeLinks(func(from, to int) bool { return slices.Contains(sites, from) != slices.Contains(sites, to) },
		func(condition *simnet.Condition) { condition.IsCut = isCut })
}

// SleepUntil returns at offset from the start of the load.
func (c *Cluster) SleepUntil(offset time.Duration) { time.Sleep(offset - c.GetOffset()) }

// GetOffset returns the time since the start of the load.
func (c *Cluster) GetOffset() time.Duration { return time.Since(c.loadStart) }

// WaitUntilReady returns once every replica of the running ones among machines serves.
func WaitUntilReady(ctx context.Context, machines ...*Machine) error {
	for _, m := range machines {
		if !m.IsRunning() {
			continue
		}
		if err := retryUntilSuccess(ctx, m.GetAdminClient().CheckReadiness); err != nil {
			return fmt.Errorf("node %s is not ready: %w", m.Name, err)
		}
	}
	return nil
}

// retryUntilSuccess returns the last error of request if it has not succeeded within readinessTimeout.
func retryUntilSuccess(ctx context.Context, request func(context.Context) error) error {
	deadline := time.Now().Add(readinessTimeout)
	for {
		if err := request(ctx); err == nil || time.Now().After(deadline) || timer.SleepFor(ctx, adminPollInterval) != nil {
			return err
		}
	}
}

func (c *Cluster) bootstrapCluster(ctx context.Context) error {
	machines := c.ListMachines()
	for _, m := range machines {
		time.Sleep(time.Duration(m.random.Int64N(int64(20 * time.Millisecond)))) // The nodes' periodic work gets distinct phases.
		m.Start()
	}
	if err := retryUntilSuccess(ctx, machines[0].GetAdminClient().Initialize); err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	return WaitUntilReady(ctx, machines...)
}

func (c *Cluster) killAll() {
	for _, m := range c.ListMachines() {
		if m.IsRunning() {
			m.detachProcess(false)
		}
	}
	c.clients.Stop(false)
	c.processes.Wait()
}
