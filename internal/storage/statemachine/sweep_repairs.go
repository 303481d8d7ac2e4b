package statemachine

import (
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// Rows of earlier releases can need a repair, which must be a proposal because digests cover them. The sweep finds those in
// one pass over the records and one over the expiry index, after each opening or replacement of the store.

// These bound one step of a pass.
const maxExaminedRows, maxExaminedBytes, maxRepairs = 4096, 4 << 20, 256

// collectRepairs continues both passes.
func (s *sweepState) collectRepairs() []command.Operation {
	return slices.Concat(
		s.continuePass(rowformat.RowRecord, func(row rowformat.Row) (command.Operation, bool) {
			needsRebase := s.rebaseTarget.needsRebase(row)
			if !needsRebase && !row.HasRefunds() || s.slots.FindRun(rowformat.DecodeSlot(row.StorageKey)).Version == 0 {
				return command.Operation{}, false
			}
			if needsRebase {
				return command.CompileDeadlineRebase(row), true
			}
			return command.CompileRefundBinding(s, row, s.now)
		}),
		s.continuePass(rowformat.IndexPrefix, func(row rowformat.Row) (command.Operation, bool) {
			if len(row.StorageKey)+len(row.Value) < largeChangeBytes || rowformat.IsForeignExpiryRow(row.StorageKey, s.slots) {
				return command.Operation{}, false
			}
			return command.CompileStaleRowRemoval(s, row.StorageKey)
		}))
}

// continuePass examines the next rows of a kind. It advances beyond one only once the store shows that it needs no repair.
func (s *sweepState) continuePass(kind byte, compileRepair func(rowformat.Row) (operation command.Operation, isNeeded bool)) (operations []command.Operation) {
	end := string([]byte{kind + 1})
	start := max(s.takeCursor(kind, end), string([]byte{kind}))
	if start == end {
		return nil
	}
	next, rowCount, byteCount := end, 0, 0
	s.store.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		if rowCount == maxExaminedRows || byteCount >= maxExaminedBytes || len(operations) == maxRepairs {
			next = min(next, string(key))
			return false
		}
		rowCount, byteCount = rowCount+1, byteCount+len(value)
		if operation, isNeeded := compileRepair(rowformat.Row{StorageKey: key, Value: value}); isNeeded {
			if next = min(next, string(key)); operation.Payload != nil && !s.collected.containsKey(key) {
				s.collected.addKey(key, s.now)
				operations = append(operations, operation)
			}
		}
		return true
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rewindPassLocked(next)
	return operations
}

// takeCursor moves the cursor of a kind to end, so that a rewind during the step is not lost, and returns its previous value.
func (s *sweepState) takeCursor(kind byte, end string) (cursor string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.passCursors == nil {
		s.passCursors = map[byte]string{}
	}
	cursor, s.passCursors[kind] = s.passCursors[kind], end
	return cursor
}

// rewindPassLocked makes the pass over the kind of key continue at key, or before it.
func (s *sweepState) rewindPassLocked(key string) {
	if key < s.passCursors[key[0]] {
		s.passCursors[key[0]] = strings.Clone(key)
	}
}

// observeRecordsLocked rewinds the pass over the records to the first of the sorted writes that has an unbound refund,
// as after an import or a restore, or that needs a rebase, as after a command at a site that lacks the acceptance.
func (s *sweepState) observeRecordsLocked(writes []store.Write) {
	cursor := s.passCursors[rowformat.RowRecord]
	for _, write := range store.SkipWritesBelow(writes, string([]byte{rowformat.RowRecord})) {
		if write.Key >= cursor {
			return
		}
		if row := (rowformat.Row{StorageKey: write.GetKey(), Value: write.Value}); command.HasUnboundRefunds(row) || s.rebaseTarget.needsRebase(row) {
			s.rewindPassLocked(write.Key)
			return
		}
	}
}
