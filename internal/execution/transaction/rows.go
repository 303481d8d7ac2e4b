package transaction

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// The first byte of the key of an exchange row is its kind. Integers are big-endian.
const (
	rowBound     = 'b' // partition -> bound
	rowInput     = 'i' // position -> inputRow
	rowSuspended = 's' // position -> the replica's encoding of the proposal
)

// RowStore is the part of a state machine that stores the exchange rows.
type RowStore interface {
	// PutExchangeRow stores a row that belongs to checkpoints and snapshots, but to no slot. A nil value deletes it.
	PutExchangeRow(position order.Position, key, value []byte)
	// GetExchangeRow returns nil, or a value that is valid until the next call of the state machine.
	GetExchangeRow(key []byte) []byte
	// ScanExchangeRows visits the rows of the checkpoint that the state machine was restored from, or of a later one.
	ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool)
}

// RowScanner visits the exchange rows of a store or a snapshot, as RowStore.ScanExchangeRows does.
type RowScanner func(from, to []byte, visit func(key, value []byte) bool)

// inputRow is the input of a subtransaction that has taken effect (rule X9).
type inputRow struct {
	Envelope
	input []byte
}

// bound is a floor of a partner. Inputs for its subtransactions at or below that position may have been collected.
type bound struct {
	partition slotmap.PartitionID
	position  order.Position
}

type rowChange struct {
	position   order.Position
	key, value []byte
}

// Rows defers the changes of exchange rows, since a batch may be running. They precede each checkpoint and each read of a row.
type Rows struct {
	changes []rowChange
	bounds  map[slotmap.PartitionID]order.Position
}

func serializeInputRow(c *codec.Coder, row *inputRow) {
	serializeEnvelope(c, &row.Envelope)
	codec.Bytes(c, &row.input)
}

func serializeBound(c *codec.Coder, b *bound) {
	codec.Unsigned(c, &b.partition)
	order.SerializePosition(c, &b.position, 0)
}

const rowKeyBytes = 1 + 8 + 8

func buildRowKey(kind byte, position order.Position) []byte {
	return appendRowKey(make([]byte, 0, rowKeyBytes), kind, position)
}

func appendRowKey(buffer []byte, kind byte, position order.Position) []byte {
	buffer = append(buffer, kind)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(position.Epoch)), uint64(position.Timestamp))
}

func (x *Rows) putRow(position order.Position, key, value []byte) {
	x.changes = append(x.changes, rowChange{position, key, value})
}

func (x *Rows) putInput(s *Subtransaction) {
	const envelopeBytes = 40
	position, row := s.GetPosition(), inputRow{s.envelope, s.inputs[s.ownIndex]}
	encoder := codec.NewEncoder(appendRowKey(make([]byte, 0, rowKeyBytes+envelopeBytes+len(row.input)), rowInput, position))
	serializeInputRow(encoder, &row)
	x.putRow(position, encoder.GetBytes()[:rowKeyBytes:rowKeyBytes], encoder.GetBytes()[rowKeyBytes:])
}

// PutSuspended stores the encoding of the proposal that is suspended at position. A nil value deletes it.
func (x *Rows) PutSuspended(position order.Position, value []byte) {
	x.putRow(position, BuildSuspendedRowKey(position), value)
}

func (x *Rows) raiseBound(position order.Position, raised bound) {
	if x.bounds[raised.partition].IsBefore(raised.position) {
		x.bounds[raised.partition] = raised.position
		x.putRow(position, binary.BigEndian.AppendUint16([]byte{rowBound}, uint16(raised.partition)), codec.AppendEncoded(nil, &raised, serializeBound))
	}
}

// WriteChanges passes the deferred changes to store.
func (x *Rows) WriteChanges(store RowStore) {
	for _, change := range x.changes {
		store.PutExchangeRow(change.position, change.key, change.value)
	}
	clear(x.changes)
	x.changes = x.changes[:0]
}

// loadInputRow returns the zero value if there is none.
func loadInputRow(store RowStore, position order.Position) inputRow {
	if value := store.GetExchangeRow(buildRowKey(rowInput, position)); value != nil {
		return decodeInputRow(value)
	}
	return inputRow{}
}

func decodeInputRow(value []byte) (row inputRow) {
	if err := codec.DecodeInto(value, &row, serializeInputRow); err != nil {
		failInvariant("an input row cannot be decoded: %v", err)
	}
	return row
}

func hasRows(scan RowScanner, kind byte) (isFound bool) {
	scan([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// loadRows returns the values of all rows of a kind.
func loadRows[T any](scan RowScanner, kind byte, serialize func(*codec.Coder, *T)) (values []*T, err error) {
	scan([]byte{kind}, []byte{kind + 1}, func(key, value []byte) bool {
		values = append(values, new(T))
		if err = codec.DecodeInto(bytes.Clone(value), values[len(values)-1], serialize); err != nil {
			err = fmt.Errorf("decode the exchange row %x: %w", key, err)
		}
		return err == nil
	})
	return values, err
}

// VisitSubtransactionPositions visits the position of each subtransaction of a transaction, if key and value are its input row.
func VisitSubtransactionPositions(key, value []byte, visit func(slotmap.PartitionID, order.Position)) {
	if key[0] == rowInput {
		row := decodeInputRow(value)
		for index, participant := range row.Participants {
			visit(participant.Partition, row.getPosition(index))
		}
	}
}

// RestoreRows follows the restoration of a checkpoint. It discards the deferred changes and queries, and reports whether an input is stored.
func (x *Exchange) RestoreRows(scan RowScanner) (hasInputs bool, err error) {
	x.Rows, x.rowQueries = Rows{bounds: map[slotmap.PartitionID]order.Position{}}, nil
	bounds, err := loadRows(scan, rowBound, serializeBound)
	if err != nil {
		return false, err
	}
	for _, stored := range bounds {
		x.Rows.bounds[stored.partition] = stored.position
	}
	return hasRows(scan, rowInput), nil
}

// LoadSuspended decodes the values of PutSuspended, in position order.
func LoadSuspended[T any](scan RowScanner, serialize func(*codec.Coder, *T)) ([]*T, error) {
	return loadRows(scan, rowSuspended, serialize)
}

// HasSuspendedProposals reports whether a snapshot lacks results at or below its position. Other replicas' may then differ from it.
func HasSuspendedProposals(scan RowScanner) bool { return hasRows(scan, rowSuspended) }

// BuildSuspendedRowKey returns the key of the exchange row that holds the proposal at position while it is suspended.
func BuildSuspendedRowKey(position order.Position) []byte { return buildRowKey(rowSuspended, position) }
