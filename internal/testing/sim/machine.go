package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// Key is the index of a key of the model state machine.
type Key = order.KeyHash

// checkpoint is the content of a store. It is immutable, and the zero value is an empty store.
type checkpoint struct {
	replica.Checkpoint
	lengths      []int
	exchangeRows map[string][]byte
}

// machine is the model state machine. A write appends its operation to a list for each of its keys.
// Every replica's list must be a prefix of the one in history, so a machine stores only the lengths.
type machine struct {
	node       *Node
	history    *history
	lengths    []int
	checkpoint checkpoint
	writeCount uint32
	rowChanges []exchangeRowChange
	// latePositions are those of the executed proposals whose suspended rows remain.
	latePositions []order.Position
	// appliedInputs has the own input of each piece that was executed before its reply.
	appliedInputs map[order.Position][]byte
	// These bound the lengths after the proposals of the current forecast.
	minLengths, maxLengths map[Key]int
	// These cover the writes that were executed since the start or the last snapshot.
	highestPosition, lastGlobalPosition order.Position
}

func newMachine(n *Node, restored checkpoint) *machine {
	m := &machine{node: n, history: &n.cluster.history, lengths: make([]int, n.cluster.options.KeyCount), checkpoint: restored, appliedInputs: map[order.Position][]byte{}}
	copy(m.lengths, restored.lengths)
	return m
}

func (m *machine) Execute(position order.Position, keys []Key, payload []byte, needsReply bool) (reply []byte, undeclared []Key) {
	m.checkAccess()
	operation := m.history.getOperation(payload)
	if !m.checkpoint.Position.IsBefore(position) && !m.isLate(position) {
		m.node.cluster.failf("site %d executes %v at %s, which is not after its checkpoint", m.node.site, operation, formatPosition(position))
	}
	if m.NeedsTimeBoundsWitnesses(payload) && !operation.hasCheckedTimeBounds {
		m.node.cluster.failf("site %d executes %v, whose stamp no other site has checked", m.node.site, operation)
	}
	written, missingKeys := m.listWrittenKeys(operation, keys)
	if missingKeys != nil {
		return nil, missingKeys
	}
	if !operation.IsRead {
		m.history.checkGlobalOrder(m, operation, position)
		m.history.checkWrite(m, operation, position, written)
		for _, key := range written {
			m.lengths[key]++
		}
		if m.writeCount++; m.isLate(position) {
			m.latePositions = append(m.latePositions, position)
		}
	}
	if !needsReply {
		return nil, nil
	}
	return m.encodeReply(operation), nil
}

// listWrittenKeys returns the keys that operation would access now, and those that it needs besides declared.
func (m *machine) listWrittenKeys(operation *Operation, declared []Key) (written, missing []Key) {
	if len(operation.UndeclaredKeys) == 0 || !operation.IsRead && m.lengths[operation.Keys[0]]%2 != 0 {
		return operation.Keys, nil
	}
	return slices.Concat(operation.Keys, operation.UndeclaredKeys), operation.findMissingKeys(declared)
}

// GetChangeCount implements replica.StateMachine.
func (m *machine) GetChangeCount() uint32 { return m.writeCount }

// IsRandomRead implements replica.StateMachine.
func (*machine) IsRandomRead([]byte) bool { return false }

// checkAccess fails for a call that would race with RunBatch.
func (m *machine) checkAccess() {
	if m.node.hasBatch {
		panic("the replica uses the state machine during a batch")
	}
}

func (m *machine) Read(payload []byte) (reply []byte, ok bool) {
	m.checkAccess()
	operation := m.history.getOperation(payload)
	return m.encodeReply(operation), !operation.NeedsProposal && len(operation.UndeclaredKeys) == 0
}

// encodeReply encodes the length of each key that operation observes.
func (m *machine) encodeReply(operation *Operation) []byte {
	lengths := m.lengths
	if len(operation.Keys) == 0 {
		lengths = newMachine(m.node, m.checkpoint).lengths
	}
	var reply []byte
	for _, key := range operation.observedKeys {
		reply = binary.AppendUvarint(reply, uint64(lengths[key]))
	}
	return reply
}

func (m *machine) PrefetchMemory([][]byte) {}

// PrefetchFingerprints implements replica.StateMachine.
func (m *machine) PrefetchFingerprints([]order.KeyHash) {}

func (m *machine) Checkpoint(position order.Position, metadata []byte) {
	m.checkAccess()
	if position.IsBefore(m.checkpoint.Position) {
		m.node.cluster.failf("site %d moves its checkpoint back to %s", m.node.site, formatPosition(position))
	}
	m.checkpoint = checkpoint{Checkpoint: replica.Checkpoint{Position: position, Metadata: metadata}, exchangeRows: m.checkpointExchangeRows(position)}
	m.checkpoint.lengths = m.history.checkCheckpoint(m, position)
}

// AddTimeBounds implements replica.StateMachine. No simulated command depends on the time.
func (m *machine) AddTimeBounds(payload []byte, _ time.Duration, _ bool) ([]byte, bool) {
	if t := m.history.getOperation(payload).transaction; t != nil && t.usesVerdicts {
		payload = slices.Clone(payload)
		payload[verdictFlagIndex] |= verdictFlag
	}
	return payload, true
}

// AreTimeBoundsOutdated implements replica.StateMachine.
func (m *machine) AreTimeBoundsOutdated(payload []byte) bool {
	c := m.node.cluster
	isOutdated := c.drawBool(c.outdatedTimeBoundsRate)
	if isOutdated {
		c.recordEvent("OutdatedStamps", m.node.site)
	} else {
		m.history.getOperation(payload).hasCheckedTimeBounds = true
	}
	return isOutdated
}

// NeedsTimeBoundsWitnesses implements replica.StateMachine.
func (m *machine) NeedsTimeBoundsWitnesses(payload []byte) bool {
	return m.node.cluster.injectsOutdatedTimeBounds() && m.history.getOperation(payload).number%4 != 0
}
