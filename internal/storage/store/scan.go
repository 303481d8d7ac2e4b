package store

import (
	"bytes"
	"math"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// noKeyLimit lets a scan examine any number of keys.
const noKeyLimit = math.MaxInt

func (s *fileStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.stopOnError(s.scanCurrent(from, to, visit))
}

func (s *fileStore) scanCurrent(from, to []byte, visit func(key, value []byte) bool) error {
	snapshot := s.acquireSnapshot()
	defer snapshot.Close()
	_, err := snapshot.scanRows(from, to, noKeyLimit, visit)
	return err
}

func (s *fileStore) ScanBounded(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte) {
	snapshot := s.acquireSnapshot()
	defer snapshot.Close()
	nextKey, err := snapshot.scanRows(from, to, keyLimit, visit)
	s.stopOnError(err)
	return nextKey
}

// Scan implements Snapshot.
func (s fileSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	_, err := s.scanRows(from, to, noKeyLimit, visit)
	s.generation.store.stopOnError(err)
}

// scanRows implements Store.ScanBounded.
func (v *view) scanRows(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte, err error) {
	merger := sortedrun.NewMerger(v.layers, from, to)
	for row := &merger.Row; merger.Advance(); keyLimit-- {
		if keyLimit == 0 {
			nextKey = bytes.Clone(row.Key)
		}
		if keyLimit == 0 || !row.IsDeleted && !visit(row.Key, row.Value) {
			break
		}
	}
	return nextKey, merger.Close()
}
