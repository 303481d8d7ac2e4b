package collection

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

type setModel struct {
	*modelRun
	set      *Set
	isMember map[string]bool
}

func TestSetMatchesModel(t *testing.T) {
	var set Set
	checkModel(t, &set, func(r *modelRun) func() int {
		m := &setModel{r, &set, map[string]bool{}}
		steps := []func(){m.checkAdd, m.checkAdd, m.checkPop, m.checkReads, func() { checkRemovals(r, &set, m.isMember, set.RemoveMember) }}
		return func() int {
			steps[r.IntN(len(steps))]()
			return len(m.isMember)
		}
	})
}

func (m *setModel) checkAdd() {
	members := m.drawMembers()
	for index, isAdded := range collectBatch(m.testStore, m.set, len(members), func(index int) (bool, error) { return m.set.AddMember([]byte(members[index])) }) {
		requireEqual(m.t, "isAdded", isAdded, !m.isMember[members[index]])
		m.isMember[members[index]] = true
	}
}

func (m *setModel) checkPop() {
	seed, count := m.Uint64(), m.drawCount()
	popped := collectStrings(m.testStore, m.set, func(visit func([]byte) bool) error { return m.set.PopMembers(seed, count, visit) })
	requireEqual(m.t, "popped count", len(popped), min(count, len(m.isMember)))
	for _, member := range popped {
		requireEqual(m.t, "membership of a popped member", m.isMember[member], true)
		delete(m.isMember, member)
	}
}

func (m *setModel) checkReads() {
	members := m.drawMembers()
	for index, isFound := range collectBatch(m.testStore, m.set, len(members), func(index int) (bool, error) { return m.set.HasMember([]byte(members[index])) }) {
		requireEqual(m.t, "HasMember", isFound, m.isMember[members[index]])
	}
	expected, sample := slices.Sorted(maps.Keys(m.isMember)), Sample{Seed: m.Uint64(), Count: math.MaxInt}
	sampled := collectStrings(m.testStore, m.set, func(visit func([]byte) bool) error { return m.set.VisitSample(sample, visit) })
	requireEqualSlices(m.t, "VisitSample", slices.Sorted(slices.Values(sampled)), expected)
	requireEqualSlices(m.t, "VisitMembers", slices.Sorted(slices.Values(collectStrings(m.testStore, m.set, m.set.VisitMembers))), expected)
}

func createSet(t testing.TB, memberCount int) (*testStore, *Set) {
	store, set := newTestStore(t), new(Set)
	store.runBatch(set, memberCount, func(index int) error { return discardResult(set.AddMember(formatMember(index))) })
	return store, set
}

func TestSamplesAreUniform(t *testing.T) {
	const memberCount, sampleSize, sampleCount = 200, 50, 2000
	store, set := createSet(t, memberCount)
	for _, allowsRepeats := range []bool{false, true} {
		frequencies := map[string]float64{}
		store.runBatch(set, sampleCount, func(seed int) error {
			return set.VisitSample(Sample{uint64(seed), sampleSize, allowsRepeats}, func(member []byte) bool {
				frequencies[string(member)]++
				return true
			})
		})
		const expected = sampleSize * sampleCount / memberCount
		var chiSquare float64
		for index := range memberCount {
			deviation := frequencies[string(formatMember(index))] - expected
			chiSquare += deviation * deviation / expected
		}
		requireAtMost(t, "chi-square with 199 degrees of freedom", int(chiSquare), 266) // the 99.9th percentile
	}
}

// scanSet runs a whole iteration, calls betweenSteps after each step, and returns how often each member was visited.
func scanSet(store *testStore, set *Set, count int, betweenSteps func()) map[string]int {
	visitCounts := map[string]int{}
	for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
		store.runCommand(set, func() (err error) {
			cursor, err = set.ScanMembers(cursor, count, func(member []byte) { visitCounts[string(member)]++ })
			return err
		})
		betweenSteps()
	}
	return visitCounts
}

func TestScanVisitsPersistentMembersOnceWhilePagesSplitAndMerge(t *testing.T) {
	const persistentCount = 500
	store, set := createSet(t, persistentCount)
	generator := rand.New(newGenerator(1))
	visitCounts := scanSet(store, set, 40, func() {
		modify := [...]func([]byte) (bool, error){set.AddMember, set.RemoveMember}[generator.IntN(2)]
		store.runBatch(set, generator.IntN(5000), func(index int) error { return discardResult(modify(formatMember(persistentCount + index))) })
	})
	for index := range persistentCount {
		requireEqual(t, "visit count of a persistent member", visitCounts[string(formatMember(index))], 1)
	}
	requireEqual(t, "highest visit count", slices.Max(slices.Collect(maps.Values(visitCounts))), 1)
}

func TestScanStepIncludesAllMembersWithOneHash(t *testing.T) {
	var colliding [][]byte
	for index, indexByHash := 0, map[uint64]int{}; colliding == nil; index++ {
		hash := buildMemberKey(formatMember(index)).SortKey
		if other, exists := indexByHash[hash]; exists {
			colliding = [][]byte{formatMember(other), formatMember(index)}
		}
		indexByHash[hash] = index
	}
	store, set := createSet(t, 100)
	store.runBatch(set, len(colliding), func(index int) error { return discardResult(set.AddMember(colliding[index])) })
	stepCount := 0
	visitCounts := scanSet(store, set, 1, func() {
		if stepCount++; stepCount > 101 {
			t.Fatal("the iteration has more steps than the 101 distinct hashes")
		}
	})
	requireEqual(t, "visited member count", len(visitCounts), 102)
}
