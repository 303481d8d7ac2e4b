package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// The ports of a member, as offsets from its first one.
const (
	clientPort = iota
	peerPort
	proxyPort
	portsPerMember
)

const (
	// clientsPerSite gRPC connections keep a single connection from limiting the peak rate.
	clientsPerSite  = 4
	recoveryTimeout = time.Minute
	maxLogTailSize  = 1000
)

// etcdCluster has one member a site, each behind a delayProxy.
type etcdCluster struct {
	options
	leader  int
	version string
	clients [][]*clientv3.Client // by site
	cancel  context.CancelFunc
	group   sync.WaitGroup // of the members and proxies
}

func startEtcd(ctx context.Context, o options) (system, error) {
	executable, err := exec.LookPath("etcd")
	if err != nil {
		return nil, fmt.Errorf("%w; conda-forge has the package etcd", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &etcdCluster{options: o, leader: chooseLeader(o.topology), cancel: cancel}
	for site := range o.topology.Sites {
		if err := c.startMember(ctx, executable, site); err != nil {
			return nil, errors.Join(err, c.stopCluster())
		}
	}
	if err := c.waitUntilReady(ctx); err != nil {
		content, _ := os.ReadFile(c.getLogPath(0)) // only adds detail
		return nil, errors.Join(fmt.Errorf("%w; the first member's log ends with:\n%s", err, content[max(len(content)-maxLogTailSize, 0):]), c.stopCluster())
	}
	return c, nil
}

// chooseLeader minimizes the mean write latency: a round trip to the leader, then the leader's floor.
func chooseLeader(sites *topology.Topology) (leader int) {
	bestLatency := math.Inf(1)
	for candidate := range sites.Sites {
		latency := sites.GetFloor(knowledge.Site(candidate)).Seconds()
		for site, weight := range sites.Weights {
			latency += weight * sites.RoundTrips[site][candidate].Seconds()
		}
		if latency < bestLatency {
			leader, bestLatency = candidate, latency
		}
	}
	return leader
}

func (c *etcdCluster) getAddress(site, port int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.basePort+portsPerMember*site+port)
}

func (c *etcdCluster) getURL(site, port int) string { return "http://" + c.getAddress(site, port) }

func (c *etcdCluster) getLogPath(site int) string {
	return filepath.Join(c.dataDirectory, fmt.Sprintf("etcd%d.log", site))
}

func (c *etcdCluster) startMember(ctx context.Context, executable string, site int) error {
	proxy := &delayProxy{targetAddress: c.getAddress(site, peerPort), delays: map[string]time.Duration{}}
	var members []string
	for other := range c.topology.Sites {
		proxy.delays[c.getURL(other, proxyPort)] = c.topology.RoundTrips[other][site] / 2
		members = append(members, fmt.Sprintf("member%d=%s", other, c.getURL(other, proxyPort)))
	}
	// Binding the member's own ports first keeps the load away from another server that uses them.
	for port := range portsPerMember {
		listener, err := net.Listen("tcp", c.getAddress(site, port))
		if err != nil {
			return fmt.Errorf("%w; choose another base-port", err)
		}
		if port == proxyPort {
			c.group.Go(func() { proxy.serveListener(ctx, listener) })
		} else if err := listener.Close(); err != nil {
			return err
		}
	}
	logFile, err := os.Create(c.getLogPath(site))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("member%d", site)
	member := exec.CommandContext(ctx, executable, "--name", name, "--data-dir", filepath.Join(c.dataDirectory, name),
		"--listen-client-urls", c.getURL(site, clientPort), "--advertise-client-urls", c.getURL(site, clientPort),
		"--listen-peer-urls", c.getURL(site, peerPort), "--initial-advertise-peer-urls", c.getURL(site, proxyPort),
		"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "8000000000", "--logger", "zap", "--log-level", "error",
		// etcd's advice for distant members: a heartbeat of about one round trip, and ten for an election.
		"--heartbeat-interval", "250", "--election-timeout", "2500", "--pre-vote=true")
	member.Stdout, member.Stderr, member.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(member.Start(), logFile.Close()); err != nil {
		return err
	}
	c.group.Go(func() { _ = member.Wait() }) // It ends by SIGKILL; an earlier end fails waitUntilReady.
	c.clients = append(c.clients, nil)
	for range clientsPerSite {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.getAddress(site, clientPort)}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		c.clients[site] = append(c.clients[site], client)
	}
	return nil
}

// waitUntilReady returns once the chosen site leads and every member has applied all earlier writes.
func (c *etcdCluster) waitUntilReady(ctx context.Context) error {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		attemptContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := c.checkReadiness(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Since(start) > recoveryTimeout {
			return fmt.Errorf("etcd was not ready within %v: %w", recoveryTimeout, err)
		}
	}
}

func (c *etcdCluster) checkReadiness(ctx context.Context) error {
	statuses := make([]*clientv3.StatusResponse, len(c.clients))
	var group errgroup.Group
	for site, clients := range c.clients {
		group.Go(func() (err error) {
			if _, err = clients[0].Put(ctx, "ready", ""); err == nil {
				statuses[site], err = clients[0].Status(ctx, c.getAddress(site, clientPort))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.version = statuses[0].Version
	for site, status := range statuses {
		if status.Leader != status.Header.MemberId {
			continue
		}
		if site == c.leader {
			return nil
		}
		_, err := c.clients[site][0].MoveLeader(ctx, statuses[c.leader].Header.MemberId)
		return errors.Join(fmt.Errorf("the leader is at %s", c.topology.Sites[site]), err)
	}
	return errors.New("no member is the leader")
}

// sumCPUSeconds counts the members' processes only. The proxies run in this process.
func (c *etcdCluster) sumCPUSeconds(ctx context.Context) (sum float64, err error) {
	for site := range c.clients {
		metrics, err := admin.Client{Address: c.getAddress(site, clientPort)}.GetMetrics(ctx)
		if err != nil {
			return 0, err
		}
		sum += metrics["process_cpu_seconds_total"]
	}
	return sum, nil
}

func (c *etcdCluster) getName() string { return "etcd" }

func (c *etcdCluster) describeSetup() string {
	return fmt.Sprintf("etcd %s: %d members, leader at %s", c.version, len(c.clients), c.topology.Sites[c.leader])
}

func (c *etcdCluster) stopCluster() error {
	for _, clients := range c.clients {
		for _, client := range clients {
			_ = client.Close() // fails only if it is closed already
		}
	}
	c.cancel()
	c.group.Wait()
	return nil
}
