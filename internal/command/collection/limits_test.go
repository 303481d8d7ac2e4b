package collection

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSmallCollectionIsOneRowAndReturnsToOne(t *testing.T) {
	store, set := createSet(t, 40)
	requireEqual(t, "page count of 40 members", len(store.pages), 0)
	store.runBatch(set, 5000, func(index int) error { return discardResult(set.AddMember(formatMember(index))) })
	store.runBatch(set, 5000, func(index int) error {
		if index%500 == 0 {
			return nil
		}
		return discardResult(set.RemoveMember(formatMember(index)))
	})
	requireEqual(t, "page count of the remaining 10 members", len(store.pages), 0)
}

func formatLongestMember(index int) []byte {
	return fmt.Appendf(make([]byte, rowformat.MaxValueBytes-2, rowformat.MaxValueBytes), "%02d", index)
}

func TestLongestMembersAreOrderedByTheirLastBytes(t *testing.T) {
	const memberCount = 17
	store, set := newTestStore(t), new(SortedSet)
	store.runBatch(set, memberCount, func(index int) error { return discardResult(set.SetScore(formatLongestMember(index*5%memberCount), 0)) })
	store.verifyPages(set)
	store.runBatch(set, memberCount, func(index int) error {
		rank, _, err := set.GetRank(formatLongestMember(index))
		requireEqual(t, "rank", rank, index)
		return err
	})
	store.runBatch(set, memberCount, func(index int) error { return discardResult(set.RemoveMember(formatLongestMember(index))) })
	requireEqual(t, "page count", len(store.pages), 0)
}

func TestOversizedArgumentIsRefusedWithoutEffect(t *testing.T) {
	longest, oversized := formatLongestMember(1), make([]byte, rowformat.MaxValueBytes+1)
	hash, set, sortedSet, list := new(Hash), new(Set), new(SortedSet), new(List)
	for _, test := range []struct {
		collection anyCollection
		modify     func(argument []byte) error
	}{
		{hash, func(argument []byte) error { return discardResult(hash.SetValue(argument, longest)) }},
		{hash, func(argument []byte) error { return discardResult(hash.SetValue(longest, argument)) }},
		{set, func(argument []byte) error { return discardResult(set.AddMember(argument)) }},
		{sortedSet, func(argument []byte) error { return discardResult(sortedSet.SetScore(argument, 1)) }},
		{list, func(argument []byte) error { return list.PushElement(FromLast, argument) }},
	} {
		store := newTestStore(t)
		store.runCommand(test.collection, func() error { return test.modify(longest) })
		expected := store.cloneStore(t)
		requireEqual(t, "error", store.tryCommand(test.collection, func() error { return test.modify(oversized) }), ErrTooLarge)
		requireEqualRows(store, expected)
	}
}

func requireEqualRows(actual, expected *testStore) {
	actual.t.Helper()
	if !bytes.Equal(actual.descriptor, expected.descriptor) || !maps.EqualFunc(actual.pages, expected.pages, bytes.Equal) {
		actual.t.Fatalf("the rows differ: %d pages, and %d expected pages", len(actual.pages), len(expected.pages))
	}
}

func TestRetriesForEvictedPagesGiveTheSameRows(t *testing.T) {
	resident, set := createSortedSet(t, 3000)
	evicted := resident.cloneStore(t)
	for index := range 20 {
		evicted.evictPages()
		for _, store := range []*testStore{resident, evicted} {
			store.runCommand(set, func() error {
				return cmp.Or(discardResult(set.SetScore(formatMember(index*97), float64(index))), set.RemoveRange(Range{50 * index, 60 * index}))
			})
		}
		requireEqualRows(evicted, resident)
	}
	if evicted.retryCount < 20 {
		t.Fatalf("retryCount is %d; expected at least one for each of 20 commands", evicted.retryCount)
	}
}

func TestEvictedRangeTakesOneRetryForEachBranch(t *testing.T) {
	store, set := createSet(t, 20000)
	store.evictPages()
	requireEqual(t, "visited member count", len(collectStrings(store, set, set.VisitMembers)), 20000)
	requireAtMost(t, "retryCount", store.retryCount, len(store.pages)/20)
}

