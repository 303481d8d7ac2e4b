package server

import (
	"net"
	"slices"
	"strconv"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// Layout is the input of what CLUSTER commands show. Any node serves any slot, so an error in Slots costs only a hop.
type Layout struct {
	Cluster   *config.Cluster
	Placement *placement.Map
	// Slots may have gaps, which are shown as in a new cluster.
	Slots slotmap.Table
	// Unserved lists partitions whose node clients should leave.
	Unserved []placement.PartitionID
	// CountingNodes divide the slots evenly for DBSIZE and SCAN at their shard addresses. Every node of a site
	// must have the same list. It is nil if this node is not a member, and its shard address then refuses both.
	CountingNodes []config.NodeID
	// IsReconfigured is set once the membership differs from the founding one.
	IsReconfigured bool
}

// IsEqual compares Cluster and Placement by identity.
func (l Layout) IsEqual(other Layout) bool {
	return l.Cluster == other.Cluster && l.Placement == other.Placement && slices.Equal(l.Slots, other.Slots) &&
		slices.Equal(l.Unserved, other.Unserved) && slices.Equal(l.CountingNodes, other.CountingNodes) && l.IsReconfigured == other.IsReconfigured
}

// siteView is this node's site as cluster clients see it. It is immutable.
//
// A client adds up DBSIZE and SCAN over the masters of a topology that it may have cached long ago. So the slots
// that an address counts do not depend on the owners of slots or on failures, and every topology that is shown counts
// each slot once. See journal/cluster-key-counts.md.
type siteView struct {
	// masters are the nodes at their shard addresses. It is nil if one lacks that address, if their counted slots do not
	// cover all slots, or if clients should leave one for the others.
	masters []shard
	// servingNodes are at their client addresses, which count all slots. It is not empty.
	servingNodes []shard
	// countedSlots is nil if Layout.CountingNodes is.
	countedSlots *command.SlotRange
	// foreignSlots have never left another node, so no cached topology shows them on this one.
	foreignSlots slotmap.Table
}

// Reconfigure replaces the layout.
func (s *Server) Reconfigure(layout Layout) { s.view.Store(layout.buildView(s.options.Self)) }

func (l Layout) buildView(self config.NodeID) *siteView {
	site := l.Cluster.GetSite(self)
	ownedSlots := l.groupSlotsByNode(site)
	view := &siteView{foreignSlots: l.findForeignSlots(self)}
	isSharded := len(l.CountingNodes) > 0 && len(ownedSlots) > 1
	for _, id := range l.Placement.GetSiteNodes(site) {
		node, hasSlots := &l.Cluster.Nodes[id], len(ownedSlots[id]) > 0
		if hasSlots && node.ShardAddress != "" {
			view.masters = append(view.masters, l.buildShard(id, node.ShardAddress, ownedSlots[id]))
		} else if hasSlots || slices.Contains(l.CountingNodes, id) { // CLUSTER SLOTS cannot list a master without slots.
			isSharded = false
		}
		if hasSlots && slices.ContainsFunc(l.Placement.GetPartitions(id), func(id placement.PartitionID) bool { return !slices.Contains(l.Unserved, id) }) {
			view.servingNodes = append(view.servingNodes, l.buildShard(id, node.ClientAddress, nil))
		}
	}
	if servingCount := len(view.servingNodes); !isSharded || servingCount > 0 && servingCount < len(ownedSlots) {
		view.masters = nil
	}
	if len(view.servingNodes) == 0 {
		view.servingNodes = []shard{l.buildShard(self, l.Cluster.Nodes[self].ClientAddress, nil)}
	}
	if count := len(l.CountingNodes); count > 0 {
		view.countedSlots = &command.SlotRange{}
		if index := slices.Index(l.CountingNodes, self); index >= 0 {
			run := slotmap.DivideEvenly(make([]slotmap.PartitionID, count))[index]
			view.countedSlots = &command.SlotRange{First: run.First, End: run.Last + 1}
		}
	}
	return view
}

func (l Layout) findForeignSlots(self config.NodeID) slotmap.Table {
	return slices.DeleteFunc(slices.Clone(l.Slots), func(run slotmap.Run) bool {
		return l.IsReconfigured || run.Version != 1 || slices.Contains(l.Placement.GetPartitions(self), run.Owner)
	})
}

// groupSlotsByNode gives the slots of an unknown partition to the node of the first partition.
func (l Layout) groupSlotsByNode(site knowledge.Site) map[config.NodeID]slotmap.Table {
	partitionIDs, tables := l.Placement.GetPartitionIDs(), map[config.NodeID]slotmap.Table{}
	for _, run := range l.Slots.Merge(slotmap.DivideEvenly(partitionIDs)) {
		if !l.Placement.HasPartition(run.Owner) {
			run.Owner = partitionIDs[0]
		}
		id := l.Placement.GetNode(run.Owner, site)
		tables[id] = tables[id].Append(slotmap.Run{First: run.First, Last: run.Last, Version: 1})
	}
	return tables
}

func (l Layout) buildShard(id config.NodeID, address string, slots slotmap.Table) shard {
	host, portText, _ := net.SplitHostPort(address) // Cluster.Validate has checked address.
	port, _ := strconv.ParseInt(portText, 10, 64)
	return shard{node: id, id: computeShardID(l.Cluster, id), host: host, port: port, slotRanges: slots}
}
