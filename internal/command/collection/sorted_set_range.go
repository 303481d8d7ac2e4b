package collection

import (
	"bytes"
	"math"
	"sort"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
)

// ScoreBound is one end of a range of scores.
type ScoreBound struct {
	Score       float64
	IsExclusive bool
}

// LexicalBound is one end of a range of members.
type LexicalBound struct {
	Member      []byte
	IsExclusive bool
	// Infinity, unless it is 0, replaces Member: a negative one precedes all members, and a positive one follows them.
	Infinity int
}

// FindScoreRange returns the ranks of the members with scores from minimum to maximum.
func (s *SortedSet) FindScoreRange(minimum, maximum ScoreBound) (Range, error) {
	if math.IsNaN(minimum.Score) || math.IsNaN(maximum.Score) {
		return Range{}, ErrNaN
	}
	start, end := s.countScoresBelow(minimum.Score, minimum.IsExclusive), s.countScoresBelow(maximum.Score, !maximum.IsExclusive)
	return Range{start, max(start, end)}, s.forest.GetError()
}

func (s *SortedSet) countScoresBelow(score float64, includesEqual bool) int {
	key := btree.Key{SortKey: encodeScore(score)}
	if includesEqual {
		key.SortKey++
	}
	rank, _ := s.getScoreTree().SeekKey(key)
	return rank
}

// FindLexicalRange returns the ranks of the members from minimum to maximum. Redis defines that only if all scores are
// equal. The result is also exact if they ascend with the members.
func (s *SortedSet) FindLexicalRange(minimum, maximum LexicalBound) (Range, error) {
	return s.findLexicalRange(minimum, maximum, true)
}

// FindLexicalRangeOfLowestScore is FindLexicalRange under cluster version 1, where a finite bound refers to the members with the lowest score.
func (s *SortedSet) FindLexicalRangeOfLowestScore(minimum, maximum LexicalBound) (Range, error) {
	return s.findLexicalRange(minimum, maximum, false)
}

func (s *SortedSet) findLexicalRange(minimum, maximum LexicalBound, searchesAllScores bool) (Range, error) {
	if !s.getScoreTree().SeekRank(0) {
		return Range{}, s.forest.GetError()
	}
	sortKey := s.getScoreTree().GetEntry().GetSortKey()
	start := s.countMembersBelow(sortKey, minimum, minimum.IsExclusive, searchesAllScores)
	end := s.countMembersBelow(sortKey, maximum, !maximum.IsExclusive, searchesAllScores)
	return Range{start, max(start, end)}, s.forest.GetError()
}

func (s *SortedSet) countMembersBelow(sortKey uint64, bound LexicalBound, includesEqual, searchesAllScores bool) int {
	switch {
	case bound.Infinity < 0:
		return 0
	case bound.Infinity > 0:
		return s.GetCount()
	}
	rank, isFound := s.getScoreTree().SeekKey(btree.Key{SortKey: sortKey, Name: bound.Member})
	if isFound && includesEqual {
		rank++
	}
	if !searchesAllScores || isFound || !s.getScoreTree().SeekRank(rank) || s.getScoreTree().GetEntry().GetSortKey() == sortKey {
		return rank
	}
	return rank + sort.Search(s.GetCount()-rank, func(offset int) bool {
		if !s.getScoreTree().SeekRank(rank + offset) {
			return true // The forest has the error.
		}
		comparison := bytes.Compare(s.getScoreTree().GetEntry().LoadName(), bound.Member)
		return comparison > 0 || comparison == 0 && !includesEqual
	})
}

func (s *SortedSet) visitEntry(entry btree.Entry, visit func(member []byte, score float64) bool) bool {
	member := entry.LoadName()
	return !s.hasFailed() && visit(member, decodeScore(entry.GetSortKey()))
}

func (s *SortedSet) visitMembers(ranks Range, direction Direction, visit func(member []byte, score float64) bool) (acceptedCount int) {
	return visitRange(s.getScoreTree(), ranks, direction, func(entry btree.Entry) bool { return s.visitEntry(entry, visit) })
}

// VisitRange visits the members with ranks, which count from the lowest score in either direction.
func (s *SortedSet) VisitRange(ranks Range, direction Direction, visit func(member []byte, score float64) bool) error {
	s.visitMembers(ranks, direction, visit)
	return s.forest.GetError()
}

// VisitSample visits random members.
func (s *SortedSet) VisitSample(sample Sample, visit func(member []byte, score float64) bool) error {
	sample.visitEntries(s.getScoreTree(), func(entry btree.Entry) bool { return s.visitEntry(entry, visit) })
	return s.forest.GetError()
}

// PopMembers visits and removes up to count members. It keeps the member for which visit returns false.
func (s *SortedSet) PopMembers(direction Direction, count int, visit func(member []byte, score float64) bool) error {
	poppedCount := s.visitMembers(direction.selectRange(count, s.GetCount()), direction, visit)
	return s.RemoveRange(direction.selectRange(poppedCount, s.GetCount()))
}

// RemoveRange removes the members with ranks, in logarithmic time. A long range leaves garbage.
func (s *SortedSet) RemoveRange(ranks Range) error {
	if ranks = ranks.clampTo(s.GetCount()); ranks.GetCount() == 0 {
		return s.forest.GetError()
	}
	s.recordRemoval(ranks)
	s.getScoreTree().RemoveRange(ranks.Start, ranks.End, func(removed btree.Entry) {
		if isRemoved, err := s.removeFromIndex(removed.LoadName()); !isRemoved && err == nil {
			s.reportUnindexedMember()
		}
	})
	s.forest.SweepShortEntries(min(ranks.GetCount(), inlineSweepBudget), s.removeStaleEntry)
	return s.forest.GetError()
}
