package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// This file describes the rows of a survivor to a salvage (rule X23).

// maxListedPieces bounds SnapshotExtent.SuspendedSubtransactions.
const maxListedPieces = 8192

// PrepareSalvage passes the changes of exchange rows to the machine, since a replica without a majority writes no further
// checkpoint. It also lets a replica without a clock send the inputs through its frontier (rule L7). No batch may be running.
func (r *Replica) PrepareSalvage() {
	r.transactions.exchange.Rows.WriteChanges(r.executor.machine)
	r.leases.salvagedFrontier = r.positions.frontier
}

// ReadSnapshotExtent describes a snapshot at position. It calls visitWrite with the command of each suspended write.
func ReadSnapshotExtent(scan transaction.RowScanner, position order.Position, siteCount int, visitWrite func(command []byte)) (transaction.SnapshotExtent, error) {
	suspended, err := transaction.LoadSuspended(scan, format{siteCount: siteCount}.serializeSuspendedProposal)
	if err != nil {
		return transaction.SnapshotExtent{}, err
	}
	extent := transaction.SnapshotExtent{Complete: position, ListedThrough: position, SuspendedCount: len(suspended)}
	for _, p := range suspended {
		suspendedAt := order.Position{Epoch: p.id.epoch, Timestamp: p.timestamp}
		if extent.Complete = limitBySuspension(extent.Complete, suspendedAt); !p.isRead && !p.isCollection {
			visitWrite(p.getCommand())
		}
		if p.isPiece && len(extent.SuspendedSubtransactions) == maxListedPieces {
			extent.ListedThrough = limitBySuspension(extent.ListedThrough, suspendedAt)
		} else if p.isPiece {
			extent.SuspendedSubtransactions = append(extent.SuspendedSubtransactions, suspendedAt)
		}
	}
	return extent, nil
}
