package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Row is a record, a token or a token horizon in its stored form. The rows of a slot are its whole
// state: the expiry index and the key count are derived from them when they are written.
type Row struct {
	StorageKey []byte
	// Value is empty in a row that CompileRows is to delete.
	Value []byte
}

// GetSlot returns the hash slot of a row that was scanned or has passed Validate.
func (r Row) GetSlot() uint16 { return decodeSlot(r.StorageKey) }

// GetSize returns the bytes of the row's storage key and value.
func (r Row) GetSize() int { return len(r.StorageKey) + len(r.Value) }

// Clone returns a copy of the row in one allocation.
func (r Row) Clone() Row {
	buffer := append(append(make([]byte, 0, r.GetSize()), r.StorageKey...), r.Value...)
	return Row{StorageKey: buffer[:len(r.StorageKey):len(r.StorageKey)], Value: buffer[len(r.StorageKey):]}
}

// Validate returns an error unless the storage key is well formed and this binary reads the value.
func (r Row) Validate() error {
	if err := validateStorageKey(r.StorageKey); err != nil || len(r.Value) == 0 {
		return err
	}
	decoder := codec.NewDecoder(r.Value)
	switch r.StorageKey[0] {
	case rowRecord:
		var buffer [128]byte
		if key := r.StorageKey[recordPrefixBytes:]; !bytes.Equal(appendRecordKey(buffer[:0], key, order.HashKey(key)), r.StorageKey) {
			return fmt.Errorf("storage key %.64q has the slot or hash prefix of another key", r.StorageKey)
		}
		serializeRecord(decoder, new(record))
	case RowCompactToken:
		if !bytes.Equal(appendCompactTokenKey(nil, convertToTokenKey(r.StorageKey)), r.StorageKey) {
			return fmt.Errorf("storage key %.64q has the hash prefix of another token", r.StorageKey)
		}
		fallthrough
	case rowToken:
		serializeTokenRecord(decoder, new(tokenRecord))
	default:
		serializeHorizon(decoder, new(milliseconds))
	}
	return decoder.Finish()
}

func validateStorageKey(storageKey []byte) error {
	if size := len(storageKey); size >= slotPrefixBytes && decodeSlot(storageKey) < slotmap.SlotCount {
		if kind := storageKey[0]; (kind == rowRecord || kind == RowCompactToken) && size >= recordPrefixBytes || kind == rowToken || kind == rowHorizon {
			return nil
		}
	}
	return fmt.Errorf("storage key %.64q names no record, token or horizon", storageKey)
}

// RowScanner is an ordered view of a partition's rows, such as a statemachine.Snapshot.
type RowScanner interface {
	Scan(from, to []byte, visit func(storageKey, value []byte) bool)
}

// ScanRows visits the rows of the slots from firstSlot through lastSlot until visit returns false:
// the horizons, the records and then the tokens, each by slot. A row is valid only during its visit.
// The horizons include the partition's bound, so they account for every token that is omitted. No token has two rows.
// A token that the bound covers is marked as expired, because the bound of the partition that receives it may be lower.
func ScanRows(scanner RowScanner, firstSlot, lastSlot uint16, visit func(Row) bool) {
	nextBound := scanBoundRecord(scanner).next
	bound, hasLegacyTokens := nextBound.getDiscardBound(), false
	shouldContinue := scanHorizons(scanner, firstSlot, lastSlot, milliseconds(bound.CreatedAt), visit)
	scanner = omitCoveredTokens(scanner, bound)
	for _, kind := range [...]byte{rowRecord, rowToken, RowCompactToken} {
		if !shouldContinue {
			return
		}
		scanner.Scan(appendSlotPrefix(nil, kind, firstSlot), appendSlotPrefix(nil, kind, lastSlot+1), func(storageKey, value []byte) bool {
			hasLegacyTokens = hasLegacyTokens || IsLegacyToken(storageKey)
			if kind == RowCompactToken && isTokenExpired(nextBound, value) {
				if hasLegacyTokens && isTokenSuperseded(scanner, Row{storageKey, value}) {
					return true
				}
				value = markTokenExpired(value)
			}
			shouldContinue = visit(Row{StorageKey: storageKey, Value: value})
			return shouldContinue
		})
	}
}

// The size at which a RowBatch is full. It bounds the time that one proposal occupies a partition's loop.
const (
	maxBatchRows  = 256
	maxBatchBytes = 128 << 10
)

// RowBatch collects the rows of one proposal. The zero value is empty.
type RowBatch struct {
	Rows      []Row
	ByteCount int
}

// AddRow appends row, without copying its bytes, and reports whether the batch is now full.
func (b *RowBatch) AddRow(row Row) (isFull bool) {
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
	// RowModeKeepRefunds is RowModeOverwrite, but keeps a key that has a pending refund.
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
func CompileRows(rows []Row, options RowOptions) (Operation, error) {
	if len(rows) == 0 || len(rows) > MaxWriteKeys || options.Mode > RowModeDeleteEqual {
		return Operation{}, fmt.Errorf("ERR a row write has %d rows and mode %d; it needs 1 to %d rows and a mode up to %d",
			len(rows), options.Mode, MaxWriteKeys, RowModeDeleteEqual)
	}
	write := instruction{opcode: opcodeWriteRows, options: optionAmount, amount: int64(options.Mode), words: make([][]byte, 0, 2*len(rows))}
	for _, row := range rows {
		if err := row.Validate(); err != nil {
			return Operation{}, fmt.Errorf("ERR invalid row: %w", err)
		}
		write.words = append(write.words, row.StorageKey, row.Value)
	}
	conditions := options.Conditions.selectConditions(rows)
	write.setRowConditions(conditions)
	compiled, slot := program{instructions: []instruction{write}}, rows[0].GetSlot()
	if len(options.Token) > 0 {
		compiled.tokenKey, compiled.retention = buildInternalTokenKey(slot, internalBatch+string(options.Token)), options.getRetention()
	}
	keys := compiled.hashClientKeys()
	for _, row := range rows {
		keys = row.appendPendingCounters(keys)
	}
	for _, listed := range conditions.CounterDeadlines {
		keys = append(keys, order.HashKey(listed.Counter))
	}
	return compiled.buildOperation(KindWrite, slot, keys), nil
}

// IsClientCommand is false for a row write and for the proposals of the sweep, which run during a restore.
func IsClientCommand(payload []byte) bool {
	var decoded program
	return decoded.decodePayload(payload) != nil || len(decoded.instructions) == 0 ||
		!slices.Contains([]opcode{opcodeWriteRows, opcodeSweepKeys, opcodeSweepTokens, opcodeRaiseTokenBound, opcodeSettle, opcodeClearTombstones}, decoded.instructions[0].opcode)
}
