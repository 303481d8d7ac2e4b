// Package transporttest builds loopback clusters for tests of the networking packages.
package transporttest

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// NewConfig returns a configuration without addresses. Node n is at site n / nodesPerSite.
func NewConfig(siteCount, nodesPerSite int) *config.Cluster {
	cluster := &config.Cluster{Name: "test", StatusInterval: config.DefaultStatusInterval}
	for site := range siteCount {
		siteName := fmt.Sprintf("site%d", site)
		cluster.Sites = append(cluster.Sites, config.Site{Name: siteName})
		for index := range nodesPerSite {
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: fmt.Sprintf("%s/%d", siteName, index), Site: siteName})
		}
	}
	return cluster
}

// Network is a configuration with a listener and an injector for each node.
type Network struct {
	Cluster   *config.Cluster
	Listeners []net.Listener
	Injectors []*linkfault.Injector
	state     linkfault.State
}

// NewNetwork returns a Network with the same injected round trip between all sites.
func NewNetwork(t testing.TB, siteCount, nodesPerSite int, roundTrip time.Duration) *Network {
	t.Helper()
	roundTrips := make([][]time.Duration, siteCount)
	for site := range roundTrips {
		for range siteCount {
			roundTrips[site] = append(roundTrips[site], roundTrip)
		}
	}
	network := &Network{Cluster: NewConfig(siteCount, nodesPerSite), state: linkfault.NewState(roundTrips)}
	network.Cluster.FaultFile = filepath.Join(t.TempDir(), "faults.json")
	testutil.RequireNoError(t, linkfault.Save(network.Cluster.FaultFile, network.state))
	for node := range network.Cluster.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		injector, err := linkfault.NewInjector(network.Cluster, config.NodeID(node))
		testutil.RequireNoError(t, err)
		network.Cluster.Nodes[node].PeerAddress = listener.Addr().String()
		network.Listeners = append(network.Listeners, listener)
		network.Injectors = append(network.Injectors, injector)
	}
	return network
}

// ApplyFault changes the injected state, and reloads it at every node.
func (n *Network) ApplyFault(t testing.TB, changeState func(*linkfault.State)) {
	t.Helper()
	changeState(&n.state)
	testutil.RequireNoError(t, linkfault.Save(n.Cluster.FaultFile, n.state))
	for _, injector := range n.Injectors {
		testutil.RequireNoError(t, injector.Reload())
	}
}
