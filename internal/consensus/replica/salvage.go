package replica

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file describes the rows of a survivor to a salvage (rule X23).

// maxListedPieces bounds SnapshotExtent.SuspendedPieces.
const maxListedPieces = 8192

// SnapshotExtent states which proposals have their results in a snapshot.
type SnapshotExtent struct {
	// Complete is the position through which all have.
	Complete order.Position `json:"complete"`
	// Above Complete, the pieces through ListedThrough have theirs unless they are in SuspendedPieces.
	ListedThrough   order.Position   `json:"listed_through"`
	SuspendedPieces []order.Position `json:"suspended_pieces,omitempty"`
	SuspendedCount  int              `json:"suspended_count,omitempty"`
}

// PrepareSalvage passes the changes of exchange rows to the machine, since a replica without a majority writes no further
// checkpoint. It also lets a replica without a clock send the inputs through its frontier (rule L7). No batch may be running.
func (r *Replica) PrepareSalvage() {
	r.transactions.rows.writeChanges(r.executor.machine)
	r.leases.salvagedFrontier = r.positions.frontier
}

// ReadSnapshotExtent describes a snapshot at position. It calls visitWrite with the command of each suspended write.
func ReadSnapshotExtent(scan RowScanner, position order.Position, siteCount int, visitWrite func(command []byte)) (SnapshotExtent, error) {
	suspended, err := loadRows(scan, rowSuspended, format{siteCount: siteCount}.serializeSuspendedProposal)
	if err != nil {
		return SnapshotExtent{}, err
	}
	extent := SnapshotExtent{Complete: position, ListedThrough: position, SuspendedCount: len(suspended)}
	for _, p := range suspended {
		suspendedAt := order.Position{Epoch: p.id.epoch, Timestamp: p.timestamp}
		if extent.Complete = limitBySuspension(extent.Complete, suspendedAt); !p.isRead && !p.isCollection {
			visitWrite(p.getCommand())
		}
		if p.isPiece && len(extent.SuspendedPieces) == maxListedPieces {
			extent.ListedThrough = limitBySuspension(extent.ListedThrough, suspendedAt)
		} else if p.isPiece {
			extent.SuspendedPieces = append(extent.SuspendedPieces, suspendedAt)
		}
	}
	return extent, nil
}

// VisitSplitTransactions calls visit for each transaction that has taken effect in a snapshot, and not in that of a partner.
// input is the snapshot's own, or nil for any number of transactions whose inputs are collected. It skips a partner without an extent.
func VisitSplitTransactions(scan RowScanner, extents map[slotmap.PartitionID]SnapshotExtent, visit func(partner slotmap.PartitionID, input []byte)) error {
	suspended := map[bound]bool{}
	for partner, extent := range extents {
		for _, position := range extent.SuspendedPieces {
			suspended[bound{partner, position}] = true
		}
	}
	scan([]byte{rowInput}, []byte{rowInput + 1}, func(_, value []byte) bool {
		row := decodeInputRow(value)
		for index, partner := range row.participants {
			extent, hasExtent := extents[partner.partition]
			if position := row.getPosition(index); hasExtent && (extent.ListedThrough.IsBefore(position) || suspended[bound{partner.partition, position}]) {
				visit(partner.partition, row.input)
			}
		}
		return true
	})
	bounds, err := loadRows(scan, rowBound, serializeBound)
	if err != nil {
		return err
	}
	for _, stored := range bounds {
		if extent, hasExtent := extents[stored.partition]; hasExtent && extent.Complete.IsBefore(stored.position) {
			visit(stored.partition, nil)
		}
	}
	return nil
}
