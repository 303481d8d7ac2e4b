package collection

import (
	"cmp"
	"math"
	"slices"
	"testing"
)

type scoredMember struct {
	member string
	score  float64
}

func compareScoredMembers(a, b scoredMember) int {
	return cmp.Or(cmp.Compare(a.score, b.score), cmp.Compare(a.member, b.member))
}

type sortedSetModel struct {
	*modelRun
	set    *SortedSet
	scores map[string]float64
	// scoreCount is the number of distinct ordinary scores. With 1, all scores are equal.
	scoreCount int
}

func TestSortedSetMatchesModel(t *testing.T) {
	var set SortedSet
	checkModel(t, &set, func(r *modelRun) func() int {
		m := &sortedSetModel{r, &set, map[string]float64{}, []int{1, 5, 10000}[r.IntN(3)]}
		steps := []func(){
			m.checkSet, m.checkSet, m.checkSet, m.checkSet, m.checkSet, m.checkPop, m.checkRemoveRange, m.checkLookups, m.checkRanges, m.checkSweep,
			func() { checkRemovals(r, &set, m.scores, set.RemoveMember) },
		}
		return func() int {
			steps[r.IntN(len(steps))]()
			return len(m.scores)
		}
	})
}

func (m *sortedSetModel) drawScore() float64 {
	special := []float64{math.Inf(-1), -math.MaxFloat64, -math.SmallestNonzeroFloat64, math.Copysign(0, -1), math.SmallestNonzeroFloat64, math.Inf(1)}
	if m.scoreCount > 1 && m.IntN(10) == 0 {
		return special[m.IntN(len(special))]
	}
	return float64(m.IntN(m.scoreCount)-m.scoreCount/2) / 4
}

func (m *sortedSetModel) listMembers() (members []scoredMember) {
	for member, score := range m.scores {
		members = append(members, scoredMember{member, score})
	}
	slices.SortFunc(members, compareScoredMembers)
	return members
}

func (m *sortedSetModel) deleteMembers(members []scoredMember) {
	for _, removed := range members {
		delete(m.scores, removed.member)
	}
}

func (m *sortedSetModel) collectMembers(operation func(visit func([]byte, float64) bool) error) []scoredMember {
	return collectResults(m.testStore, m.set, func(addResult func(scoredMember) bool) error {
		return operation(func(member []byte, score float64) bool { return addResult(scoredMember{string(member), score}) })
	})
}

func (m *sortedSetModel) checkSet() {
	members, scores := m.drawMembers(), []float64{}
	for range members {
		scores = append(scores, m.drawScore())
	}
	for index, isAdded := range collectBatch(m.testStore, m.set, len(members), func(index int) (bool, error) {
		return m.set.SetScore([]byte(members[index]), scores[index])
	}) {
		_, exists := m.scores[members[index]]
		requireEqual(m.t, "isAdded", isAdded, !exists)
		m.scores[members[index]] = scores[index]
	}
}

func (m *sortedSetModel) checkPop() {
	count, direction := m.drawCount(), m.drawDirection()
	expected, _ := popFromModel(m.listMembers(), direction, count)
	requireEqualSlices(m.t, "PopMembers", m.collectMembers(func(visit func([]byte, float64) bool) error { return m.set.PopMembers(direction, count, visit) }), expected)
	m.deleteMembers(expected)
}

func (m *sortedSetModel) checkRemoveRange() {
	ranks := m.drawRange(len(m.scores))
	removed, _ := partitionByRange(m.listMembers(), ranks, FromFirst)
	m.deleteMembers(removed)
	m.runCommand(m.set, func() error { return m.set.RemoveRange(ranks) })
	m.checkLookups()
}

func (m *sortedSetModel) checkSweep() {
	m.sweepGarbage(m.set, 30)
	requireEqual(m.t, "entry count of the member index after the sweep", m.set.getMemberIndex().GetCount(), len(m.scores))
}

func (m *sortedSetModel) checkLookups() {
	members := m.listMembers()
	for _, member := range m.drawMembers() {
		expectedScore, exists := m.scores[member]
		expectedRank, _ := slices.BinarySearchFunc(members, scoredMember{member, expectedScore}, compareScoredMembers)
		m.runCommand(m.set, func() error {
			score, hasScore, err := m.set.GetScore([]byte(member))
			rank, hasRank, rankErr := m.set.GetRank([]byte(member))
			if err = cmp.Or(err, rankErr); err == nil && (hasScore != exists || hasRank != exists || exists && (score != expectedScore || rank != expectedRank)) {
				m.t.Fatalf("score %v (%v) and rank %d (%v); expected %v and %d (%v)", score, hasScore, rank, hasRank, expectedScore, expectedRank, exists)
			}
			return err
		})
	}
	scanned := m.collectMembers(func(visit func([]byte, float64) bool) (err error) {
		for cursor, isFirst := uint64(0), true; err == nil && (isFirst || cursor != 0); isFirst = false {
			cursor, err = m.set.ScanMembers(cursor, 17, func(member []byte, score float64) { visit(member, score) })
		}
		return err
	})
	requireEqualSlices(m.t, "ScanMembers", slices.SortedFunc(slices.Values(scanned), compareScoredMembers), members)
	sampled := m.collectMembers(func(visit func([]byte, float64) bool) error {
		return m.set.VisitSample(Sample{Count: math.MaxInt}, visit)
	})
	requireEqualSlices(m.t, "VisitSample", slices.SortedFunc(slices.Values(sampled), compareScoredMembers), members)
}

