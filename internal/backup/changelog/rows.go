package changelog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// rowMap maps storage keys to the values that a store would have.
type rowMap map[string][]byte

// applyChanges does not retain encoded.
func (m rowMap) applyChanges(encoded []byte, changeCount int) error {
	decoder := codec.NewDecoder(encoded)
	var change changehistory.RowChange
	for range changeCount {
		change = changehistory.RowChange{}
		changehistory.SerializeRowChange(decoder, &change)
		if err := m.applyChange(change); err != nil {
			return fmt.Errorf("apply a change of row %.64q: %w", change.StorageKey, err)
		}
	}
	return decoder.Finish()
}

func (m rowMap) applyChange(change changehistory.RowChange) (err error) {
	switch {
	case len(change.Value) == 0:
		delete(m, string(change.StorageKey))
	case change.LargeValue != nil:
		m[string(change.StorageKey)], err = change.JoinRow(m[string(change.StorageKey)])
	case change.StorageKey[0] == rowformat.RowHorizon: // That of the snapshot includes the partition's token bound.
		m[string(change.StorageKey)] = rowformat.EncodeHorizon(rowformat.DecodeHorizon(change.Value).Merge(rowformat.DecodeHorizon(m[string(change.StorageKey)])))
	default:
		m[string(change.StorageKey)] = slices.Clone(change.Value)
	}
	return err
}

// sortRows returns a scanner of the rows, and of the tombstones' rows in the expiry index.
func (m rowMap) sortRows() rowformat.ScanFunc {
	type entry struct {
		key   string
		value []byte
	}
	entries := make([]entry, 0, len(m))
	for key, value := range m {
		entries = append(entries, entry{key, value})
		if stored := (rowformat.Record{}); key[0] == rowformat.RowRecord && stored.DecodeRecord(value) == nil && stored.Tombstone != 0 {
			entries = append(entries, entry{string(rowformat.AppendExpiryKey(nil, rowformat.TombstoneIndexStart+stored.Tombstone, []byte(key))), rowformat.ExpiryRowValue})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.key, b.key) })
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		index, _ := slices.BinarySearchFunc(entries, string(from), func(e entry, key string) int { return cmp.Compare(e.key, key) })
		for index < len(entries) && entries[index].key < string(to) && visit([]byte(entries[index].key), entries[index].value) {
			index++
		}
	}
}
