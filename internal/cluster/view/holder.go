package view

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

var (
	// ErrNoPartition is wrapped with the ID of a partition that the placement lacks.
	ErrNoPartition = errors.New("the cluster has no partition")
	// ErrNotServing means that this node has no serving replica of a partition.
	ErrNotServing = errors.New("the replica is not serving")
)

// Holder publishes the current View of the node Self.
type Holder struct {
	atomic.Pointer[View]
	Self config.NodeID
	// ClusterVersion is the highest of the published memberships.
	ClusterVersion *version.Active
	// ClusterVersions, unless zero, replaces the range of this binary in a simulation.
	ClusterVersions version.Range
}

// GetBuild describes the node's binary.
func (h *Holder) GetBuild() version.Build {
	build := version.Current
	build.Range = cmp.Or(h.ClusterVersions, build.Range)
	return build
}

// GetClusterVersion returns the cluster version at which this node runs under m, or zero if m is provisional.
func (h *Holder) GetClusterVersion(m *membership.Membership) formats.Cluster {
	return h.GetBuild().ConvertVersion(m.GetClusterVersion())
}

// GetMembership returns the current membership. Its version is 0 while it is provisional.
func (h *Holder) GetMembership() *membership.Membership { return h.Load().Membership }

// GetCluster returns the current configuration. It has every node of an earlier GetPlacement.
func (h *Holder) GetCluster() *config.Cluster { return h.Load().Cluster }

// GetPlacement returns the current placement. Two calls may return different maps.
func (h *Holder) GetPlacement() *placement.Map { return h.Load().Placement }

// GetPartitions returns the replicas that run on this node now. The result must not be modified.
func (h *Holder) GetPartitions() map[placement.PartitionID]*partition.Partition {
	return h.Load().Partitions
}

// GetMachine returns the state machine of a replica that runs on this node now, or nil.
func (h *Holder) GetMachine(id placement.PartitionID) *statemachine.Machine {
	if hosted, exists := h.Load().Replicas[id]; exists {
		return hosted.Machine
	}
	return nil
}

// FindLocalPartition returns this node's replica of a partition.
func (h *Holder) FindLocalPartition(id placement.PartitionID) (*partition.Partition, error) {
	local := h.GetPartitions()[id]
	if local == nil {
		return nil, fmt.Errorf("partition %d is not placed on this node", id)
	}
	return local, nil
}

// ListSites returns every site, starting at this node's.
func (h *Holder) ListSites() []knowledge.Site {
	cluster := h.GetCluster()
	sites := make([]knowledge.Site, len(cluster.Sites))
	for index := range sites {
		sites[index] = knowledge.Site((int(cluster.GetSite(h.Self)) + index) % len(sites))
	}
	return sites
}

// ListReplicaNodes returns the nodes of a partition's replicas, starting at this site, or nil if the
// cluster has no such partition.
func (h *Holder) ListReplicaNodes(id placement.PartitionID) (nodes []config.NodeID) {
	if current := h.GetPlacement(); current.HasPartition(id) {
		for _, site := range h.ListSites() {
			nodes = append(nodes, current.GetNode(id, site))
		}
	}
	return nodes
}

// FindReplicaNode returns the node of a partition's replica at site.
func (h *Holder) FindReplicaNode(id placement.PartitionID, site knowledge.Site) (config.NodeID, error) {
	layout := h.GetPlacement()
	if !layout.HasPartition(id) {
		return 0, fmt.Errorf("%w %d", ErrNoPartition, id)
	}
	return layout.GetNode(id, site), nil
}

// FormatBootstrap returns the node's admin.DataTarget.Bootstrap.
func (h *Holder) FormatBootstrap() string {
	if bootstrap := h.GetMembership().Bootstrap; bootstrap != 0 {
		return fmt.Sprintf("%016x", uint64(bootstrap))
	}
	return ""
}
