package transaction

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file describes the transactions in a snapshot to a backup (rule X18) and to a salvage (rule X23).

// FindRequiredPositions returns, for each participant of the transactions that have taken effect in a snapshot, an upper
// bound of the positions of its subtransactions (rule X18). By rule X10 each such transaction has an input row, or is below the bounds.
func FindRequiredPositions(scan RowScanner) (map[slotmap.PartitionID]order.Position, error) {
	required := map[slotmap.PartitionID]order.Position{}
	bounds, err := loadRows(scan, rowBound, serializeBound)
	for _, stored := range bounds {
		required[stored.partition] = stored.position
	}
	scan([]byte{rowInput}, []byte{rowInput + 1}, func(_, value []byte) bool {
		row := decodeInputRow(value)
		for index, partner := range row.Participants {
			if position := row.getPosition(index); required[partner.Partition].IsBefore(position) {
				required[partner.Partition] = position
			}
		}
		return true
	})
	return required, err
}

// SnapshotExtent states which proposals have their results in a snapshot.
type SnapshotExtent struct {
	// Complete is the position through which all have.
	Complete order.Position `json:"complete"`
	// Above Complete, the subtransactions through ListedThrough have theirs unless they are in SuspendedSubtransactions.
	ListedThrough            order.Position   `json:"listed_through"`
	SuspendedSubtransactions []order.Position `json:"suspended_pieces,omitempty"`
	SuspendedCount           int              `json:"suspended_count,omitempty"`
}

// VisitSplitTransactions calls visit for each transaction that has taken effect in a snapshot, and not in that of a partner.
// input is the snapshot's own, or nil for any number of transactions whose inputs are collected. It skips a partner without an extent.
func VisitSplitTransactions(scan RowScanner, extents map[slotmap.PartitionID]SnapshotExtent, visit func(partner slotmap.PartitionID, input []byte)) error {
	suspended := map[bound]bool{}
	for partner, extent := range extents {
		for _, position := range extent.SuspendedSubtransactions {
			suspended[bound{partner, position}] = true
		}
	}
	scan([]byte{rowInput}, []byte{rowInput + 1}, func(_, value []byte) bool {
		row := decodeInputRow(value)
		for index, partner := range row.Participants {
			extent, hasExtent := extents[partner.Partition]
			if position := row.getPosition(index); hasExtent && (extent.ListedThrough.IsBefore(position) || suspended[bound{partner.Partition, position}]) {
				visit(partner.Partition, row.input)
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
