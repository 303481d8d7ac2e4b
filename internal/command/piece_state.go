package command

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// pieceState is the State of one run of a transaction's whole program at one participant. A run is complete if every
// record and page that it reads is in the inputs. All participants then compute the same result, and each stores the rows
// of its own slots. An incomplete run stores nothing, and collects the participant's next round.
type pieceState struct {
	State
	header *pieceHeader
	// declared is in ascending order.
	declared []order.KeyHash
	// rows has those of the inputs and of nextRound.
	rows map[string]inputRow
	// token is nil unless the program's token has a record.
	token *rowformat.TokenRecord

	isIncomplete bool
	nextRound    inputRound
	undeclared   []order.KeyHash
	// failure stops the replica.
	failure   error
	lookahead Lookahead // stays empty
}

func (s *pieceState) ownsRow(storageKey []byte) bool {
	if storageKey[0] == rowformat.IndexPrefix {
		storageKey = storageKey[rowformat.ExpiryPrefixBytes:]
	}
	return s.header.hasSlot(rowformat.DecodeSlot(storageKey))
}

func (s *pieceState) isDeclared(hash order.KeyHash) bool {
	_, isFound := slices.BinarySearch(s.declared, hash)
	return isFound
}

// findRow returns an absent row in place of one that another participant has yet to supply, or that is undeclared.
func (s *pieceState) findRow(storageKey []byte, needsValue bool) inputRow {
	if row, isKnown := s.rows[string(storageKey)]; isKnown && (row.omittedLength == 0 || !needsValue) {
		return row
	}
	if s.isIncomplete = true; !s.ownsRow(storageKey) {
		return inputRow{}
	}
	if storageKey[0] == rowformat.RowRecord {
		if hash := order.HashKey(rowformat.GetClientKey(storageKey)); !s.isDeclared(hash) && !s.isDeclared(order.GetSlotKey(rowformat.DecodeSlot(storageKey))) {
			s.undeclared = append(s.undeclared, hash)
			return inputRow{}
		}
	}
	row := s.readOwnRow(storageKey, needsValue)
	s.addOwnRow(row)
	return row
}

func (s *pieceState) addOwnRow(row inputRow) {
	s.rows[string(row.storageKey)], s.nextRound.rows = row, append(s.nextRound.rows, row)
}

// readOwnRow uses only Get, whose result does not depend on how the State holds a long value.
func (s *pieceState) readOwnRow(storageKey []byte, needsValue bool) inputRow {
	row := inputRow{storageKey: bytes.Clone(storageKey)}
	switch value, isStored := s.State.Get(storageKey); {
	case !isStored && storageKey[0] == rowformat.RowPage:
		s.failure = fmt.Errorf("%w: the page %q does not exist", ErrCorruptCollection, storageKey)
	case !isStored:
	case needsValue:
		row.value = value
	default:
		head, largeValue := rowformat.SplitRow(string(storageKey[:1]), value)
		row.value, row.omittedLength = head, uint32(largeValue.GetLength())
	}
	return row
}

// Get passes on the reads of the token bound, on which only the participant's own rows depend.
func (s *pieceState) Get(storageKey []byte) ([]byte, bool) {
	if string(storageKey) == rowformat.TokenBoundKey {
		return s.State.Get(storageKey)
	}
	row := s.findRow(storageKey, true)
	return row.value, len(row.value) > 0
}

func (s *pieceState) GetRecord(lookup *rowkey.Lookup) (encoded []byte, largeValue *rowformat.LargeValue, isStored bool) {
	row := s.findRow(lookup.Key, false)
	if row.omittedLength > 0 {
		largeValue = &rowformat.LargeValue{StoredLength: int(row.omittedLength)}
	}
	return row.value, largeValue, len(row.value) > 0
}

func (s *pieceState) GetStoredRow(storageKey []byte) []byte { return s.findRow(storageKey, true).value }

func (s *pieceState) GetLookahead() *Lookahead { return &s.lookahead }

func (s *pieceState) storesRow(storageKey []byte) bool {
	return !s.isIncomplete && s.ownsRow(storageKey)
}

func (s *pieceState) Set(storageKey, value []byte) {
	if s.storesRow(storageKey) {
		s.State.Set(storageKey, value)
	}
}

func (s *pieceState) Delete(storageKey []byte) {
	if s.storesRow(storageKey) {
		s.State.Delete(storageKey)
	}
}

func (s *pieceState) SetRecord(lookup *rowkey.Lookup, encoded []byte, largeValue *rowformat.LargeValue) {
	switch {
	case encoded == nil:
		s.Delete(lookup.Key)
	case largeValue == nil:
		s.Set(lookup.Key, encoded)
	case s.storesRow(lookup.Key):
		storedRow, _ := s.State.Get(lookup.Key)
		joined, err := largeValue.JoinRow(encoded, storedRow)
		if s.failure = cmp.Or(s.failure, err); err == nil {
			s.State.Set(lookup.Key, joined)
		}
	}
}

// omitUnstoredEntries precedes commitEntries, which then counts only the keys that this participant stores.
func (s *pieceState) omitUnstoredEntries(entries []*entry) {
	for _, e := range entries {
		e.isDirty = e.isDirty && s.storesRow(e.row.Key)
	}
}
