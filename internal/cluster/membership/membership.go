// Package membership describes which nodes a cluster has and where its replicas are, and plans the
// steps from one such description to a desired one. It has no I/O.
package membership

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// Version counts the memberships of a cluster. The nodes agree on one membership for each version.
// Version 0 is provisional: a node derives it from its configuration file until it learns another.
type Version uint64

// BootstrapID tells a cluster from an earlier one of the same name, whose versions are not comparable with its own.
// It is random, and zero in a provisional membership.
type BootstrapID uint64

// ConflictsWith reports whether both IDs are known, and differ.
func (id BootstrapID) ConflictsWith(other BootstrapID) bool {
	return id != 0 && other != 0 && id != other
}

// State is the phase of a partition's life cycle.
type State string

// A partition is bootstrap, active, and finally retiring. While one site's replica moves to another
// node, it passes from active through stopped, fenced and joining back to active.
const (
	StateBootstrap State = "founding"
	StateActive    State = "active"
	StateRetiring  State = "retiring"
	// StateStopped means that the old replica must not run, and that the others ignore it.
	StateStopped State = "stopped"
	// StateFenced also ignores the replicas that do not know of StateStopped.
	StateFenced State = "fenced"
	// StateJoining means that the new replica runs, and the old node keeps its store.
	StateJoining State = "joining"
)

// Addresses are those at which others reach a node.
type Addresses struct {
	Client string `json:"client"`
	Peer   string `json:"peer"`
	Admin  string `json:"admin"`
	Shard  string `json:"shard,omitempty"`
}

func (a Addresses) copyToNode(node *config.Node) {
	node.ClientAddress, node.PeerAddress, node.AdminAddress, node.ShardAddress = a.Client, a.Peer, a.Admin, a.Shard
}

// Node is a member of the cluster.
type Node struct {
	Name string         `json:"name"`
	Site knowledge.Site `json:"site"`
	// SiteName differs from the cluster's name for Site while that site is being replaced.
	SiteName  string    `json:"site_name"`
	Addresses Addresses `json:"addresses"`
	// IsLeaving marks a removed node. It holds no replica, and forwards its clients' commands until it stops.
	IsLeaving bool `json:"leaving,omitempty"`
	// JoinVersion is the version that gave the node its peer address, or zero if that was the first or one of an earlier release.
	JoinVersion Version `json:"join_version,omitempty"`
}

// LogCopyID is random for each stored copy of a moving replica's log, and not zero.
type LogCopyID uint64

// Partition places the replicas of one partition.
type Partition struct {
	ID placement.PartitionID `json:"id"`
	// Nodes holds the name of the node of each site's replica.
	Nodes []string `json:"nodes"`
	State State    `json:"state"`
	// MovingSite is the site whose replica moves, in the states of a move.
	MovingSite knowledge.Site `json:"moving_site,omitempty"`
	// OldNode held the moving replica. It keeps its peers until the move ends, since its clients' commands
	// go through them meanwhile.
	OldNode string `json:"old_node,omitempty"`
	// MinimumVersion is the oldest membership that the sender of a replica message may have.
	MinimumVersion Version `json:"minimum_version,omitempty"`
	// LogCopy is the ID of the copy of the stopped log with which the latest move continued, or zero if it had none.
	LogCopy LogCopyID `json:"log_copy,omitempty,string"`
	// BootstrapMembers holds the incarnation that each site's replica had before the first membership. Later ones omit it.
	BootstrapMembers []uint64 `json:"founders,omitempty"`
}

// IsStopped reports whether the partition has no running replica at site.
func (p *Partition) IsStopped(site knowledge.Site) bool {
	return p.MovingSite == site && (p.State == StateStopped || p.State == StateFenced)
}

// IsMoving reports whether the replica at site is in any state of a move.
func (p *Partition) IsMoving(site knowledge.Site) bool {
	return p.IsStopped(site) || p.MovingSite == site && p.State == StateJoining
}

// MemberList is a cluster's name, sites and nodes.
type MemberList struct {
	Cluster string   `json:"cluster"`
	Sites   []string `json:"sites"`
	Nodes   []Node   `json:"nodes"`
}

// FindNode returns the named node, or nil.
func (r *MemberList) FindNode(name string) *Node {
	if index := slices.IndexFunc(r.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return &r.Nodes[index]
	}
	return nil
}

