package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	crosspartition "github.com/vurelia/onetrip/internal/execution/transaction"
)

// Without verdicts, the first replica that executes any piece of a transaction appends all its pieces to the histories of their partitions.
// The checks of each history then show that the transaction is atomic and strictly serializable.

// transaction is what the pieces of one transaction share.
type transaction struct {
	replica.Transaction
	// roundCount is the number of lines of each final input. A line needs the previous one of every input.
	roundCount int
	// attempts has, by timestamp, what each participant has published.
	attempts map[order.Timestamp][]publishedPiece
	pieces   []*Operation
	// With usesVerdicts, needsRows makes the verdicts void every attempt.
	usesVerdicts, needsRows bool
	// effectiveTimestamp is that of the attempt that has taken effect at some replica, or zero.
	effectiveTimestamp order.Timestamp
}

type publishedPiece struct {
	operation        *Operation
	position         order.Position
	line             string
	written, missing []Key
}

// ExecutePiece implements replica.PieceMachine.
func (m *machine) ExecutePiece(position order.Position, keys []Key, payload []byte, inputs [][]byte, needsReply bool) (result order.PieceResult) {
	if m.checkAccess(); m.UsesVerdicts(payload) {
		return m.executeSubtransaction(position, keys, payload, inputs, needsReply)
	}
	c, operation := m.node.cluster, m.history.getOperation(payload)
	t, ownIndex := operation.transaction, operation.getParticipantIndex()
	published := m.publishPiece(operation, position, keys, ownIndex)
	knownCount := t.roundCount
	for index, input := range inputs {
		lineCount := bytes.Count(input, []byte("\n"))
		if !bytes.Equal(input, bytes.Repeat([]byte(published[index].line), lineCount)) {
			c.failf("site %d has the input %q for %v; expected lines %q", m.node.site, input, operation, published[index].line)
		}
		if index != ownIndex {
			knownCount = min(knownCount, lineCount)
		}
	}
	result.Input = bytes.Repeat([]byte(published[ownIndex].line), min(knownCount+1, t.roundCount))
	if result.IsFinished = knownCount == t.roundCount; !result.IsFinished {
		return result
	}
	if result.Undeclared = published[ownIndex].missing; slices.ContainsFunc(published, func(p publishedPiece) bool { return p.missing != nil }) {
		return result
	}
	for _, p := range published {
		if h := &p.operation.node.cluster.history; !p.operation.HasTakenEffect() {
			h.appendWrite(p.operation, p.position, p.written)
			h.revealWrite(p.operation)
		}
	}
	t.recordEffect(c, position.Timestamp)
	result.HasEffect = true
	result.Reply, _ = m.Execute(position, keys, payload, needsReply)
	return result
}

// publishPiece checks that all replicas derive the same input.
func (m *machine) publishPiece(operation *Operation, position order.Position, keys []Key, ownIndex int) []publishedPiece {
	t, own := operation.transaction, publishedPiece{operation: operation, position: position}
	own.written, own.missing = m.listWrittenKeys(operation, keys)
	own.line = fmt.Sprintf("%v %x %v%*s\n", position, m.encodeReply(operation), own.missing, m.node.cluster.inputPaddingBytes, "")
	if t.attempts[position.Timestamp] == nil {
		t.attempts[position.Timestamp] = make([]publishedPiece, len(t.Partitions))
	}
	published := t.attempts[position.Timestamp]
	if other := published[ownIndex].line; other != "" && other != own.line {
		m.node.cluster.failf("site %d derives the input %q for %v; another replica had %q", m.node.site, own.line, operation, other)
	}
	published[ownIndex] = own
	return published
}

// exchangeRowChange is an element of a machine's journal.
type exchangeRowChange struct {
	position order.Position
	key      string
	value    []byte
}

// PutExchangeRow implements replica.PieceMachine.
func (m *machine) PutExchangeRow(position order.Position, key, value []byte) {
	m.checkAccess()
	m.rowChanges = append(m.rowChanges, exchangeRowChange{position, string(key), bytes.Clone(value)})
	isApplied := m.appliedInputs[position] != nil && bytes.HasSuffix(value, m.appliedInputs[position])
	if bytes.Equal(key, crosspartition.BuildSuspendedRowKey(position)) && (value == nil || isApplied) {
		m.latePositions = slices.DeleteFunc(m.latePositions, func(late order.Position) bool { return late == position })
	}
}

// GetExchangeRow implements replica.PieceMachine.
func (m *machine) GetExchangeRow(key []byte) []byte {
	m.checkAccess()
	for _, change := range slices.Backward(m.rowChanges) {
		if change.key == string(key) {
			return change.value
		}
	}
	return m.checkpoint.exchangeRows[string(key)]
}

// ScanExchangeRows implements replica.PieceMachine.
func (m *machine) ScanExchangeRows(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(m.checkpoint.exchangeRows)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), m.checkpoint.exchangeRows[key]) {
			return
		}
	}
}

// checkpointExchangeRows returns the rows at position, and removes their changes from the journal.
func (m *machine) checkpointExchangeRows(position order.Position) map[string][]byte {
	if len(m.latePositions) > 0 { // Rule X13.
		m.node.cluster.failf("a checkpoint of site %d has the proposal at %s and its result", m.node.site, formatPosition(m.latePositions[0]))
	}
	if len(m.rowChanges) == 0 {
		return m.checkpoint.exchangeRows
	}
	rows := map[string][]byte{}
	maps.Copy(rows, m.checkpoint.exchangeRows)
	m.rowChanges = slices.DeleteFunc(m.rowChanges, func(change exchangeRowChange) bool {
		if position.IsBefore(change.position) {
			return false
		}
		if rows[change.key] = change.value; change.value == nil {
			delete(rows, change.key)
		}
		return true
	})
	return rows
}

// isLate reports whether the proposal at position, which m is about to execute, is suspended, and the stable position has passed it.
func (m *machine) isLate(position order.Position) bool {
	return m.node.cluster.partitions != nil && m.node.replica.IsSuspended(position) && !m.node.replica.GetStablePosition().IsBefore(position)
}
