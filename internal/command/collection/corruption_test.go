package collection

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
)

// exampleCollection has three levels, overflow pages and, if its type can have any, garbage.
type exampleCollection struct {
	name       string
	collection anyCollection
	// operations[0] adds member. index is below exampleMemberCount, and selects member.
	operations []func(index int, member []byte) error
	store      *testStore
}

const exampleMemberCount = 900

func formatExampleMember(index int) []byte {
	return append(make([]byte, [...]int{100, 100, 0, 100, 150, 100, 400}[index%7]), formatMember(index)...)
}

func createExamples(t testing.TB) []exampleCollection {
	sortedSet, list, hash, set := new(SortedSet), new(List), new(Hash), new(Set)
	acceptMember, acceptScored := func([]byte) bool { return true }, func([]byte, float64) bool { return true }
	examples := []exampleCollection{
		{name: "sorted set", collection: sortedSet, operations: []func(int, []byte) error{
			func(index int, member []byte) error {
				return discardResult(sortedSet.SetScore(member, float64((index+sortedSet.GetCount())%3)))
			},
			func(index int, _ []byte) error { return sortedSet.RemoveRange(Range{index / 4, index}) },
			func(_ int, member []byte) error { return discardResult(sortedSet.RemoveMember(member)) },
			func(index int, _ []byte) error { return sortedSet.PopMembers(index%2 == 0, 5, acceptScored) },
			func(index int, _ []byte) error {
				return discardResult(sortedSet.ScanMembers(uint64(index)<<22, 10, func([]byte, float64) {}))
			},
			func(_ int, member []byte) error {
				return discardResult(sortedSet.FindLexicalRange(LexicalBound{}, LexicalBound{Member: member}))
			},
		}},
		{name: "list", collection: list, operations: []func(int, []byte) error{
			func(index int, member []byte) error {
				return list.InsertElement(index*index%907%(list.GetCount()+1), member)
			},
			func(index int, _ []byte) error { return list.RemoveRange(Range{index / 4, index}) },
			func(index int, member []byte) error { return list.SetElement(index/2, member) },
			func(index int, _ []byte) error { return list.PopElements(index%2 == 0, 10, acceptMember) },
		}},
		{name: "hash", collection: hash, operations: []func(int, []byte) error{
			func(index int, member []byte) error {
				return discardResult(hash.SetValue(member, formatExampleMember(index+hash.GetCount())))
			},
			func(_ int, member []byte) error { return discardResult(hash.RemoveField(member)) },
			func(index int, _ []byte) error {
				return discardResult(hash.ScanFields(uint64(index)<<22, 20, true, func(_, _ []byte) {}))
			},
		}},
		{name: "set", collection: set, operations: []func(int, []byte) error{
			func(_ int, member []byte) error { return discardResult(set.AddMember(member)) },
			func(index int, _ []byte) error { return set.PopMembers(uint64(index), 10, acceptMember) },
			func(index int, _ []byte) error {
				return set.VisitSample(Sample{Seed: uint64(index), Count: 10}, acceptMember)
			},
		}},
	}
	for index := range examples {
		example := &examples[index]
		example.store = newTestStore(t)
		example.store.runBatch(example.collection, exampleMemberCount, func(index int) error { return example.operations[0](index, formatExampleMember(index)) })
		example.store.runCommand(example.collection, func() error { return example.operations[1](300, formatExampleMember(300)) })
	}
	return examples
}

// corruption replaces removedCount bytes at offset of one row. Each index is reduced modulo its limit.
type corruption struct {
	rowIndex, offset, removedCount int
	replacement                    []byte
}

// applyToStore selects the descriptor for a quarter of the row indexes.
func (c corruption) applyToStore(store *testStore) {
	corruptRow := func(row []byte) []byte {
		offset := c.offset % len(row)
		return slices.Concat(row[:offset], c.replacement, row[min(offset+c.removedCount, len(row)):])
	}
	if ids := store.listPageIDs(); c.rowIndex%4 == 0 {
		store.descriptor = corruptRow(store.descriptor)
	} else {
		id := ids[c.rowIndex/4%len(ids)]
		store.pages[id] = corruptRow(store.pages[id])
	}
}

