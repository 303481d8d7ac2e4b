package server

import (
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Layout is the input of what CLUSTER commands show. Any node serves any slot, so an error in Slots costs only a hop.
type Layout struct {
	Cluster   *config.Cluster
	Placement *placement.Map
	// Slots may have gaps, which are shown as in a new cluster.
	Slots slotmap.Table
	// Unserved lists partitions whose node clients should leave.
	Unserved []placement.PartitionID
	// Unreachable lists those of Unserved whose node does not answer this one.
	Unreachable []placement.PartitionID
}

// IsEqual compares Cluster and Placement by identity.
func (l Layout) IsEqual(other Layout) bool {
	return l.Cluster == other.Cluster && l.Placement == other.Placement && slices.Equal(l.Slots, other.Slots) &&
		slices.Equal(l.Unserved, other.Unserved) && slices.Equal(l.Unreachable, other.Unreachable)
}

// siteView is this node's site as cluster clients see it. It is immutable.
type siteView struct {
	// masters are the serving nodes that have a shard address, at that address. If there are any, they have all slots.
	masters []shard
	// servingNodes are at their client addresses. While no node serves, all reachable ones count as serving. It is not empty.
	servingNodes []shard
	// ownedSlots are those of this node's partitions.
	ownedSlots slotmap.Table
	// masterSlots are ownedSlots, and those for which this node is the substitute.
	masterSlots slotmap.Table
	// slotLossTime is when a slot last left masterSlots.
	slotLossTime time.Time
	// clientAddress is this node's.
	clientAddress string
	// hasSeveralNodes also counts the nodes that do not serve.
	hasSeveralNodes bool
	// showsOwners is set under config.ShardTopologyOwners.
	showsOwners bool
}

// Reconfigure replaces the layout. Its calls must not overlap.
func (s *Server) Reconfigure(layout Layout) {
	view := layout.buildView(s.options.Self)
	if previous := s.view.Load(); previous != nil {
		if view.slotLossTime = previous.slotLossTime; !view.masterSlots.Includes(previous.masterSlots) {
			view.slotLossTime = time.Now()
		}
	}
	s.view.Store(view)
}

func (l Layout) buildView(self config.NodeID) *siteView {
	site := l.Cluster.GetSite(self)
	ownedSlots := l.groupSlotsByNode(site)
	view := &siteView{
		ownedSlots: ownedSlots[self], masterSlots: ownedSlots[self], showsOwners: l.Cluster.ShardTopology == config.ShardTopologyOwners,
		clientAddress: l.Cluster.Nodes[self].ClientAddress, hasSeveralNodes: len(l.Placement.GetSiteNodes(site)) > 1,
	}
	excluded := l.Unserved
	isShown := func(id config.NodeID) bool {
		return len(ownedSlots[id]) > 0 &&
			slices.ContainsFunc(l.Placement.GetPartitions(id), func(id placement.PartitionID) bool { return !slices.Contains(excluded, id) })
	}
	// No other master would serve either, and node-redis loses its shard channels when it moves to one that does not.
	if !slices.ContainsFunc(l.Placement.GetSiteNodes(site), isShown) {
		excluded = l.Unreachable
	}
	var unassignedSlots slotmap.Table
	for _, id := range l.Placement.GetSiteNodes(site) {
		node, isServing := &l.Cluster.Nodes[id], isShown(id)
		if isServing {
			view.servingNodes = append(view.servingNodes, l.buildShard(id, node.ClientAddress, nil))
		}
		if isServing && node.ShardAddress != "" {
			view.masters = append(view.masters, l.buildShard(id, node.ShardAddress, ownedSlots[id]))
		} else {
			unassignedSlots = unassignedSlots.Merge(ownedSlots[id])
		}
	}
	if len(view.servingNodes) == 0 {
		view.servingNodes = []shard{l.buildShard(self, l.Cluster.Nodes[self].ClientAddress, nil)}
	}
	if address := l.Cluster.Nodes[self].ShardAddress; len(view.masters) == 0 && address != "" {
		view.masters = []shard{l.buildShard(self, address, nil)}
	}
	if len(view.masters) > 0 {
		substitute := view.selectSubstitute()
		if substitute.slotRanges = substitute.slotRanges.Merge(unassignedSlots); substitute.node == self {
			view.masterSlots = view.masterSlots.Merge(unassignedSlots)
		}
	}
	return view
}

// selectSubstitute returns the master for the slots of the nodes that are not shown. Every node must select the same.
// phpredis sends the rest of a MULTI whose master has died to the first master, which must then reply -MOVED.
func (v *siteView) selectSubstitute() *shard {
	if v.showsOwners {
		return &v.masters[len(v.masters)-1]
	}
	return &v.masters[0]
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
