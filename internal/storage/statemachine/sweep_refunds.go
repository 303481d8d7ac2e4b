package statemachine

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

// refundScanDuration bounds one scan of a refundReader, whose records may be on disk.
const refundScanDuration = sweepRetryDelay / 10

// refundSearch is the state of the search for refunds in one index, while the sweep's scans of it end at their limit.
type refundSearch struct {
	cursor string // the first row that refundReader must examine

	// sweepState.mutex guards the remaining fields.
	end string // the highest to of any scan
	// pendingRows must be examined even if cursor has passed them: the collected rows, whose proposals
	// may fail, and the rows below end that the store received later.
	pendingRows map[string]struct{}
}

// refundReader is a command.RowReader that has only the keys with refunds among those that the last sweep left.
// Clients see a late refund, but not a late removal.
type refundReader struct {
	*sweepState
	collectedCount int
}

// Scan examines the pending rows of the search of from, and then continues at its cursor.
func (r *refundReader) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	search, dueRows := r.resumeSearch(from, to)
	if search == nil {
		return
	}
	startTime := time.Now()
	examineRow := func(key, value []byte) (shouldContinue bool) {
		if command.HasRefunds(r, key) {
			r.setPending(search, string(key), true)
			if !r.collectRow(key, value, visit) {
				return false
			}
			r.collectedCount++
		}
		return time.Since(startTime) < refundScanDuration
	}
	for _, row := range dueRows {
		r.setPending(search, row, false)
		value, isStored := r.store.Get(row)
		if key := []byte(row); isStored && r.isCollectable(key) && !examineRow(key, value) {
			return
		}
	}
	lastKey := []byte(search.cursor)
	r.scanUncollected([]byte(search.cursor), to, func(key, value []byte) bool {
		lastKey = append(lastKey[:0], key...)
		return examineRow(key, value)
	})
	search.cursor = string(lastKey)
}

// resumeSearch extends the search of from, which may be nil, up to to. dueRows are its pending rows that are not in collected, sorted.
func (s *sweepState) resumeSearch(from, to []byte) (search *refundSearch, dueRows []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if search = s.refundSearches[string(from)]; search == nil {
		return nil, nil
	}
	search.end = max(search.end, string(to))
	for row := range search.pendingRows {
		if !s.collected.containsKey([]byte(row)) {
			dueRows = append(dueRows, row)
		}
	}
	slices.Sort(dueRows)
	return search, dueRows
}

func (s *sweepState) setPending(search *refundSearch, row string, isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isPending {
		search.pendingRows[row] = struct{}{}
	} else {
		delete(search.pendingRows, row)
	}
}

// recordBacklog starts or advances the search of from. firstRow is the first row that a scan left; an empty one ends the search.
func (s *sweepState) recordBacklog(from, firstRow string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch search := s.refundSearches[from]; {
	case firstRow == "":
		delete(s.refundSearches, from)
	case search == nil:
		s.refundSearches[from] = &refundSearch{cursor: firstRow, pendingRows: map[string]struct{}{}}
	default:
		search.cursor = max(search.cursor, firstRow)
	}
}
