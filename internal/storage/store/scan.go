package store

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// noKeyLimit lets a scan examine any number of keys.
const noKeyLimit = math.MaxInt

type iteratorOpener func(*pebble.IterOptions) (*pebble.Iterator, []*run, error)

func (s *pebbleStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.stopOnError(s.scanCurrent(from, to, visit))
}

func (s *pebbleStore) scanCurrent(from, to []byte, visit func(key, value []byte) bool) error {
	g := s.acquireCurrent()
	defer g.releaseReference()
	_, err := scanRows(g.openIterator, from, to, noKeyLimit, visit)
	return err
}

func (s *pebbleStore) ScanBounded(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte) {
	g := s.acquireCurrent()
	defer g.releaseReference()
	nextKey, err := scanRows(g.openIterator, from, to, keyLimit, visit)
	s.stopOnError(err)
	return nextKey
}

func (g *generation) openIterator(options *pebble.IterOptions) (iterator *pebble.Iterator, runs []*run, err error) {
	runs = g.getRuns(func() { iterator, err = g.database.NewIter(options) })
	return iterator, runs, err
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

// scanRows merges the rows of an iterator with the runs that override them. See Store.ScanBounded.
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
	iterator, runs, err := openIterator(&options)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	merger := newRunMerger(runs, options.LowerBound)
	for state := iterator.SeekGEWithLimit(options.LowerBound, limit); iterator.Error() == nil; {
		switch {
		case state == pebble.IterValid && (merger.nextKey == nil || bytes.Compare(iterator.Key(), merger.nextKey) < 0):
			if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[1:], value) {
				return nil, err
			}
			state = iterator.NextWithLimit(limit)
		case state == pebble.IterAtLimit && !merger.hasKeyBelow(budget.nextKey):
			return budget.nextKey[1:], nil
		case !merger.hasKeyBelow(options.UpperBound):
			return nil, nil
		case keyLimit == 0:
			return bytes.Clone(merger.nextKey[1:]), nil
		default:
			key, value, exists := merger.popRow()
			if keyLimit--; exists && !visit(key[1:], value) {
				return nil, nil
			}
			if state == pebble.IterValid && bytes.Equal(iterator.Key(), key) {
				state = iterator.NextWithLimit(limit)
			}
		}
	}
	return nil, iterator.Error()
}
