package collection

import "github.com/vurelia/onetrip/internal/command/collection/btree"

// Hash maps fields to values.
type Hash struct{ base }

// GetCount returns the number of fields.
func (h *Hash) GetCount() int { return h.getMemberIndex().GetCount() }

// GetValue returns the value of field.
func (h *Hash) GetValue(field []byte) (value []byte, isFound bool, err error) {
	if isFound = h.seekMember(field); isFound {
		value = h.getMemberIndex().GetEntry().LoadValue()
	}
	return value, isFound, h.forest.GetError()
}

// GetValueLength returns the length of the value of field, without loading a long value.
func (h *Hash) GetValueLength(field []byte) (length int, isFound bool, err error) {
	if isFound = h.seekMember(field); isFound {
		length = h.getMemberIndex().GetEntry().GetValueLength()
	}
	return length, isFound, h.forest.GetError()
}

// SetValue adds field or replaces its value.
func (h *Hash) SetValue(field, value []byte) (isAdded bool, err error) {
	if h.seekMember(field) {
		return false, h.recordEditIf(h.replaceValue(h.getMemberIndex(), value), EditPutMember, [][]byte{field, value})
	}
	err = h.insertEntry(h.getMemberIndex(), buildMemberKey(field), value)
	return err == nil, h.recordEditIf(err, EditPutMember, [][]byte{field, value})
}

// RemoveField removes field, if it exists.
func (h *Hash) RemoveField(field []byte) (isRemoved bool, err error) { return h.removeMember(field) }

func (h *Hash) visitEntry(entry btree.Entry, needsValues bool, visit func(field, value []byte) bool) bool {
	var value []byte
	if needsValues {
		value = entry.LoadValue()
	}
	field := entry.LoadName()
	return !h.hasFailed() && visit(field, value)
}

// VisitFields visits all fields, in an order that depends only on the fields. Unless needsValues, each value is nil.
func (h *Hash) VisitFields(needsValues bool, visit func(field, value []byte) bool) error {
	h.getMemberIndex().VisitRange(0, h.GetCount(), false, func(entry btree.Entry) bool { return h.visitEntry(entry, needsValues, visit) })
	return h.forest.GetError()
}

// VisitSample is VisitFields for random fields.
func (h *Hash) VisitSample(sample Sample, needsValues bool, visit func(field, value []byte) bool) error {
	sample.visitEntries(h.getMemberIndex(), func(entry btree.Entry) bool { return h.visitEntry(entry, needsValues, visit) })
	return h.forest.GetError()
}

// ScanFields is Set.ScanMembers for fields. Unless needsValues, each value is nil.
func (h *Hash) ScanFields(cursor uint64, count int, needsValues bool, visit func(field, value []byte)) (nextCursor uint64, err error) {
	return h.scanIndex(cursor, count, func(entry btree.Entry) {
		h.visitEntry(entry, needsValues, func(field, value []byte) bool {
			visit(field, value)
			return true
		})
	})
}
