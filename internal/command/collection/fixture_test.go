package collection

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// anyCollection has the methods of all four types.
type anyCollection interface {
	Open(btree.Store, []byte) error
	Save([]byte, btree.Generation) ([]byte, error)
	GetCount() int
	GetPageCount() int
	HasGarbage() bool
	RemoveAll() error
	SweepGarbage(int) error
	VerifyPages() error
}

// testStore holds the descriptor and the pages of one collection, and checks the contract of btree.Store.
type testStore struct {
	t          rapid.TB
	descriptor []byte
	pages      map[btree.PageID][]byte
	// isEvicted marks the pages whose next GetPage gives btree.ErrNotResident.
	isEvicted map[btree.PageID]bool
	// returnedCopies pairs each slice that the collection has received with its original.
	returnedCopies        [][2][]byte
	saveCount, retryCount int
	// accessCount counts the calls of btree.Store in the last attempt.
	accessCount int
}

func newTestStore(t rapid.TB) *testStore {
	return &testStore{t: t, pages: map[btree.PageID][]byte{}, isEvicted: map[btree.PageID]bool{}}
}

func (s *testStore) cloneStore(t rapid.TB) *testStore {
	clone := newTestStore(t)
	clone.descriptor, clone.pages, clone.saveCount = s.descriptor, maps.Clone(s.pages), s.saveCount
	return clone
}

func (s *testStore) copyRow(original []byte) []byte {
	copied := bytes.Clone(original)
	s.returnedCopies = append(s.returnedCopies, [2][]byte{copied, original})
	return copied
}

func (s *testStore) GetPage(id btree.PageID) ([]byte, error) {
	if s.accessCount++; s.isEvicted[id] {
		delete(s.isEvicted, id)
		return nil, btree.ErrNotResident
	}
	return s.copyRow(s.pages[id]), nil
}

func (s *testStore) PutPage(id btree.PageID, data []byte) {
	s.accessCount++
	s.pages[id] = bytes.Clone(data)
}

func (s *testStore) DeletePage(id btree.PageID) {
	s.accessCount++
	delete(s.pages, id)
}

func (s *testStore) listPageIDs() []btree.PageID {
	return slices.SortedFunc(maps.Keys(s.pages), func(a, b btree.PageID) int { return cmp.Compare(a.Number, b.Number) })
}

func (s *testStore) evictPages() {
	for id := range s.pages {
		s.isEvicted[id] = true
	}
}

// tryCommand opens c, calls operation and saves c, and repeats that after btree.ErrNotResident.
// It calls Save even after that error, which must then write nothing.
func (s *testStore) tryCommand(c anyCollection, operation func() error) error {
	for ; ; s.retryCount++ {
		s.accessCount, s.returnedCopies = 0, nil
		err := cmp.Or(c.Open(s, s.copyRow(s.descriptor)), operation())
		descriptor, saveErr := c.Save(nil, btree.Generation{OwnerHash: 0x1122334455667788, Nonce: uint64(s.saveCount)})
		for _, pair := range s.returnedCopies {
			if !bytes.Equal(pair[0], pair[1]) {
				s.t.Fatalf("a row of the store was modified from %x to %x", pair[1], pair[0])
			}
		}
		if saveErr == nil {
			s.descriptor, s.saveCount = descriptor, s.saveCount+1
		}
		if !errors.Is(err, btree.ErrNotResident) {
			return cmp.Or(err, saveErr)
		}
	}
}

func (s *testStore) runCommand(c anyCollection, operation func() error) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.tryCommand(c, operation))
}

// runBatch runs operation for each index below count, in one command.
func (s *testStore) runBatch(c anyCollection, count int, operation func(index int) error) {
	s.t.Helper()
	s.runCommand(c, func() (err error) {
		for index := 0; index < count && err == nil; index++ {
			err = operation(index)
		}
		return err
	})
}

// verifyPages checks the invariants of the trees, and that the store has no unreferenced page.
func (s *testStore) verifyPages(c anyCollection) {
	s.t.Helper()
	s.runCommand(c, c.VerifyPages)
	requireEqual(s.t, "stored page count", len(s.pages), c.GetPageCount())
}

// sweepGarbage sweeps until no garbage remains, and returns the highest accessCount of a step.
func (s *testStore) sweepGarbage(c anyCollection, slotBudget int) (maxAccessCount int) {
	s.t.Helper()
	for hasGarbage := true; hasGarbage; hasGarbage = c.HasGarbage() {
		s.runCommand(c, func() error { return c.SweepGarbage(slotBudget) })
		maxAccessCount = max(maxAccessCount, s.accessCount)
	}
	return maxAccessCount
}

