package statemachine

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file implements replica.PieceMachine.

// ExecutePiece is Execute for a piece of a transaction across partitions.
func (m *Machine) ExecutePiece(position order.Position, keys []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) order.PieceResult {
	m.feed.StartExecution(position)
	result, err := command.ExecutePiece(m.beginExecution(position), position, keys, payload, inputs, needsReply)
	if err != nil {
		m.stopOnExecutionError(position, err)
	}
	if m.finishExecution(position, payload); result.HasEffect {
		m.options.Waiters.NotifyKeys(keys)
	}
	return result
}

// AssembleReply finishes a piece whose result had NeedsResults.
func (m *Machine) AssembleReply(position order.Position, payload []byte, inputs [][]byte, needsReply bool) []byte {
	reply, err := command.AssembleReply(m.beginExecution(position), position, payload, inputs, needsReply)
	if err != nil {
		m.stopOnExecutionError(position, err)
	}
	return reply
}

// ForecastVerdicts evaluates pending, which must not be empty, on the latest rows.
func (m *Machine) ForecastVerdicts(pending []verdict.Pending, isContinued bool) {
	prepareState := func(payloads [][]byte) command.State {
		m.PrefetchMemory(payloads)
		return m.beginCommand()
	}
	if err := m.forecaster.ForecastVerdicts(pending, isContinued, prepareState); err != nil {
		m.stopOnExecutionError(pending[0].Position, err)
	}
}

// UsesVerdicts is command.UsesVerdicts.
func (*Machine) UsesVerdicts(payload []byte) bool { return command.UsesVerdicts(payload) }

// RequireRows is command.RequireRows.
func (*Machine) RequireRows(payload []byte) { command.RequireRows(payload) }

// TrimPiece is command.TrimPiece.
func (*Machine) TrimPiece(payload []byte) []byte { return command.TrimPiece(payload) }

// FindTokenKey is command.FindTokenKey.
func (*Machine) FindTokenKey(payload []byte) (key order.KeyHash, hasToken bool) {
	return command.FindTokenKey(payload)
}

func buildExchangeKey(key []byte) []byte { return append([]byte{rowformat.RowExchange}, key...) }

// PutExchangeRow copies key and value. A nil value deletes the row.
func (m *Machine) PutExchangeRow(position order.Position, key, value []byte) {
	if rows := m.beginExecution(position); value == nil {
		rows.Delete(buildExchangeKey(key))
	} else {
		rows.Set(buildExchangeKey(key), value)
	}
}

// GetExchangeRow returns nil, or the latest value, which is valid until the next call of the machine.
func (m *Machine) GetExchangeRow(key []byte) []byte {
	if value, isStored := m.beginCommand().Get(buildExchangeKey(key)); isStored {
		return value
	}
	return nil
}

// ScanExchangeRows visits the store's exchange rows in [from, to). A nil to is unbounded. Any goroutine may call it.
func (m *Machine) ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool) {
	end := []byte{rowformat.RowExchange + 1}
	if to != nil {
		end = buildExchangeKey(to)
	}
	m.store.Scan(buildExchangeKey(from), end, func(storageKey, value []byte) bool { return visit(storageKey[1:], value) })
}

// GetGlobalSwitchPosition returns the position after which the latest token bound holds.
func (m *Machine) GetGlobalSwitchPosition() order.Position {
	var record rowformat.BoundRecord
	if encoded, isStored := m.beginCommand().Get([]byte(rowformat.TokenBoundKey)); isStored {
		rowformat.SerializeBoundRecord(codec.NewDecoder(encoded), &record)
	}
	return record.SwitchPosition
}
