package sim

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// segmentRecordCount is the number of records in a log segment, which is the unit of deletion.
const segmentRecordCount = 4

// disk is what survives a crash. Its slices are append-only, so a copy is an independent image.
type disk struct {
	records    []replica.Record
	lastOffset replica.LogOffset
	store      checkpoint
	// These two describe the last record.
	truncationPosition order.Position
	proof              replica.DiskProof
}

func (d *disk) appendRecord(synced *flush) replica.LogOffset {
	if len(synced.output.Record) == 0 {
		return d.lastOffset
	}
	d.lastOffset++
	d.records = append(d.records, replica.Record{Offset: d.lastOffset, Data: slices.Clone(synced.output.Record)})
	d.truncationPosition, d.proof = synced.truncationPosition, synced.output.DiskProof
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
	isRollback         bool
	isHidden           bool // no proof shows the rollback
	latestEpoch        order.Epoch
	durable            order.Position        // of the store before the fault
	retiredIncarnation replica.IncarnationID // zero if the log is intact
	// uncheckedPeers may have seen a later version of the disk, and then retire the incarnation when they connect.
	uncheckedPeers knowledge.SiteSet
}

// SaveDiskImage saves the disk's current content for a later Rollback.
func (n *Node) SaveDiskImage() {
	n.cluster.recordEvent("SavedImages", n.site)
	n.image = new(n.disk)
	n.image.records = slices.Clip(n.image.records)
}

// DamageDisk crashes the node and applies fault. It does not check IsDiskFaultTolerated.
func (n *Node) DamageDisk(fault DiskFault) {
	n.Crash(false)
	n.cluster.recordEvent(string(fault), n.site)
	loss := &diskLoss{isRollback: fault == Rollback, latestEpoch: n.cluster.getLatestEpoch(), durable: n.disk.store.Position, retiredIncarnation: n.incarnation}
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
		if previous := n.diskLoss; previous != nil {
			loss.isRollback, loss.isHidden = previous.isRollback, previous.isHidden
		}
	case Rollback:
		n.disk, loss.isHidden = *n.image, !n.provesRollback()
	}
	n.image, n.diskLoss = nil, loss
}

func (c *Cluster) getLatestEpoch() order.Epoch {
	return slices.Max(slices.AppendSeq([]order.Epoch{0}, maps.Keys(c.configurations)))
}

// provesRollback reports whether the node's proof would reveal a Rollback.
func (n *Node) provesRollback() bool {
	return n.proof.Incarnation == n.image.proof.Incarnation && n.proof.Version > n.image.proof.Version
}

// IsDiskFaultTolerated reports whether a DiskFault at this node that is not hidden is within the assumptions of docs/safety.md.
func (n *Node) IsDiskFaultTolerated() bool {
	return n.cluster.areDiskFaultsTolerated(n.cluster.GetDamagedSites().With(n.site), n.cluster.getHiddenRollbackSites())
}

// mayHideRollback is IsDiskFaultTolerated for a rollback without a proof.
func (n *Node) mayHideRollback() bool {
	return n.cluster.areDiskFaultsTolerated(n.cluster.GetDamagedSites().With(n.site), n.cluster.getHiddenRollbackSites().With(n.site))
}

// areDiskFaultsTolerated allows f damaged disks of which one is hidden, and any two from seven sites on.
func (c *Cluster) areDiskFaultsTolerated(damaged, hidden knowledge.SiteSet) bool {
	return damaged.Count() <= len(c.nodes)/2 && hidden.Count() <= 1 || damaged.Count() <= 2 && len(c.nodes) >= 7
}

func (c *Cluster) getHiddenRollbackSites() knowledge.SiteSet {
	return c.GetDamagedSites() & c.selectSites(func(n *Node) bool { return n.diskLoss != nil && n.diskLoss.isHidden })
}

// GetDamagedSites returns the sites that have not recovered from a DiskFault. A site has recovered when it
// serves again, its store is no older than the one that it lost, and it is no acceptor of an epoch in which it lost facts.
func (c *Cluster) GetDamagedSites() knowledge.SiteSet {
	return c.selectSites(func(n *Node) bool {
		if n.diskLoss != nil {
			n.diskLoss.uncheckedPeers &^= n.GetStatus().Connected
		}
		if loss := n.diskLoss; loss != nil && loss.uncheckedPeers == 0 && n.GetStatus().IsServing && !n.disk.store.Position.IsBefore(loss.durable) &&
			(!loss.isHidden || n.disk.truncationPosition.Epoch > loss.latestEpoch) {
			n.diskLoss = nil
		}
		return n.diskLoss != nil
	})
}
