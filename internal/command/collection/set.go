package collection

import "github.com/vurelia/onetrip/internal/command/collection/btree"

// Set is a set of members.
type Set struct{ base }

// GetCount returns the number of members.
func (s *Set) GetCount() int { return s.getMemberIndex().GetCount() }

// HasMember reports whether member exists.
func (s *Set) HasMember(member []byte) (isFound bool, err error) {
	isFound = s.seekMember(member)
	return isFound, s.forest.GetError()
}

// AddMember adds member, unless it exists.
func (s *Set) AddMember(member []byte) (isAdded bool, err error) {
	if s.seekMember(member) {
		return false, nil
	}
	err = s.insertEntry(s.getMemberIndex(), buildMemberKey(member), nil)
	return err == nil, s.recordEditIf(err, EditPutMember, [][]byte{member})
}

// RemoveMember removes member, if it exists.
func (s *Set) RemoveMember(member []byte) (isRemoved bool, err error) {
	return s.removeMember(member)
}

func (s *Set) visitEntry(entry btree.Entry, visit func(member []byte) bool) bool {
	member := entry.LoadName()
	return !s.hasFailed() && visit(member)
}

// VisitMembers visits all members, in an order that depends only on the members.
func (s *Set) VisitMembers(visit func(member []byte) bool) error {
	s.getMemberIndex().VisitRange(0, s.GetCount(), false, func(entry btree.Entry) bool { return s.visitEntry(entry, visit) })
	return s.forest.GetError()
}

// VisitSample visits random members.
func (s *Set) VisitSample(sample Sample, visit func(member []byte) bool) error {
	sample.visitEntries(s.getMemberIndex(), func(entry btree.Entry) bool { return s.visitEntry(entry, visit) })
	return s.forest.GetError()
}

// PopMembers visits and removes up to count random members. It keeps the member for which visit returns false.
func (s *Set) PopMembers(seed uint64, count int, visit func(member []byte) bool) error {
	generator, index := newGenerator(seed), s.getMemberIndex()
	popMember := func(member []byte) (isPopped bool) {
		if isPopped = visit(member); isPopped {
			s.recordEdit(EditRemoveMember, [][]byte{member})
		}
		return isPopped
	}
	for range min(count, s.GetCount()) {
		if !index.SeekRank(drawRank(generator, s.GetCount())) || !s.visitEntry(index.GetEntry(), popMember) {
			break
		}
		index.Remove()
	}
	return s.forest.GetError()
}

// ScanMembers visits about count members. An iteration starts and ends with cursor 0. It visits every member that
// exists throughout, and no member twice. Any number is a valid cursor, at every replica.
func (s *Set) ScanMembers(cursor uint64, count int, visit func(member []byte)) (nextCursor uint64, err error) {
	return s.scanIndex(cursor, count, func(entry btree.Entry) {
		if member := entry.LoadName(); !s.hasFailed() {
			visit(member)
		}
	})
}
