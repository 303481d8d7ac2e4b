package statemachine

import (
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// usesVersionTable replaces the overlay, the journal, the row table and the layers in memory by a version table, with the same files.
// It saves about 2.9 µs a write, and is off because it raises the p99 latency. See journal/design/version-table.md.
var usesVersionTable = hasVersionTableTag

// versionState is the command.State of a machine with a version table. Of the overlay it uses only the prefetchers.
type versionState struct {
	state
	store     *store.VersionStore
	table     *versiontable.Table
	lookahead command.Lookahead
	// namedRow is the argument of a call that got only a key.
	namedRow rowkey.Lookup
	// lastChangeCount is that of the previous batch.
	lastChangeCount int
}

func (s *versionState) nameRow(storageKey []byte) *rowkey.Lookup {
	s.namedRow.SetKey(storageKey)
	return &s.namedRow
}

func (s *versionState) GetLookahead() *command.Lookahead { return &s.lookahead }
func (s *versionState) AddKeyCount(delta int64)          { s.table.AddKeyCount(delta) }
func (s *versionState) Set(storageKey, value []byte)     { s.putRow(storageKey, value, true) }
func (s *versionState) Delete(storageKey []byte)         { s.putRow(storageKey, nil, false) }

func (s *versionState) putRow(storageKey, value []byte, exists bool) {
	if storageKey[0] == rowformat.IndexPrefix { // It needs no hash.
		s.namedRow.Key = storageKey
	} else {
		s.nameRow(storageKey)
		s.store.RecordWrite(storageKey, len(value))
	}
	s.table.Set(&s.namedRow, value, exists)
}

// SetRecord keeps a long value apart from its head, so that further appends do not copy it.
func (s *versionState) SetRecord(row *rowkey.Lookup, encoded []byte, largeValue *rowformat.LargeValue) {
	if largeValue.GetLength() == 0 {
		s.store.RecordWrite(row.Key, len(encoded))
		s.table.Set(row, encoded, encoded != nil)
		return
	}
	value := versiontable.Value{Head: encoded, Shared: s.loadLargeValue(row.Key, largeValue)}
	if s.store.RecordWrite(row.Key, len(encoded)+len(value.Shared)); len(value.Shared) >= rowformat.LongValueBytes {
		s.table.SetShared(row, value)
	} else {
		s.table.Set(row, store.JoinValue(value), true)
	}
}

func (s *versionState) loadLargeValue(storageKey []byte, largeValue *rowformat.LargeValue) []byte {
	if largeValue.StoredLength == 0 {
		return largeValue.Suffix
	}
	prefix, err := rowformat.DecodeValuePrefix(s.GetStoredRow(storageKey), largeValue.StoredLength)
	if err != nil {
		panic(fmt.Sprintf("machine: row %q does not extend its previous version: %v", storageKey, err))
	}
	return slices.Concat(prefix, largeValue.Suffix)
}

func (s *versionState) Get(storageKey []byte) ([]byte, bool) {
	head, shared, status := s.findResident(s.nameRow(storageKey))
	if status == versiontable.Unknown {
		return s.readStoredRow(storageKey)
	}
	return store.JoinValue(versiontable.Value{Head: head, Shared: shared}), status == versiontable.Present
}

// GetRecord returns only the head of a long row from the disk, since a command may retain the rows of many keys.
func (s *versionState) GetRecord(row *rowkey.Lookup) ([]byte, *rowformat.LargeValue, bool) {
	head, shared, status := s.findResident(row)
	if status != versiontable.Unknown {
		return head, getLargeValue(shared), status == versiontable.Present
	}
	stored, exists := s.readStoredRow(row.Key)
	head, largeValue := rowformat.SplitRow(string(row.Key), stored)
	return head, largeValue, exists
}

func getLargeValue(shared []byte) *rowformat.LargeValue {
	if shared == nil {
		return nil
	}
	return &rowformat.LargeValue{Suffix: shared}
}

// GetStoredRow returns the latest version, which is the one that GetRecord has split.
func (s *versionState) GetStoredRow(storageKey []byte) []byte {
	value, _ := s.Get(storageKey)
	return value
}

// findResident is Table.Get, with the tokens that need no I/O.
func (s *versionState) findResident(row *rowkey.Lookup) (head, shared []byte, status versiontable.Status) {
	if row.IsResolved = false; s.store.IsAbsentLegacyToken(row.Key) {
		return nil, nil, versiontable.Absent
	}
	if head, shared, status = s.table.Get(row); status != versiontable.Unknown {
		return head, shared, status
	}
	switch stored, exists, isKnown := s.store.GetStoredResident(nil, row.Key); {
	case exists:
		return stored, nil, versiontable.Present
	case isKnown:
		row.Exists, row.IsResolved = false, true // A write of row then saves the flush a search of the token table.
		return nil, nil, versiontable.Absent
	}
	return nil, nil, versiontable.Unknown
}

// readStoredRow reads and caches a row that the table does not know. After maxSingleMisses, a read caches all its rows in one batch.
func (s *versionState) readStoredRow(storageKey []byte) (value []byte, exists bool) {
	o := s.machine.overlay
	o.pages.recordMiss(storageKey)
	if o.missCount++; o.readPayload != nil && o.missCount > maxSingleMisses {
		var missing []*row
		command.VisitStorageKeys(o.readPayload, func(key []byte) {
			if !s.isResident(key) {
				missing = append(missing, &row{key: string(key)})
			}
		})
		o.prefetcher.readRows(missing)
		o.readPayload = nil
	}
	s.store.GetMany([]string{string(storageKey)}, func(_ int, stored []byte, isStored bool) bool {
		value, exists = stored, isStored
		return true
	})
	return value, exists
}

func (s *versionState) isResident(storageKey []byte) bool {
	_, _, status := s.findResident(s.nameRow(storageKey))
	return status != versiontable.Unknown
}

func (s *versionState) loadRow(storageKey []byte) (wasMissing bool) {
	if wasMissing = !s.isResident(storageKey); wasMissing {
		s.readStoredRow(storageKey)
	}
	return wasMissing
}

// prefetchRow requests a row that is not in memory. The prefetcher's read caches it in the table.
func (s *versionState) prefetchRow(storageKey []byte) {
	if o := s.machine.overlay; !s.isResident(storageKey) && o.prefetcher.requestRow(&row{key: string(storageKey)}) {
		o.hasFoundPendingRow = true
	}
}

func (s *versionState) prefetchMemory(payloads [][]byte) {
	s.store.PrefetchRows(s.lookahead.DecodePayloads(payloads))
}

// residentVersionState is memoryState for a version table.
type residentVersionState struct{ *versionState }

func (s residentVersionState) GetRecord(row *rowkey.Lookup) ([]byte, *rowformat.LargeValue, bool) {
	if head, shared, status := s.findResident(row); status != versiontable.Unknown {
		return head, getLargeValue(shared), status == versiontable.Present
	}
	return s.machine.GetLengthTable().EstimateRecord(row.Key)
}

// pastVersionState is pastState for a version table.
type pastVersionState struct {
	*versionState
	through order.Position
}

func (s pastVersionState) Get(storageKey []byte) ([]byte, bool) {
	row := s.nameRow(storageKey)
	if value, status := s.table.GetAt(row, s.through); status != versiontable.Unknown {
		return store.JoinValue(value), status == versiontable.Present
	}
	if _, _, status := s.table.Get(row); status == versiontable.Unknown {
		return s.versionState.Get(storageKey)
	}
	return s.store.TokenStore.Get(string(storageKey)) // A later write has replaced the row without caching it.
}

func (s pastVersionState) GetRecord(row *rowkey.Lookup) ([]byte, *rowformat.LargeValue, bool) {
	value, exists := s.Get(row.Key)
	return value, nil, exists
}
