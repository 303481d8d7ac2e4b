// Package config reads, validates and writes the TOML file that describes a whole cluster.
package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// Defaults of the optional settings.
const (
	DefaultScheme         = synthesis.Auto
	DefaultStatusInterval = 2 * time.Millisecond
	DefaultTokenRetention = time.Hour
	DefaultStaleReadLimit = 5 * time.Second
)

// ShardTopology selects the masters that shard addresses show. The zero value is ShardTopologyHandshake.
type ShardTopology string

const (
	// ShardTopologyHandshake shows one master to each client that sends HELLO or a library name, and runs its commands on several slots.
	ShardTopologyHandshake ShardTopology = "handshake"
	// ShardTopologyOwners shows each node as the master of its slots, which saves the hop inside the site. It is not the default, because
	// programs may send commands on several slots to a shard address. Use it for new clusters. See journal/design/shard-topology.md.
	ShardTopologyOwners ShardTopology = "owners"
)

// NodeID is the index of a node in Cluster.Nodes.
type NodeID uint16

// Site is a failure domain that holds one replica of every partition.
type Site struct {
	Name string
	// Weight is the site's relative share of client traffic.
	Weight float64
}

// Node is one server process. Addresses have the form host:port.
type Node struct {
	Name string
	Site string
	// The advertised addresses, at which others reach the node.
	ClientAddress string
	PeerAddress   string
	AdminAddress  string
	// ShardAddress is optional. Cluster.ShardTopology decides what a cluster client is shown there.
	ShardAddress  string
	DataDirectory string
	// The addresses that the node binds. An empty one is the advertised address.
	ClientListenAddress string
	PeerListenAddress   string
	AdminListenAddress  string
	ShardListenAddress  string
}

// GetListenAddresses returns the addresses that the node binds: peer, client and admin.
func (n *Node) GetListenAddresses() (addresses [3]string) {
	for index, current := range n.listEndpoints()[:len(addresses)] {
		_, addresses[index] = current.getListenSetting()
	}
	return addresses
}

// GetShardListenAddress returns the address that the node binds for ShardAddress, or "" if it has none.
func (n *Node) GetShardListenAddress() string { return cmp.Or(n.ShardListenAddress, n.ShardAddress) }

// endpoint is one of a node's ports.
type endpoint struct {
	kind                   string
	address, listenAddress string
}

func (n *Node) listEndpoints() []endpoint {
	endpoints := []endpoint{
		{"peer", n.PeerAddress, n.PeerListenAddress},
		{"client", n.ClientAddress, n.ClientListenAddress},
		{"admin", n.AdminAddress, n.AdminListenAddress},
	}
	if n.ShardAddress != "" || n.ShardListenAddress != "" {
		endpoints = append(endpoints, endpoint{"shard", n.ShardAddress, n.ShardListenAddress})
	}
	return endpoints
}

// getListenSetting returns the address that is bound, and the key that sets it.
func (e endpoint) getListenSetting() (key, address string) {
	if e.listenAddress == "" {
		return e.kind + "_address", e.address
	}
	return e.kind + "_listen_address", e.listenAddress
}

// Cluster is the configuration that all nodes share.
type Cluster struct {
	Name   string
	Scheme string
	// PartitionCount defaults to the node count of the largest site.
	PartitionCount int
	Sites          []Site
	Nodes          []Node
	// StatusInterval is the time between a replica's flushes under load.
	StatusInterval time.Duration
	// TokenRetention is how long the result of a write with a token is kept.
	TokenRetention time.Duration
	// ChangeRetention is how long the change feed stays on disk. It is zero by default, because the feed costs processor time and
	// disk space. Set it for 'onetrip changes'. See journal/design/change-feed.md.
	ChangeRetention time.Duration
	// StaleReadLimit is how long a disconnected site keeps answering STALEGET.
	StaleReadLimit time.Duration
	// MaxClockError turns on local reads, which save a round trip. It is zero by default, because a wall clock that is
	// off by more can give stale reads. Set it where a time service bounds that error. See journal/design/local-reads.md.
	MaxClockError time.Duration
	// DrainDelay is how long a stopping node keeps serving after /readyz fails.
	DrainDelay    time.Duration
	ShardTopology ShardTopology
	// CacheBytes bounds each node's row tables and block cache. With 0, each node derives it from its memory.
	CacheBytes int64
	// FaultFile is the path of the injected link state. Injection is off when it is empty.
	FaultFile string

	// CertificateDirectory holds the files of 'onetrip certificates'. TLS is off when it is empty.
	CertificateDirectory string
	// CertificateHosts are further names and IP addresses at which clients reach nodes, such as a load balancer's.
	CertificateHosts []string
	// Users may log in at the client and admin addresses. Without users, no login is required.
	Users []User
	// IsInsecure permits listening beyond loopback without TLS or without users.
	IsInsecure bool
	// Path is the absolute path of the file that Load read, or empty.
	Path string
}

// FindNode returns the ID of the node with the given name.
func (c *Cluster) FindNode(name string) (NodeID, error) {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("cluster %q has no node named %q", c.Name, name)
	}
	return NodeID(index), nil
}

// FindSite returns the index of the site with the given name.
func (c *Cluster) FindSite(name string) (knowledge.Site, error) {
	index := slices.IndexFunc(c.Sites, func(site Site) bool { return site.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("cluster %q has no site named %q", c.Name, name)
	}
	return knowledge.Site(index), nil
}

// GetSite returns the site of a node. It panics if the node names no site, which Validate rejects.
func (c *Cluster) GetSite(id NodeID) knowledge.Site {
	site, err := c.FindSite(c.Nodes[id].Site)
	if err != nil {
		panic(err)
	}
	return site
}

// GetSiteNodes returns the nodes of a site in ascending order.
func (c *Cluster) GetSiteNodes(site knowledge.Site) []NodeID {
	var ids []NodeID
	for index := range c.Nodes {
		if c.Nodes[index].Site == c.Sites[site].Name {
			ids = append(ids, NodeID(index))
		}
	}
	return ids
}

// GetPartitionCount returns PartitionCount or, if that is 0, the node count of the largest site.
func (c *Cluster) GetPartitionCount() int {
	if c.PartitionCount != 0 {
		return c.PartitionCount
	}
	return c.getLargestSiteSize()
}

func (c *Cluster) getLargestSiteSize() int {
	nodeCount := 0
	for site := range c.Sites {
		nodeCount = max(nodeCount, len(c.GetSiteNodes(knowledge.Site(site))))
	}
	return nodeCount
}

// GetSiteNames returns the names of sites in ascending order of index.
func (c *Cluster) GetSiteNames(sites knowledge.SiteSet) []string {
	names := make([]string, 0, sites.Count())
	for site := range sites.All() {
		names = append(names, c.Sites[site].Name)
	}
	return names
}
