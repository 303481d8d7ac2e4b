package sim

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// FirstDiskCopySeed is the first seed whose scenario starts copies of running disks. Those seeds end at FirstSlotMigrationSeed.
const FirstDiskCopySeed = FirstSlotMigrationSeed / 2

// supersededNode is a node that still runs after a copy of its disk has replaced it.
type supersededNode struct {
	node *Node
	// peers are the sites that are still connected to it instead of the copy.
	peers knowledge.SiteSet
}

// startDiskCopy replaces original by a node on another machine, with a copy of its disk.
func (c *Cluster) startDiskCopy(original *Node, peers knowledge.SiteSet) {
	c.recordEvent("DiskCopies", original.site)
	copied := new(*original)
	copied.process, copied.image, copied.disk.records = process{}, nil, slices.Clip(original.disk.records)
	copied.diskLoss = &diskLoss{isRollback: true, latestEpoch: math.MaxUint64, uncheckedPeers: peers}
	c.nodes[original.site], c.superseded = copied, supersededNode{original, peers}
	copied.PowerOff()
	copied.Start()
}

// stopSupersededNode turns the copy into a disk that was rolled back.
func (c *Cluster) stopSupersededNode() {
	if original := c.superseded.node; original != nil {
		original.Crash(false)
		loss := c.nodes[original.site].diskLoss
		loss.latestEpoch = c.getLatestEpoch()
		if loss.durable.IsBefore(original.disk.store.Position) {
			loss.durable = original.disk.store.Position
		}
		c.superseded = supersededNode{}
	}
}

// getLinkedNode returns the node of site to which peer is connected.
func (c *Cluster) getLinkedNode(site, peer knowledge.Site) *Node {
	if s := c.superseded; s.peers.Has(peer) && s.node.site == site {
		return s.node
	}
	return c.nodes[site]
}

func (s *scenario) hasDiskCopies() bool {
	return s.options.Seed >= FirstDiskCopySeed && !s.hasSlotMigrations()
}

// copyDisk pauses a node, starts a copy, and later leaves the resumed original a majority with its peers.
func (s *scenario) copyDisk() {
	n := s.drawNode()
	if s.GetDamagedSites() != 0 || !n.IsRunning() {
		return
	}
	peers := drawSuperset(s.random, 0, s.GetSites().Without(n.site), len(s.nodes)/2)
	n.Pause()
	s.startDiskCopy(n, peers)
	s.scheduleRepair(func() {
		s.isolateSites(s.GetSites().Without(n.site) &^ peers)
		s.SetPartition(knowledge.NewSiteSet(n.site), false)
		s.scheduleRepair(func() {
			n.Resume()
			s.scheduleRepair(s.stopSupersededNode)
		})
	})
}