func TestOnlySaveWritesToTheStore(t *testing.T) {
	store, set := createSortedSet(t, 3000)
	expected := store.cloneStore(t)
	testutil.RequireNoError(t, errors.Join(set.Open(store, store.descriptor), discardResult(set.SetScore(make([]byte, 5000), 1)),
		set.RemoveRange(Range{10, 2000}), set.SweepGarbage(1000)))
	store.verifyPages(set)
	requireEqualRows(store, expected)
	testutil.RequireError(t, discardResult(set.Save(nil, btree.Generation{})), "the collection was saved and must be reopened")
}

func TestSweepOfDeletedGenerationKeepsPagesOfItsSuccessor(t *testing.T) {
	store, set := createSet(t, 2000)
	deleted := store.cloneStore(t)
	deleted.pages, store.descriptor = store.pages, nil
	store.runBatch(set, 1000, func(index int) error { return discardResult(set.AddMember(formatMember(-index))) })
	deleted.runCommand(set, set.RemoveAll)
	deleted.sweepGarbage(set, 100)
	store.verifyPages(set)
	requireEqual(t, "GetCount", set.GetCount(), 1000)
	requireEqual(t, "GetGeneration", set.GetGeneration(), store.listPageIDs()[0].Generation)
}

func TestRemovalsAndSweepStepsAreBounded(t *testing.T) {
	const memberCount = 100_000
	filled, set := createSortedSet(t, memberCount)
	for _, test := range []struct {
		name                           string
		remove                         func() error
		maxAccessCount, remainingCount int
	}{
		{"RemoveAll", set.RemoveAll, 4, 0},
		{"RemoveRange", func() error { return set.RemoveRange(Range{5, memberCount - 5}) }, 600, 10},
	} {
		store := filled.cloneStore(t)
		store.runCommand(set, test.remove)
		requireAtMost(t, "page accesses of "+test.name, store.accessCount, test.maxAccessCount)
		requireEqual(t, "GetCount", set.GetCount(), test.remainingCount)
		requireAtMost(t, "page accesses of a sweep step", store.sweepGarbage(set, 100), 600)
		requireEqual(t, "page count after the sweep", len(store.pages), 0)
	}
}

func TestSequentialPushesFillTheirPages(t *testing.T) {
	const elementCount, encodedBytes = 10000, 2 + 1 + 16
	for _, direction := range []Direction{FromFirst, FromLast} {
		store, list := newTestStore(t), new(List)
		store.runBatch(list, elementCount, func(index int) error { return list.PushElement(direction, formatMember(index)) })
		requireAtMost(t, "page count", len(store.pages), elementCount*encodedBytes/950)
	}
}

func TestOperationOnOneMemberDoesNotAllocate(t *testing.T) {
	for index, operation := range new(workload).listOperations(0) {
		_, runOperation := prepareOperation(t, index, 1, 5000)
		requireEqual(t, "allocation count of "+operation.name, testing.AllocsPerRun(500, runOperation), 0)
	}
}

func TestMillionMembersNeedAtMostThreeTimesTheRowsAndBytesOfAThousand(t *testing.T) {
	testutil.SkipIfShort(t)
	for index, operation := range new(workload).listOperations(0) {
		t.Run(operation.name, func(t *testing.T) {
			measureCosts := func(memberCount int) rowCosts {
				store, runOperation := prepareOperation(t, index, 1, memberCount)
				for range 20000 {
					runOperation()
				}
				return store.rowCosts
			}
			small, large := measureCosts(1000), measureCosts(1_000_000)
			requireAtMost(t, "readCount", large.readCount, 3*small.readCount)
			requireAtMost(t, "writeCount", large.writeCount, 3*small.writeCount)
			requireAtMost(t, "writtenBytes", large.writtenBytes, 3*small.writtenBytes)
		})
	}
}

func TestFullCollectionRefusesAnotherMember(t *testing.T) {
	store, list := newTestStore(t), new(List)
	store.runBatch(list, 4, func(int) error { return list.PushElement(FromLast, make([]byte, 300)) })
	// The descriptor ends with two branch slots of 12 bytes. These counts overstate the first leaf, which is not loaded.
	binary.LittleEndian.PutUint32(store.descriptor[len(store.descriptor)-16:], btree.MaxEntryCount-2)
	binary.LittleEndian.PutUint32(store.descriptor[len(store.descriptor)-4:], btree.MaxEntryCount-1)
	for _, expected := range []error{nil, ErrFull} {
		requireEqual(t, "error", store.tryCommand(list, func() error { return list.PushElement(FromLast, nil) }), expected)
		requireEqual(t, "GetCount", list.GetCount(), btree.MaxEntryCount)
	}
}
