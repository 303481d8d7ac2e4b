package replica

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
	rowSuspended = 's' // position -> suspendedProposal
)

// RowScanner visits the exchange rows of a store or a snapshot, as PieceMachine.ScanExchangeRows does.
type RowScanner func(from, to []byte, visit func(key, value []byte) bool)

// inputRow is the input of a piece that has taken effect (rule X9).
type inputRow struct {
	envelope
	input []byte
}

// bound is a floor of a partner. Inputs for its pieces at or below that position may have been collected.
type bound struct {
	partition slotmap.PartitionID
	position  order.Position
}

type rowChange struct {
	position   order.Position
	key, value []byte
}

// exchangeRows defers the changes of exchange rows, since a batch may be running. They precede each checkpoint and each read of a row.
type exchangeRows struct {
	changes []rowChange
	bounds  map[slotmap.PartitionID]order.Position
}

func serializeInputRow(c *codec.Coder, row *inputRow) {
	serializeEnvelope(c, &row.envelope)
	codec.Bytes(c, &row.input)
}

func serializeBound(c *codec.Coder, b *bound) {
	codec.Unsigned(c, &b.partition)
	serializePosition(c, &b.position, 0)
}

func buildRowKey(kind byte, position order.Position) []byte {
	key := append(make([]byte, 0, 1+8+8), kind)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(position.Epoch)), uint64(position.Timestamp))
}

func (x *exchangeRows) putRow(position order.Position, key, value []byte) {
	x.changes = append(x.changes, rowChange{position, key, value})
}

func (x *exchangeRows) putInput(c *piece) {
	const envelopeBytes = 40
	position, row := c.getPosition(c.ownIndex), inputRow{c.envelope, c.inputs[c.ownIndex]}
	encoder := codec.NewEncoder(make([]byte, 0, envelopeBytes+len(row.input)))
	serializeInputRow(encoder, &row)
	x.putRow(position, buildRowKey(rowInput, position), encoder.GetBytes())
}

func (x *exchangeRows) raiseBound(position order.Position, raised bound) {
	if x.bounds[raised.partition].IsBefore(raised.position) {
		putEntry(&x.bounds, raised.partition, raised.position)
		x.putRow(position, binary.BigEndian.AppendUint16([]byte{rowBound}, uint16(raised.partition)), appendEncoded(nil, &raised, serializeBound))
	}
}

func (x *exchangeRows) writeChanges(machine PieceMachine) {
	for _, change := range x.changes {
		machine.PutExchangeRow(change.position, change.key, change.value)
	}
	clear(x.changes)
	x.changes = x.changes[:0]
}

// loadInputRow returns the zero value if there is none.
func loadInputRow(machine PieceMachine, position order.Position) inputRow {
	if value := machine.GetExchangeRow(buildRowKey(rowInput, position)); value != nil {
		return decodeInputRow(value)
	}
	return inputRow{}
}

func decodeInputRow(value []byte) (row inputRow) {
	if err := decodeInto(value, &row, serializeInputRow); err != nil {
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
		if err = decodeInto(bytes.Clone(value), values[len(values)-1], serialize); err != nil {
			err = fmt.Errorf("decode the exchange row %x: %w", key, err)
		}
		return err == nil
	})
	return values, err
}

// restoreExchangeRows follows the restoration of a checkpoint.
func (r *Replica) restoreExchangeRows() error {
	t := &r.transactions
	r.dropSuspendedProposals()
	t.rows, t.exchange.rowQueries, r.positions.needsSnapshot = exchangeRows{}, nil, false
	t.isUsed = t.isUsed || hasRows(r.executor.machine.ScanExchangeRows, rowInput)
	bounds, err := loadRows(r.executor.machine.ScanExchangeRows, rowBound, serializeBound)
	if err != nil {
		return err
	}
	for _, stored := range bounds {
		putEntry(&t.rows.bounds, stored.partition, stored.position)
	}
	return r.restoreSuspendedProposals()
}

// VisitPiecePositions visits the position of each piece of a transaction, if key and value are its input row.
func VisitPiecePositions(key, value []byte, visit func(slotmap.PartitionID, order.Position)) {
	if key[0] == rowInput {
		row := decodeInputRow(value)
		for index, participant := range row.participants {
			visit(participant.partition, row.getPosition(index))
		}
	}
}
