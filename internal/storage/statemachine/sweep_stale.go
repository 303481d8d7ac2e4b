package statemachine

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command"
	clusterversion "github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxExaminedIndexRows bounds one call of collectStaleRows.
const maxExaminedIndexRows = 1024

// collectStaleRows continues the one pass over the expiry index that follows an opening or a replacement of the store,
// and returns proposals that remove stale rows. The pass advances beyond such a row only once the store has lost it.
func (s *sweepState) collectStaleRows() (operations []command.Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end := []byte{rowformat.IndexPrefix + 1}
	if clusterversion.GetActive() < 2 || bytes.Equal(s.staleRowCursor, end) {
		return nil
	}
	next, rowCount := end, 0
	s.store.Scan([]byte(max(string(s.staleRowCursor), string(rune(rowformat.IndexPrefix)))), end, func(key, value []byte) bool {
		var operation command.Operation
		isStale := false
		if len(key)+len(value) >= largeChangeBytes && !rowformat.IsForeignExpiryRow(key, s.slots) {
			operation, isStale = command.CompileStaleRowRemoval(s, key)
		}
		if rowCount++; (isStale || rowCount == maxExaminedIndexRows) && bytes.Equal(next, end) {
			next = bytes.Clone(key)
		}
		if isStale && !s.collected.containsKey(key) {
			s.collected.addKey(key, s.now)
			operations = append(operations, operation)
		}
		return rowCount < maxExaminedIndexRows
	})
	s.staleRowCursor = next
	return operations
}