// isWithinBound reports whether a bound admits a member whose comparison with it is positive on the inner side.
func isWithinBound(comparison int, isExclusive bool) bool {
	return comparison > 0 || comparison == 0 && !isExclusive
}

func (m *sortedSetModel) drawLexicalBound() LexicalBound {
	return LexicalBound{[]byte(m.drawMember()), m.IntN(2) == 0, (m.IntN(7) - 3) / 3}
}

func (m *sortedSetModel) checkRanges() {
	members, ranks, direction := m.listMembers(), m.drawRange(len(m.scores)), m.drawDirection()
	expected, _ := partitionByRange(members, ranks, direction)
	requireEqualSlices(m.t, "VisitRange", m.collectMembers(func(visit func([]byte, float64) bool) error { return m.set.VisitRange(ranks, direction, visit) }), expected)

	checkFoundRange := func(name string, findRange func() (Range, error), isInside func(scoredMember) bool) {
		requireEqualSlices(m.t, name, m.collectMembers(func(visit func([]byte, float64) bool) error {
			ranks, err := findRange()
			return cmp.Or(err, m.set.VisitRange(ranks, FromFirst, visit))
		}), slices.DeleteFunc(slices.Clone(members), func(s scoredMember) bool { return !isInside(s) }))
	}
	minimum, maximum := ScoreBound{m.drawScore(), m.IntN(2) == 0}, ScoreBound{m.drawScore(), m.IntN(2) == 0}
	checkFoundRange("FindScoreRange", func() (Range, error) { return m.set.FindScoreRange(minimum, maximum) }, func(s scoredMember) bool {
		return isWithinBound(cmp.Compare(s.score, minimum.Score), minimum.IsExclusive) && isWithinBound(cmp.Compare(maximum.Score, s.score), maximum.IsExclusive)
	})
	if first, last := m.drawLexicalBound(), m.drawLexicalBound(); m.scoreCount == 1 {
		checkFoundRange("FindLexicalRange", func() (Range, error) { return m.set.FindLexicalRange(first, last) }, func(s scoredMember) bool {
			return isWithinBound(cmp.Or(-first.Infinity, cmp.Compare(s.member, string(first.Member))), first.IsExclusive) &&
				isWithinBound(cmp.Or(last.Infinity, cmp.Compare(string(last.Member), s.member)), last.IsExclusive)
		})
	}
}

// createSortedSet gives formatMember(index) the score index.
func createSortedSet(t testing.TB, memberCount int) (*testStore, *SortedSet) {
	store, set := newTestStore(t), new(SortedSet)
	store.runBatch(set, memberCount, func(index int) error { return discardResult(set.SetScore(formatMember(index), float64(index))) })
	return store, set
}

func TestSortedSetRefusesNaN(t *testing.T) {
	store, set := createSortedSet(t, 1)
	store.runCommand(set, func() error {
		requireEqual(t, "error of SetScore", discardResult(set.SetScore(nil, math.NaN())), ErrNaN)
		requireEqual(t, "error of FindScoreRange", discardResult(set.FindScoreRange(ScoreBound{}, ScoreBound{Score: math.NaN()})), ErrNaN)
		return nil
	})
}

func TestMembersOfRemovedRangeAreAbsentUntilAddedAgain(t *testing.T) {
	const memberCount = 3000
	store, set := createSortedSet(t, memberCount)
	store.runCommand(set, func() error { return set.RemoveRange(Range{1, memberCount}) })
	store.runBatch(set, memberCount/2, func(index int) error { return discardResult(set.SetScore(formatMember(2*index), float64(2*index))) })
	for _, hasGarbage := range []bool{true, false} {
		requireEqual(t, "HasGarbage", set.HasGarbage(), hasGarbage)
		store.runBatch(set, memberCount, func(index int) error {
			_, isFound, err := set.GetScore(formatMember(index))
			requireEqual(t, "isFound", isFound, index%2 == 0)
			return err
		})
		store.sweepGarbage(set, 100)
	}
	requireEqual(t, "entry count of the member index", set.getMemberIndex().GetCount(), memberCount/2)
}
