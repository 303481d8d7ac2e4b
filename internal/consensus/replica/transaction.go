package replica

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Transaction makes a request one piece of a transaction across partitions. Each participant's replica at one site gets one such request.
type Transaction struct {
	// ID is random, and is submitted to each participant at most once.
	ID uint64
	// Partitions are the participants, in ascending order.
	Partitions []slotmap.PartitionID
}

// PieceMachine is the part of a StateMachine for transactions across partitions. The position of a suspended proposal can be
// at or below the last checkpoint, here and in Execute. Its results then belong to the next checkpoint.
type PieceMachine interface {
	// ExecutePiece is Execute for a piece. inputs has the longest known input of each participant, or nil.
	ExecutePiece(position order.Position, keys []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) order.PieceResult
	// PutExchangeRow stores a row that belongs to checkpoints and snapshots, but to no slot. A nil value deletes it.
	PutExchangeRow(position order.Position, key, value []byte)
	// GetExchangeRow returns nil, or a value that is valid until the next call of the state machine.
	GetExchangeRow(key []byte) []byte
	// ScanExchangeRows visits the rows of the checkpoint that the state machine was restored from, or of a later one.
	ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool)
	// GetGlobalSwitchPosition returns the position after which the result of the last effective global proposal holds.
	GetGlobalSwitchPosition() order.Position
}

// GetCompletePosition returns the position through which every proposal is executed or aborted.
func (r *Replica) GetCompletePosition() order.Position { return r.positions.stable }