// Membership is one version of a cluster's nodes and partitions. It is immutable.
type Membership struct {
	Version   Version     `json:"version"`
	Bootstrap BootstrapID `json:"founding,omitempty,string"`
	MemberList
	// Partitions are in ascending order of ID. The first is never in StateBootstrap.
	Partitions    []Partition           `json:"partitions"`
	NextPartition placement.PartitionID `json:"next_partition"`
	// IsBalanced is set once each pinned slot is in its partition, and the shared partitions own equal shares of the others.
	IsBalanced bool `json:"balanced"`
	// Pins are in ascending order of tag. There are none before cluster version 3.
	Pins []Pin `json:"pins,omitempty"`
	// Lineages holds, by site, the lineage that the first partition's node had before this version was proposed, or zero. A node
	// that still has it has lost no vote on the successor.
	Lineages []uint64 `json:"lineages,omitempty"`
	// ClusterVersion is zero in the memberships of the releases without one. Read it with GetClusterVersion.
	ClusterVersion formats.Cluster `json:"cluster_version,omitempty"`
	// Ancestors holds the digests of the preceding versions, the latest last.
	Ancestors []uint64 `json:"ancestors,omitempty"`
}

// maxAncestorCount bounds Membership.Ancestors.
const maxAncestorCount = 256

// ComputeDigest returns a hash of the content of m.
func (m *Membership) ComputeDigest() uint64 {
	encoded, _ := json.Marshal(m) // No field can fail to encode.
	return xxhash.Sum64(encoded)
}

// ContradictsDigest reports whether m, or its ancestor, has the given version with another digest.
func (m *Membership) ContradictsDigest(version Version, digest uint64) bool {
	if version == 0 || version > m.Version {
		return false
	} else if version == m.Version {
		return m.ComputeDigest() != digest
	}
	index := len(m.Ancestors) - int(m.Version-version)
	return index >= 0 && m.Ancestors[index] != digest
}

// New returns the membership with which cluster is bootstrapped, under the given version.
func New(cluster *config.Cluster, version Version) *Membership {
	m := &Membership{Version: version, MemberList: NewTarget(cluster).MemberList, IsBalanced: true}
	layout := placement.New(cluster)
	for _, id := range layout.GetPartitionIDs() {
		partition := Partition{ID: id, State: StateActive}
		for site := range knowledge.NewFullSiteSet(len(cluster.Sites)).All() {
			partition.Nodes = append(partition.Nodes, cluster.Nodes[layout.GetNode(id, site)].Name)
		}
		m.Partitions, m.NextPartition = append(m.Partitions, partition), id+1
	}
	return m
}

// FindPartition returns the partition with the given ID, or nil.
func (m *Membership) FindPartition(id placement.PartitionID) *Partition {
	if index := slices.IndexFunc(m.Partitions, func(p Partition) bool { return p.ID == id }); index >= 0 {
		return &m.Partitions[index]
	}
	return nil
}

// IsRetired reports whether a partition has left the cluster.
func (m *Membership) IsRetired(id placement.PartitionID) bool {
	return m.Version > 0 && id < m.NextPartition && m.FindPartition(id) == nil
}

// GetPartitionIDs returns the partitions in any of states, in ascending order.
func (m *Membership) GetPartitionIDs(states ...State) []placement.PartitionID {
	var ids []placement.PartitionID
	for _, partition := range m.Partitions {
		if slices.Contains(states, partition.State) {
			ids = append(ids, partition.ID)
		}
	}
	return ids
}

// Resolve returns a copy of known with the site names and nodes of m, and the placement over it. Every
// node of known keeps its index. It also keeps its addresses, which may come from a newer configuration
// file, unless m changes them from previous, the membership that known was resolved for.
func (m *Membership) Resolve(known *config.Cluster, previous *Membership) (*config.Cluster, *placement.Map) {
	cluster := *known
	cluster.Sites, cluster.Nodes, cluster.PartitionCount = slices.Clone(known.Sites), slices.Clone(known.Nodes), len(m.Partitions)
	for site, name := range m.Sites {
		cluster.Sites[site].Name = name
	}
	ids := map[string]config.NodeID{}
	for id := range config.NodeID(len(known.Nodes)) {
		ids[known.Nodes[id].Name], cluster.Nodes[id].Site = id, m.Sites[known.GetSite(id)]
	}
	var members []config.NodeID
	for _, member := range m.Nodes {
		id, isKnown := ids[member.Name]
		if !isKnown {
			id = config.NodeID(len(cluster.Nodes))
			ids[member.Name], cluster.Nodes = id, append(cluster.Nodes, config.Node{Name: member.Name})
		}
		node, earlier := &cluster.Nodes[id], previous.FindNode(member.Name)
		if !isKnown || previous.Version > 0 && (earlier == nil || earlier.Addresses != member.Addresses) {
			member.Addresses.copyToNode(node)
		}
		node.Site, members = m.Sites[member.Site], append(members, id)
	}
	assignments := make([]placement.Assignment, len(m.Partitions))
	for index, partition := range m.Partitions {
		assignments[index] = placement.Assignment{ID: partition.ID, IsBootstrap: partition.State == StateBootstrap}
		if partition.OldNode != "" {
			assignments[index].Forwarders = []config.NodeID{ids[partition.OldNode]}
		}
		for _, name := range partition.Nodes {
			assignments[index].Nodes = append(assignments[index].Nodes, ids[name])
		}
	}
	return &cluster, placement.Build(&cluster, members, assignments)
}

