package statemachine

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// CollectGarbage returns proposals that free pages of deleted collections and of removed ranges. It must follow
// CollectExpired, whose slots and restrictions apply. It omits slots that are being copied, since it can rewrite pages faster than that.
func (m *Machine) CollectGarbage() []command.Operation {
	s := &m.sweep
	index := rowformat.ScanFunc(func(from, to []byte, visit func(storageKey, value []byte) bool) {
		first := s.skipEmptyRange([]byte{rowformat.RowGarbage}, to)
		s.scanUncollected([]byte(max(string(from), string(first))), to, visit)
	})
	operations, finishedKeys := s.garbageSearch.CollectSteps(s, index, m.omitTrackedSlots(s.slots), s.now)
	for _, key := range finishedKeys {
		s.collected.addKey([]byte(key), s.now)
	}
	return operations
}
