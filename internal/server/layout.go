package server

import (
	"net"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// Layout is what CLUSTER commands show. Any node serves any slot, so an error in it costs only a hop.
type Layout struct {
	Cluster   *config.Cluster
	Placement *placement.Map
	// Slots may have gaps, which are shown as in a new cluster.
	Slots slotmap.Table
	// Unserved lists partitions whose slots are shown on another node, so that clients leave theirs.
	Unserved []placement.PartitionID
}

// IsEqual compares Cluster and Placement by identity.
func (l Layout) IsEqual(other Layout) bool {
	return l.Cluster == other.Cluster && l.Placement == other.Placement && slices.Equal(l.Slots, other.Slots) && slices.Equal(l.Unserved, other.Unserved)
}

// Reconfigure replaces the layout.
func (s *Server) Reconfigure(layout Layout) {
	shards := layout.buildShards(s.options.Self)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shards = shards
}

func (s *Server) getShards() []shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shards
}

// buildShards describes the site of self.
func (l Layout) buildShards(self config.NodeID) []shard {
	site := l.Cluster.GetSite(self)
	nodeIDs := l.Placement.GetSiteNodes(site)
	if len(nodeIDs) == 0 {
		nodeIDs = []config.NodeID{self}
	}
	shards := make([]shard, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		// Cluster.Validate has checked the address.
		host, portText, _ := net.SplitHostPort(l.Cluster.Nodes[nodeID].ClientAddress)
		port, _ := strconv.ParseInt(portText, 10, 64)
		shards[index] = shard{id: computeShardID(l.Cluster, nodeID), host: host, port: port, isSelf: nodeID == self}
	}
	isServed := func(id placement.PartitionID) bool {
		return l.Placement.HasPartition(id) && !slices.Contains(l.Unserved, id)
	}
	// The substitute is self, unless that is stopping or has no replica.
	substitute := self
	if ids := l.Placement.GetPartitionIDs(); !slices.ContainsFunc(l.Placement.GetPartitions(self), isServed) && slices.ContainsFunc(ids, isServed) {
		substitute = l.Placement.GetNode(ids[slices.IndexFunc(ids, isServed)], site)
	}
	for _, run := range l.Slots.Merge(slotmap.DivideEvenly(l.Placement.GetPartitionIDs())) {
		nodeID := substitute
		if isServed(run.Owner) {
			nodeID = l.Placement.GetNode(run.Owner, site)
		}
		owner := &shards[max(0, slices.Index(nodeIDs, nodeID))]
		owner.slotRanges = owner.slotRanges.Append(slotmap.Run{First: run.First, Last: run.Last})
	}
	return shards
}
