package statemachine

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/changestore"
	"github.com/vurelia/onetrip/internal/storage/keychange"
)

// This file passes the executions and checkpoints to the files of the change feed, if change_retention is set.

// OpenWithChanges is Open for a machine that appends to changes, unless that is nil.
func OpenWithChanges(directory string, options Options, changes *changestore.Store) (*Machine, Checkpoint, error) {
	if changes == nil {
		return Open(directory, options)
	}
	writer, err := changes.OpenWriter(options.Partition)
	if err != nil {
		return nil, Checkpoint{}, err
	}
	options.beforeFlush = writer.Sync
	m, checkpoint, err := Open(directory, options)
	if err != nil {
		writer.Close()
		return nil, Checkpoint{}, err
	}
	writer.ResumeAt(checkpoint.Position)
	m.changeWriter, m.feed.NeedsChanges = writer, true
	return m, checkpoint, nil
}

// finishExecution publishes the events and the changes of the execution at position. piecePayload is nil unless that is a piece.
func (m *Machine) finishExecution(position order.Position, piecePayload []byte) {
	if m.changeWriter != nil {
		if executed := (keychange.Proposal{Position: position, Changes: m.feed.GetBuffer().GetCommittedChanges()}); len(executed.Changes) > 0 {
			if piecePayload != nil {
				executed.TransactionID = command.FindTransactionID(piecePayload)
			}
			m.changeWriter.AddProposal(executed)
		}
	}
	m.feed.FinishExecution(position)
}

// checkpointChanges precedes the store's receipt of the last checkpoint.
func (m *Machine) checkpointChanges() {
	if m.changeWriter != nil {
		m.changeWriter.AddCheckpoint(m.checkpoint.Position, cmp.Or(m.feed.CompletePosition, m.checkpoint.Position), m.checkpoint.Metadata)
	}
}