// ResolveAtStart is Resolve for the node self, which starts with the stored membership m and with file. The addresses of
// m replace those of file, which may be older, unless file moves self. All nodes may then have moved, and none could
// be told so through its stored address.
func (m *Membership) ResolveAtStart(file *config.Cluster, self config.NodeID) (*config.Cluster, *placement.Map) {
	return m.Resolve(m.selectAddresses(file, self), m)
}

// UpdateAddressesOfEmptyNode gives the member self, which started with file and without a membership, the addresses that it
// would have had with m. No change precedes the first membership, so file is not older than that.
func (m *Membership) UpdateAddressesOfEmptyNode(file *config.Cluster, self config.NodeID) *config.Cluster {
	if m.Version <= 1 || m.FindNode(file.Nodes[self].Name) == nil {
		return file
	}
	return m.selectAddresses(file, self)
}

// ListMovedNodes returns the names of the members that have other addresses in known.
func (m *Membership) ListMovedNodes(known *config.Cluster) (names []string) {
	for id, stored := range UpdateNodes(known, m.Nodes).Nodes[:len(known.Nodes)] {
		if stored != known.Nodes[id] {
			names = append(names, stored.Name)
		}
	}
	return names
}

func (m *Membership) selectAddresses(file *config.Cluster, self config.NodeID) *config.Cluster {
	own := file.Nodes[self]
	if stored := m.FindNode(own.Name); stored != nil {
		stored.Addresses.copyToNode(&own)
	}
	if own == file.Nodes[self] {
		return UpdateNodes(file, m.Nodes)
	}
	return file
}

// UpdateNodes returns a copy of known that has each of nodes with its addresses. Every node of known keeps its index.
func UpdateNodes(known *config.Cluster, nodes []Node) *config.Cluster {
	cluster := *known
	cluster.Nodes = slices.Clone(known.Nodes)
	for _, node := range nodes {
		id, err := cluster.FindNode(node.Name)
		if err != nil {
			id, cluster.Nodes = config.NodeID(len(cluster.Nodes)), append(cluster.Nodes, config.Node{Name: node.Name, Site: known.Sites[node.Site].Name})
		}
		node.Addresses.copyToNode(&cluster.Nodes[id])
	}
	return &cluster
}

// WithoutNodes returns the successor of m that lacks the named nodes, which must be leaving.
func (m *Membership) WithoutNodes(names []string) *Membership {
	next := m.newSuccessor()
	next.Nodes = slices.DeleteFunc(next.Nodes, func(node Node) bool { return slices.Contains(names, node.Name) })
	return next
}

// WithNode returns the successor of m that also has node, which must be leaving.
func (m *Membership) WithNode(node Node) *Membership {
	next := m.newSuccessor()
	next.Nodes = append(next.Nodes, node)
	return next
}

// newSuccessor returns a deep copy of m with the next version.
func (m *Membership) newSuccessor() *Membership {
	next := *m
	next.Version++
	next.Lineages, next.Ancestors = nil, append(slices.Clone(m.Ancestors[max(len(m.Ancestors)+1-maxAncestorCount, 0):]), m.ComputeDigest())
	next.Sites, next.Nodes, next.Partitions = slices.Clone(m.Sites), slices.Clone(m.Nodes), slices.Clone(m.Partitions)
	for index := range next.Partitions {
		next.Partitions[index].Nodes, next.Partitions[index].BootstrapMembers = slices.Clone(m.Partitions[index].Nodes), nil
	}
	return &next
}