func requireEqual[T comparable](t rapid.TB, description string, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("%s is %.200s; expected %.200s", description, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func requireEqualSlices[T comparable](t rapid.TB, description string, actual, expected []T) {
	t.Helper()
	requireEqual(t, "length of "+description, len(actual), len(expected))
	for index := range expected {
		if actual[index] != expected[index] {
			requireEqual(t, fmt.Sprintf("element %d of %s", index, description), actual[index], expected[index])
		}
	}
}

func requireAtMost(t rapid.TB, description string, actual, limit int) {
	t.Helper()
	if t.Logf("%s: %d", description, actual); actual > limit {
		t.Fatalf("%s is %d; expected at most %d", description, actual, limit)
	}
}

func discardResult[T any](_ T, err error) error { return err }

func discardResults[T any](_ T, _ bool, err error) error { return err }

func formatMember(index int) []byte { return fmt.Appendf(nil, "user:%011d", index) }

// modelRun generates the inputs of one comparison with a model.
type modelRun struct {
	*testStore
	*rand.Rand
	// prefixLengths are the lengths of the members' common prefixes. Long ones give long separators and deep trees.
	prefixLengths []int
	memberCount   int
}

// checkModel runs random steps of a comparison, each of which returns the model's member count. It verifies the pages
// after each, and that a deletion finally frees all of them.
func checkModel(t *testing.T, c anyCollection, createStep func(*modelRun) (runStep func() int)) {
	rapid.Check(t, func(t *rapid.T) {
		r := &modelRun{
			testStore:     newTestStore(t),
			Rand:          rand.New(newGenerator(rapid.Uint64().Draw(t, "seed"))),
			prefixLengths: rapid.SampledFrom([][]int{{122}, {0, 5}, {0, 5, 113, 116, 123, 124, 320, 328, 1500}, {200}}).Draw(t, "prefixLengths"),
			memberCount:   rapid.SampledFrom([]int{3000, 300, 10}).Draw(t, "memberCount"),
		}
		runStep := createStep(r)
		for range 60 - rapid.IntRange(0, 59).Draw(t, "omittedStepCount") {
			if r.IntN(10) == 0 && len(r.pages) < 100 {
				r.evictPages()
			}
			expectedCount := runStep()
			if r.IntN(4) == 0 {
				r.runCommand(c, func() error { return c.SweepGarbage(20) })
			}
			r.verifyPages(c)
			requireEqual(t, "GetCount", c.GetCount(), expectedCount)
		}
		r.runCommand(c, c.RemoveAll)
		r.sweepGarbage(c, 100)
		requireEqual(t, "page count after RemoveAll and the sweep", len(r.pages), 0)
	})
}

func (r *modelRun) drawMember() string {
	index := r.IntN(r.memberCount)
	prefix := strings.Repeat("x", r.prefixLengths[index%len(r.prefixLengths)])
	if index < len(r.prefixLengths) {
		return prefix
	}
	return fmt.Sprint(prefix, index)
}

// drawCount returns a number from 0 to 255, with small ones more likely.
func (r *modelRun) drawCount() int { return r.IntN(256) >> (2 * r.IntN(4)) }

func (r *modelRun) drawMembers() []string {
	members := make([]string, r.drawCount())
	for index := range members {
		members[index] = r.drawMember()
	}
	return members
}

func (r *modelRun) drawDirection() Direction { return r.IntN(2) == 0 }

// drawRange returns a range that may be empty or exceed [0, count).
func (r *modelRun) drawRange(count int) Range {
	start := r.IntN(count+10) - 5
	return Range{start, start + r.IntN(count+10)>>r.IntN(3) - 2}
}

// partitionByRange returns the elements inside indexes in the order of direction, and those outside.
func partitionByRange[T any](elements []T, indexes Range, direction Direction) (inside, outside []T) {
	for index, element := range elements {
		if index >= indexes.Start && index < indexes.End {
			inside = append(inside, element)
		} else {
			outside = append(outside, element)
		}
	}
	if direction == FromLast {
		slices.Reverse(inside)
	}
	return inside, outside
}

func popFromModel[T any](elements []T, direction Direction, count int) (popped, remaining []T) {
	if direction == FromLast {
		return partitionByRange(elements, Range{len(elements) - count, len(elements)}, direction)
	}
	return partitionByRange(elements, Range{0, count}, direction)
}

// collectResults runs a command, and returns what its last attempt has passed to addResult, which returns true.
func collectResults[T any](s *testStore, c anyCollection, operation func(addResult func(T) bool) error) (results []T) {
	s.t.Helper()
	s.runCommand(c, func() error {
		results = nil
		return operation(func(result T) bool {
			results = append(results, result)
			return true
		})
	})
	return results
}

func collectStrings(s *testStore, c anyCollection, operation func(visit func([]byte) bool) error) []string {
	s.t.Helper()
	return collectResults(s, c, func(addResult func(string) bool) error {
		return operation(func(data []byte) bool { return addResult(string(data)) })
	})
}

// collectBatch is runBatch for an operation with a result.
func collectBatch[T any](s *testStore, c anyCollection, count int, operation func(index int) (T, error)) []T {
	s.t.Helper()
	results := make([]T, count)
	s.runBatch(c, count, func(index int) (err error) {
		results[index], err = operation(index)
		return err
	})
	return results
}
