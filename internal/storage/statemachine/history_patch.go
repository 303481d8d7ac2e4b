package statemachine

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// reduceToPatch makes recorded, the change with number, omit the first and last bytes of a long string that the
// previous version of its row has too. Small overwrites are thus recorded in linear space. It does not read the disk.
func (m *Machine) reduceToPatch(recorded *changehistory.RowChange, number changeNumber) {
	if recorded.LargeValue != nil {
		return
	}
	current, isLong := decodeLongString(recorded.Row)
	if !isLong {
		return
	}
	previous, _ := decodeLongString(rowformat.Row{StorageKey: recorded.StorageKey, Value: m.findPreviousRow(number)})
	headLength := countEqualBytes(previous.Value, current.Value, func(text []byte, start, end int) []byte { return text[start:end] })
	changed := current.Value[headLength:]
	tailLength := countEqualBytes(previous.Value[headLength:], changed, func(text []byte, start, end int) []byte { return text[len(text)-end : len(text)-start] })
	if headLength+tailLength > 0 {
		current.Value = nil
		recorded.Value, recorded.KeptTailLength = current.AppendTo(nil), tailLength
		recorded.LargeValue = &rowformat.LargeValue{StoredLength: headLength, Suffix: changed[:len(changed)-tailLength]}
	}
}

func decodeLongString(row rowformat.Row) (record rowformat.Record, isLong bool) {
	if len(row.Value) < rowformat.LongValueBytes || row.StorageKey[0] != rowformat.RowRecord || record.DecodeRecord(row.Value) != nil || record.Type != rowformat.TypeString {
		return rowformat.Record{}, false
	}
	return record, true
}

// findPreviousRow returns the whole row that a change above the last checkpoint replaces, or nil.
func (m *Machine) findPreviousRow(number changeNumber) []byte {
	log := &m.overlay.journal.log
	c := log.getChange(number)
	if previousNumber := number - c.previousDistance; c.previousDistance != 0 && log.isRetained(previousNumber) {
		switch previous := log.getChange(previousNumber); {
		case previous.largeValue != nil:
			return nil
		case previous.data != nil: // Otherwise the store has it, and releaseChanges has cleared it.
			return previous.getVersion().value
		}
	}
	row, _, _ := m.overlay.store.GetResident(nil, c.getKey())
	return row
}

// countEqualBytes returns the length of the common part of a and b, at the end from which selectRange counts.
func countEqualBytes(a, b []byte, selectRange func(text []byte, start, end int) []byte) (count int) {
	limit := min(len(a), len(b))
	for _, blockBytes := range [...]int{4096, 64, 1} {
		for count+blockBytes <= limit && bytes.Equal(selectRange(a, count, count+blockBytes), selectRange(b, count, count+blockBytes)) {
			count += blockBytes
		}
	}
	return count
}
