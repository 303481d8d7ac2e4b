package collection

import (
	"encoding/binary"
	"math"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
)

// SortedSet is a set of members with scores, ordered by score and then by member.
//
// Its score tree, whose keys are an encoded score and a member, defines the content. The member index has each member's
// encoded score as its value. RemoveRange detaches subtrees of the score tree without updating the index, so while
// there is garbage, an index entry counts only if the score tree has its key. SweepGarbage removes the stale ones.
type SortedSet struct{ base }

const (
	scoreBytes = 8
	signBit    = 1 << 63
)

// encodeScore maps scores to integers of the same order. Negative zero becomes zero.
func encodeScore(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | signBit
}

func decodeScore(sortKey uint64) float64 {
	if sortKey&signBit == 0 {
		return math.Float64frombits(^sortKey)
	}
	return math.Float64frombits(sortKey &^ signBit)
}

func (s *SortedSet) getScoreTree() *btree.Tree { return s.forest.GetTree(btree.KindKey64) }

// GetCount returns the number of members.
func (s *SortedSet) GetCount() int { return s.getScoreTree().GetCount() }

// buildScoreKey returns the key in the score tree that the index entry of member names.
func (s *SortedSet) buildScoreKey(indexEntry btree.Entry, member []byte) btree.Key {
	value := indexEntry.LoadValue()
	if len(value) != scoreBytes {
		s.forest.ReportCorruption("a score in the member index does not have 8 bytes")
		return btree.Key{}
	}
	return btree.Key{SortKey: binary.LittleEndian.Uint64(value), Name: member}
}

// seekScoreKey moves the cursor of the score tree to a result of buildScoreKey. It finds none for a stale index entry.
func (s *SortedSet) seekScoreKey(key btree.Key) (rank int, isFound bool) {
	if rank, isFound = s.getScoreTree().SeekKey(key); !isFound && !s.HasGarbage() {
		s.forest.ReportCorruption("an entry of the member index is missing from the score tree")
	}
	return rank, isFound
}

// resolveScore returns the score in the index entry of member, unless the entry is stale.
func (s *SortedSet) resolveScore(indexEntry btree.Entry, member []byte) (score float64, isFound bool) {
	key := s.buildScoreKey(indexEntry, member)
	if s.HasGarbage() {
		if _, isFound = s.seekScoreKey(key); !isFound {
			return 0, false
		}
	}
	return decodeScore(key.SortKey), !s.hasFailed()
}

// GetScore returns the score of member.
func (s *SortedSet) GetScore(member []byte) (score float64, isFound bool, err error) {
	if s.seekMember(member) {
		score, isFound = s.resolveScore(s.getMemberIndex().GetEntry(), member)
	}
	return score, isFound, s.forest.GetError()
}

// GetRank returns the number of members before member, if that exists.
func (s *SortedSet) GetRank(member []byte) (rank int, isFound bool, err error) {
	if s.seekMember(member) {
		rank, isFound = s.seekScoreKey(s.buildScoreKey(s.getMemberIndex().GetEntry(), member))
	}
	return rank, isFound, s.forest.GetError()
}

// SetScore adds member or changes its score.
func (s *SortedSet) SetScore(member []byte, score float64) (isAdded bool, err error) {
	if math.IsNaN(score) {
		return false, ErrNaN
	}
	index, scores := s.getMemberIndex(), s.getScoreTree()
	key := btree.Key{SortKey: encodeScore(score), Name: member}
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, scoreBytes), key.SortKey)
	isFound := false
	if s.seekMember(member) {
		oldKey := s.buildScoreKey(index.GetEntry(), member)
		if _, isFound = s.seekScoreKey(oldKey); isFound {
			if oldKey.SortKey == key.SortKey {
				return false, nil
			}
			scores.Remove()
		}
		index.SetValue(value)
	} else if err := s.insertEntry(index, buildMemberKey(member), value); err != nil {
		return false, err
	}
	if _, isDuplicate := scores.SeekKey(key); isDuplicate || scores.GetCount() >= index.GetCount() {
		s.reportUnindexedMember()
	}
	scores.Insert(key, nil)
	if s.isRecording {
		s.recordEdit(EditPutMember, [][]byte{member, NewScoredMember(member, score).Value})
	}
	return !isFound, s.forest.GetError()
}

func (s *SortedSet) reportUnindexedMember() {
	s.forest.ReportCorruption("an entry of the score tree is missing from the member index")
}

// RemoveMember removes member, if it exists.
func (s *SortedSet) RemoveMember(member []byte) (isRemoved bool, err error) {
	if _, isFound, err := s.GetRank(member); !isFound {
		return false, err
	}
	s.getScoreTree().Remove()
	s.getMemberIndex().Remove()
	s.recordEdit(EditRemoveMember, [][]byte{member})
	return true, s.forest.GetError()
}

// ScanMembers is Set.ScanMembers with scores. Stale index entries count toward count, so a step may visit nothing.
func (s *SortedSet) ScanMembers(cursor uint64, count int, visit func(member []byte, score float64)) (nextCursor uint64, err error) {
	return s.scanIndex(cursor, count, func(entry btree.Entry) {
		member := entry.LoadName()
		if score, isFound := s.resolveScore(entry, member); isFound {
			visit(member, score)
		}
	})
}

// SweepGarbage frees the pages and stale index entries of about slotBudget removed members, exceeding it by at most one
// page. It changes no member.
func (s *SortedSet) SweepGarbage(slotBudget int) error {
	s.forest.SweepGarbage(slotBudget, s.removeStaleEntry)
	return s.forest.GetError()
}

// removeStaleEntry removes the index entry of a detached entry, unless its member has been added again.
func (s *SortedSet) removeStaleEntry(kind btree.Kind, removed btree.Entry) {
	index := s.getMemberIndex()
	if hasStaleEntries := index.GetCount() > s.GetCount(); kind != btree.KindKey64 || !hasStaleEntries {
		return
	}
	if member := removed.LoadName(); s.seekMember(member) {
		if _, isLive := s.getScoreTree().SeekKey(s.buildScoreKey(index.GetEntry(), member)); !isLive {
			index.Remove()
		}
	}
}

// DeferLongMembers makes RemoveRange leave long members to SweepGarbage, and that count their bytes, until the next Open.
// Removing a member from the index loads it twice. It needs cluster version 2.
func (s *SortedSet) DeferLongMembers() { s.forest.DeferLongNames() }