// checkCorruption runs each operation on a corrupted example, without saving, and fails on a panic or an unexpected error.
func (e exampleCollection) checkCorruption(t *testing.T, c corruption) (isDetected bool) {
	store := e.store.cloneStore(t)
	c.applyToStore(store)
	checkErrors := func(errs ...error) {
		for _, err := range errs {
			if errors.Is(err, btree.ErrCorrupt) {
				isDetected = true
			} else if err != nil && !errors.Is(err, ErrIndexOutOfRange) && !errors.Is(err, ErrFull) {
				t.Fatalf("%s with corruption %+v: unexpected error %v", e.name, c, err)
			}
		}
	}
	for _, operation := range e.operations {
		checkErrors(e.collection.Open(store, store.descriptor))
		for index := c.offset % 11; index < exampleMemberCount; index += 11 {
			checkErrors(operation(index, formatExampleMember(index)))
		}
		checkErrors(e.collection.SweepGarbage(50))
	}
	checkErrors(e.collection.Open(store, store.descriptor), e.collection.RemoveAll(), e.collection.SweepGarbage(math.MaxInt))
	checkErrors(e.collection.Open(store, store.descriptor), e.collection.VerifyPages())
	return isDetected
}

func TestCorruptRowCausesNoPanic(t *testing.T) {
	generator := rand.New(newGenerator(1))
	for _, example := range createExamples(t) {
		const corruptionCount = 60
		undetectedCount := 0
		for range corruptionCount {
			if !example.checkCorruption(t, corruption{generator.Int(), generator.IntN(40), 1, []byte{byte(generator.Uint32())}}) {
				undetectedCount++
			}
		}
		// A page has no checksum of its own, so a changed byte of a name or value can leave it valid.
		requireAtMost(t, "undetected corruptions of the "+example.name, undetectedCount, corruptionCount/2)
	}
}

func FuzzCorruptRow(f *testing.F) {
	examples := createExamples(f)
	for index := range uint8(len(examples)) {
		f.Add(index, uint16(0), uint16(30), uint16(1), []byte{1})
		f.Add(index, uint16(5), uint16(4), uint16(2), []byte{0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, exampleIndex uint8, rowIndex, offset, removedCount uint16, replacement []byte) {
		examples[int(exampleIndex)%len(examples)].checkCorruption(t, corruption{int(rowIndex), int(offset), int(removedCount), replacement})
	})
}

func FuzzValidatePage(f *testing.F) {
	for _, example := range createExamples(f) {
		for _, id := range example.store.listPageIDs()[:10] {
			f.Add(example.store.pages[id])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const overflowHeader = 0x14
		if btree.ValidatePage(data) == nil && data[0] != overflowHeader && btree.ValidatePage(data[:len(data)-1]) == nil {
			t.Fatalf("page %x is also valid without its last byte", data)
		}
	})
}

func TestMissingTruncatedOrCyclicPageIsAnError(t *testing.T) {
	original, set := createSet(t, 2500)
	branch := slices.MaxFunc(slices.Collect(maps.Values(original.pages)), bytes.Compare) // The second byte is the level.
	for _, id := range original.listPageIDs() {
		data := original.pages[id]
		for _, replacement := range [][]byte{nil, data[:len(data)-1], branch} {
			if bytes.Equal(replacement, data) {
				continue
			}
			store := original.cloneStore(t)
			store.pages[id] = replacement
			if err := store.tryCommand(set, func() error { return set.VisitMembers(func([]byte) bool { return true }) }); !errors.Is(err, btree.ErrCorrupt) {
				t.Fatalf("page %d with %d bytes gives error %v; expected ErrCorrupt", id.Number, len(replacement), err)
			}
		}
	}
}

func TestOutdatedLeafIsAnError(t *testing.T) {
	store, set := createSet(t, 100)
	outdatedPages := maps.Clone(store.pages)
	store.runCommand(set, func() error { return discardResult(set.AddMember(formatMember(100))) })
	store.pages = outdatedPages
	if err := store.tryCommand(set, func() error { return discardResult(set.HasMember(formatMember(100))) }); !errors.Is(err, btree.ErrCorrupt) {
		t.Fatalf("the error is %v; expected ErrCorrupt", err)
	}
}
