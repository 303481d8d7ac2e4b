package machine

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/store"
)

// CollectExpired returns proposals that delete up to limit expired keys and tokens. It does not wait
// for the writer, so the latest checkpoints may show only in the next call.
func (m *Machine) CollectExpired(now order.Timestamp, limit int) []command.Operation {
	m.submitRows()
	m.collectApplied(maxUnappliedBytes)
	return command.CollectExpired(&m.sweep, now, limit)
}

// sweepState is the command.State of the sweep, which scans an index from its start and deletes
// what it finds. It remembers the range at the start that has no row, so each tombstone is skipped
// once rather than in every sweep until a compaction drops it.
type sweepState struct {
	state
	// The store has no row in [emptyFrom, emptyTo), apart from batches that are not yet collected.
	emptyFrom, emptyTo []byte
}

// Scan omits the rows that the overlay has deleted already.
func (s *sweepState) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	if !bytes.Equal(from, s.emptyFrom) {
		s.emptyFrom, s.emptyTo = bytes.Clone(from), bytes.Clone(from)
	}
	isEmpty := true
	s.machine.store.Scan(s.emptyTo, to, func(key, value []byte) bool {
		if isEmpty {
			isEmpty, s.emptyTo = false, bytes.Clone(key)
		}
		if r := s.machine.overlay.rows[string(key)]; r != nil && r.pinCount > 0 && !r.exists {
			return true
		}
		return visit(key, value)
	})
	if isEmpty && bytes.Compare(to, s.emptyTo) > 0 {
		s.emptyTo = bytes.Clone(to)
	}
}

// observeWrites shrinks the empty range to exclude the rows of an applied batch. writes is sorted.
func (s *sweepState) observeWrites(writes []store.Write) {
	for index := range writes {
		write := &writes[index]
		if write.Key >= string(s.emptyTo) {
			return
		}
		if !write.IsDeleted && write.Key >= string(s.emptyFrom) {
			s.emptyTo = []byte(write.Key)
		}
	}
}
