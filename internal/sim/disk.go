package sim

import (
	"slices"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/replica"
)

// segmentRecordCount is the number of records in a log segment, which is the unit of deletion.
const segmentRecordCount = 4

// disk is what survives a crash. Its slices are append-only, so a copy is an independent image.
type disk struct {
	records    []replica.Record
	lastOffset replica.LogOffset
	store      checkpoint
	// outdatedImages[site] is an image of that site's disk which this log proves to be outdated.
	outdatedImages [knowledge.MaxSites]*diskImage
}

type diskImage struct{ disk }

func (d *disk) appendRecord(synced *flush) replica.LogOffset {
	d.lastOffset++
	d.records = append(d.records, replica.Record{Offset: d.lastOffset, Data: slices.Clone(synced.output.Record)})
	d.outdatedImages = synced.outdatedImages
	for d.records[0].Offset < synced.output.ReleaseBelow/segmentRecordCount*segmentRecordCount {
		d.records = d.records[1:]
	}
	return d.lastOffset
}

// DiskFault is a way in which a disk loses synced data.
type DiskFault string

// The disk faults. Each is also a name in Counts.
const (
	// Wipe empties the log and the store.
	Wipe DiskFault = "Wipes"
	// LostLog empties the log only.
	LostLog DiskFault = "LostLogs"
	// LostStore empties the store only.
	LostStore DiskFault = "LostStores"
	// Rollback restores the image that SaveDiskImage saved.
	Rollback DiskFault = "RestoredImages"
)

// diskLoss is a DiskFault from which a node has not recovered yet.
type diskLoss struct {
	fault              DiskFault
	durable            order.Position        // of the store before the fault
	retiredIncarnation replica.IncarnationID // zero if the log is intact
}

// SaveDiskImage saves the disk's current content for a later Rollback.
func (n *Node) SaveDiskImage() {
	n.cluster.recordEvent("SavedImages", n.site)
	n.image = &diskImage{n.disk}
	n.image.records = slices.Clip(n.image.records)
}

// DamageDisk crashes the node and applies fault. It does not check IsDiskFaultTolerated.
func (n *Node) DamageDisk(fault DiskFault) {
	n.Crash(false)
	n.cluster.recordEvent(string(fault), n.site)
	loss := &diskLoss{fault: fault, durable: n.disk.store.Position, retiredIncarnation: n.incarnation}
	if n.diskLoss != nil && loss.durable.IsBefore(n.diskLoss.durable) {
		loss.durable = n.diskLoss.durable
	}
	switch fault {
	case Wipe:
		n.disk = disk{}
	case LostLog:
		n.disk = disk{store: n.disk.store}
	case LostStore:
		n.disk.store, loss.retiredIncarnation = checkpoint{}, 0
	case Rollback:
		n.disk = n.image.disk
	}
	n.image, n.diskLoss = nil, loss
}

// IsDiskFaultTolerated reports whether fault at this node is within the assumptions of docs/safety.md:
// at most f disks are not recovered, and every majority has a peer that can prove a rollback.
func (n *Node) IsDiskFaultTolerated(fault DiskFault) bool {
	c := n.cluster
	damaged, toleratedCount := c.GetDamagedSites().With(n.site), len(c.nodes)/2
	// A further loss could destroy the proof of an earlier rollback.
	rolledBack := c.selectSites(func(other *Node) bool { return other.diskLoss != nil && other.diskLoss.fault == Rollback })
	provers := c.selectSites(func(other *Node) bool { return n.image != nil && other.disk.outdatedImages[n.site] == n.image })
	return damaged.Count() <= toleratedCount && rolledBack == 0 && (fault != Rollback || provers.Count() > toleratedCount)
}

// GetDamagedSites returns the sites that have not recovered from a DiskFault. A site has recovered
// when it serves again, and its store is no older than the one that it lost.
func (c *Cluster) GetDamagedSites() knowledge.SiteSet {
	return c.selectSites(func(n *Node) bool {
		if n.diskLoss != nil && n.GetStatus().IsServing && !n.disk.store.Position.IsBefore(n.diskLoss.durable) {
			n.diskLoss = nil
		}
		return n.diskLoss != nil
	})
}
