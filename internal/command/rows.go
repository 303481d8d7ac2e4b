package command

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The size at which a RowBatch is full. It bounds the time that one proposal occupies a partition's loop.
const (
	maxBatchRows  = 256
	maxBatchBytes = 128 << 10
)

// RowBatch collects the rows of one proposal. The zero value is empty.
type RowBatch struct {
	Rows      []rowformat.Row
	ByteCount int
}

// AddRow appends row, without copying its bytes, and reports whether the batch is now full.
func (b *RowBatch) AddRow(row rowformat.Row) (isFull bool) {
	b.Rows, b.ByteCount = append(b.Rows, row), b.ByteCount+row.GetSize()
	return len(b.Rows) >= maxBatchRows || b.ByteCount >= maxBatchBytes
}

// RowMode selects what a written record does to an existing one. Tokens are always replaced.
type RowMode uint8

const (
	// RowModeCopy stores or deletes each row as it is, with its watch marker, and expires nothing.
	RowModeCopy RowMode = iota
	// RowModeOverwrite replaces a key as SET does: an expired one is refunded first, and a WATCH fails.
	RowModeOverwrite
	// RowModeInsert is RowModeOverwrite for absent keys, and keeps the others.
	RowModeInsert
	// RowModeKeepRefunds is RowModeOverwrite, but keeps a key that has a pending refund. It is the mode of an import, so deadlines are absolute.
	RowModeKeepRefunds
	// RowModeDeleteEqual deletes a key that has the row's value and deadline, and keeps any other.
	RowModeDeleteEqual
)

// RowOptions configures CompileRows.
type RowOptions struct {
	Mode RowMode
	// Token, unless empty, makes the Operation take effect at most once, as ONCE does. It belongs to the
	// slot of the first row, and is kept for the retention in Options.
	Token      []byte
	Conditions RowConditions
	Options
}

// CompileRows returns an internal write that stores rows atomically, with their expiry index and key
// count. The rows may be of any slots of one partition, and need distinct storage keys. Repeating the
// write changes nothing unless another write came between. The reply is an integer: the number of
// existing keys that the mode or the conditions kept.
func CompileRows(rows []rowformat.Row, options RowOptions) (Operation, error) {
	if len(rows) == 0 || len(rows) > MaxWriteKeys || options.Mode > RowModeDeleteEqual {
		return Operation{}, fmt.Errorf("ERR a row write has %d rows and mode %d; it needs 1 to %d rows and a mode up to %d",
			len(rows), options.Mode, MaxWriteKeys, RowModeDeleteEqual)
	}
	write := registry.Instruction{Opcode: registry.OpcodeWriteRows, Options: registry.OptionAmount, Amount: int64(options.Mode), Words: make([][]byte, 0, 2*len(rows))}
	for _, row := range rows {
		if err := row.Validate(); err != nil {
			return Operation{}, fmt.Errorf("ERR invalid row: %w", err)
		}
		write.Words = append(write.Words, row.StorageKey, row.Value)
	}
	conditions := options.Conditions.selectConditions(rows)
	setRowConditions(&write, conditions)
	compiled, slot := program{instructions: []registry.Instruction{write}}, rows[0].GetSlot()
	if len(options.Token) > 0 {
		compiled.tokenKey, compiled.retention = rowformat.BuildInternalTokenKey(slot, rowformat.InternalBatch+string(options.Token)), options.getRetention()
	}
	keys := compiled.hashClientKeys()
	for _, row := range rows {
		if keys = row.AppendCollectionOwner(row.AppendPendingCounters(keys)); options.Mode != RowModeCopy {
			keys = appendSuspendedSlot(keys, row)
		}
	}
	for _, listed := range conditions.CounterDeadlines {
		keys = append(keys, order.HashKey(listed.Counter))
	}
	return compiled.buildOperation(KindWrite, slot, keys), nil
}

// IsClientCommand is false for a row write and for the proposals of the sweep, which run during a restore.
func IsClientCommand(payload []byte) bool {
	var decoded program
	return decoded.decodePayload(payload) != nil || len(decoded.instructions) == 0 || !hasTrait(&decoded.instructions[0], registry.TraitInternal)
}
