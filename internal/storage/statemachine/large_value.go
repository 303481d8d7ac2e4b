package statemachine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// version is the content of a row at one position.
//
// A large value with a StoredLength derives from the store's row by writes that keep the value as a prefix. Batches apply
// in order, so the store has that prefix while the version is the row's latest, and when the writer applies it.
type version struct {
	value      []byte // the head, if large value is not nil
	largeValue *rowformat.LargeValue
	exists     bool
}

// newStoredVersion returns the version of a row of the store. It retains no long value of a client key.
func newStoredVersion(key string, value []byte, exists bool) version {
	head, largeValue := rowformat.SplitRow(key, value)
	return version{head, largeValue, exists}
}

func (v version) countBytes() int {
	if v.largeValue == nil {
		return len(v.value)
	}
	return len(v.value) + len(v.largeValue.Suffix)
}

func (v version) getLargeValueLength() int {
	if v.largeValue == nil {
		return 0
	}
	return v.largeValue.StoredLength + len(v.largeValue.Suffix)
}

func (v version) hasStoredLargeValue() bool {
	return v.largeValue != nil && v.largeValue.StoredLength > 0
}

// joinRow returns the whole row.
func (v version) joinRow(rows store.Store, key string) []byte {
	if v.largeValue == nil {
		return v.value
	}
	var storedRow []byte
	if v.hasStoredLargeValue() {
		storedRow, _ = rows.Get(key)
	}
	joined, err := v.largeValue.JoinRow(v.value, storedRow)
	if err != nil {
		panic(fmt.Sprintf("machine: row %q does not extend the store's: %v", key, err))
	}
	return joined
}

func (s state) GetRecord(row *rowkey.Lookup) ([]byte, *rowformat.LargeValue, bool) {
	if encoded, largeValue, exists, isFound := s.machine.overlay.findPrepared(row); isFound {
		return encoded, largeValue, exists
	}
	v := s.machine.overlay.getVersion(row.Key)
	return v.value, v.largeValue, v.exists
}

func (s state) SetRecord(row *rowkey.Lookup, encoded []byte, largeValue *rowformat.LargeValue) {
	s.machine.overlay.putLocatedRow(row, encoded, largeValue, encoded != nil)
}

func (s state) GetLookahead() *command.Lookahead { return &s.machine.overlay.journal.lookahead }

func (s state) GetStoredRow(storageKey []byte) []byte {
	o := s.machine.overlay
	storedRow, _, isKnown := o.store.GetResident(o.storedRow[:0], storageKey)
	if isKnown {
		o.storedRow = storedRow
	} else {
		storedRow, _ = o.store.Get(string(storageKey))
	}
	return storedRow
}

// prefetchLargeValue requests a row of which the overlay has only the head. Reading it returns it to the store's row table.
func (o *overlay) prefetchLargeValue(key []byte) {
	if c, r := o.findKey(key); c != nil && c.getVersion().hasStoredLargeValue() && !c.isLargeValueRequested {
		c.isLargeValueRequested = o.prefetcher.requestRow(o.newRow(key))
	} else if r != nil && r.hasStoredLargeValue() && !r.isLargeValueRequested {
		r.isLargeValueRequested = o.prefetcher.requestRow(r)
	}
}
