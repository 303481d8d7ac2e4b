package store

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

// noKeyLimit lets a scan examine any number of keys.
const noKeyLimit = math.MaxInt

type iteratorOpener func(*pebble.IterOptions) (*pebble.Iterator, hotView, error)

func (s *pebbleStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.ScanBounded(from, to, noKeyLimit, visit)
}

// scanSortedRows is Scan without the dirty rows. It needs no mutex, and may hold any but runMutex.
func (s *pebbleStore) scanSortedRows(from, to []byte, visit func(key, value []byte) bool) error {
	g := s.acquireCurrent()
	defer g.releaseReference()
	_, err := scanRows(g.openIterator, from, to, noKeyLimit, visit)
	return err
}

func (s *pebbleStore) ScanBounded(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte) {
	var g *generation
	nextKey, err := scanRows(func(options *pebble.IterOptions) (iterator *pebble.Iterator, view hotView, err error) {
		var dirtyRows *rowtable.DirtyView
		if includesDirtyKind(from, to) {
			s.writeMutex.Lock()
			defer s.writeMutex.Unlock()
			dirtyRows = s.table.OpenView()
		}
		g = s.acquireCurrent()
		iterator, view, err = g.openIterator(options)
		view.dirtyRows = dirtyRows
		return iterator, view, err
	}, from, to, keyLimit, visit)
	if s.stopOnError(err); g != nil {
		g.releaseReference()
	}
	return nextKey
}

func includesDirtyKind(from, to []byte) bool {
	return getKind(from) <= dirtyKind && (to == nil || getKind(to) >= dirtyKind)
}

func (g *generation) openIterator(options *pebble.IterOptions) (iterator *pebble.Iterator, view hotView, err error) {
	view = g.openHotView(func() { iterator, err = g.database.NewIter(options) })
	return iterator, view, err
}

// iteratorBudget pauses an iterator after a number of keys, deleted ones included. Pebble skips tombstones inside
// one call. But it passes each key to SkipPoint, and compares the next one with the limit of NextWithLimit.
type iteratorBudget struct {
	remainingCount int
	limit          [1]byte // above every row until the budget is spent, and then below
	nextKey        []byte  // the successor of the last key within the budget, once that is spent
}

func (b *iteratorBudget) countKey(key []byte) (shouldSkip bool) {
	if b.remainingCount--; b.remainingCount == 0 {
		b.limit[0], b.nextKey = 0, append(bytes.Clone(key), 0)
	}
	return false
}

// scanRows merges the rows of an iterator with the hot rows that override them. See Store.ScanBounded.
func scanRows(openIterator iteratorOpener, from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte, err error) {
	options := pebble.IterOptions{LowerBound: appendRowKey(nil, from), UpperBound: headerKey}
	if to != nil {
		if bytes.Compare(from, to) >= 0 {
			return nil, nil
		}
		options.UpperBound = appendRowKey(nil, to)
	}
	budget := iteratorBudget{remainingCount: keyLimit, limit: [1]byte(headerKey)}
	var limit []byte
	if keyLimit != noKeyLimit {
		options.SkipPoint, limit = budget.countKey, budget.limit[:]
	}
	iterator, view, err := openIterator(&options)
	defer view.closeView()
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	cursor := newHotCursor(view, from, to)
	for state := iterator.SeekGEWithLimit(options.LowerBound, limit); iterator.Error() == nil; {
		switch {
		case state == pebble.IterValid && (cursor.nextKey == nil || bytes.Compare(iterator.Key(), cursor.nextKey) < 0):
			if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[1:], value) {
				return nil, err
			}
			state = iterator.NextWithLimit(limit)
		case state == pebble.IterAtLimit && !cursor.hasKeyBelow(budget.nextKey):
			return budget.nextKey[1:], nil
		case !cursor.hasKeyBelow(options.UpperBound):
			return nil, nil
		case keyLimit == 0:
			return bytes.Clone(cursor.nextKey[1:]), nil
		default:
			key, value, exists := cursor.getRow()
			if keyLimit--; exists && !visit(key[1:], value) {
				return nil, nil
			}
			if state == pebble.IterValid && bytes.Equal(iterator.Key(), key) {
				state = iterator.NextWithLimit(limit)
			}
			cursor.skipRow()
		}
	}
	return nil, iterator.Error()
}
