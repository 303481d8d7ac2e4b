package collection

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// tableStore keeps a collection in the row table of a node, so that each access hashes a key and copies the row.
// It applies the writes of a command together, and has no overlay, checkpoint or disk.
type tableStore struct {
	table *rowtable.Table
	// arena has the keys and values that the current command has read or written.
	arena, descriptor []byte
	writes            []rowtable.Write
	rowCosts
}

type rowCosts struct{ readCount, writeCount, writtenBytes int }

func newTableStore(t testing.TB) *tableStore {
	s := &tableStore{table: rowtable.New(2 << 30)}
	s.table.MarkComplete()
	t.Cleanup(s.table.Clear)
	return s
}

func (s *tableStore) buildPageKey(id btree.PageID) []byte {
	start := len(s.arena)
	s.arena = binary.BigEndian.AppendUint64(append(s.arena, 'p', 0, 0), id.OwnerHash)
	s.arena = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.arena, id.Nonce), id.Number<<16)
	return s.arena[start : len(s.arena)-2]
}

func (s *tableStore) readRow(key []byte) []byte {
	start := len(s.arena)
	s.arena, _, _ = s.table.Get(s.arena, key)
	s.readCount++
	return s.arena[start:]
}

func (s *tableStore) writeRow(key, value []byte) {
	s.arena = append(s.arena, value...)
	s.writes = append(s.writes, rowtable.Write{Key: unsafe.String(&key[0], len(key)), Value: s.arena[len(s.arena)-len(value):], IsDeleted: value == nil})
	s.writeCount, s.writtenBytes = s.writeCount+1, s.writtenBytes+len(key)+len(value)
}

func (s *tableStore) GetPage(id btree.PageID) ([]byte, error) {
	return s.readRow(s.buildPageKey(id)), nil
}
func (s *tableStore) PutPage(id btree.PageID, data []byte) { s.writeRow(s.buildPageKey(id), data) }
func (s *tableStore) DeletePage(id btree.PageID)           { s.writeRow(s.buildPageKey(id), nil) }

func (s *tableStore) runCommand(t testing.TB, c anyCollection, keyIndex int, isWrite bool, operation func() error) {
	ownerKey := binary.BigEndian.AppendUint32(append(s.arena[:0], "k......{show:1}:waiting:"...), uint32(keyIndex))
	s.arena, s.writes = ownerKey, s.writes[:0]
	err := c.Open(s, s.readRow(ownerKey))
	if err == nil {
		err = operation()
	}
	if err == nil && isWrite {
		s.descriptor, err = c.Save(s.descriptor[:0], btree.Generation{OwnerHash: uint64(keyIndex)})
		s.writeRow(ownerKey, s.descriptor)
		s.table.Apply(s.writes, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// memberRange has the indexes of one collection's members.
type memberRange struct{ firstIndex, endIndex int }

// workload operates on members of 16 bytes. Scores are uniformly random.
type workload struct {
	sortedSet SortedSet
	hash      Hash
	set       Set
	list      List
	generator *rand.PCG
	*memberRange
	member [16]byte
	value  [32]byte
}

func (w *workload) encodeMember(index int) []byte {
	hex.Encode(w.member[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(index)))
	return w.member[:]
}

func (w *workload) drawRank() int      { return drawRank(w.generator, w.endIndex-w.firstIndex) }
func (w *workload) drawMember() []byte { return w.encodeMember(w.firstIndex + w.drawRank()) }
func (w *workload) drawScore() float64 { return float64(w.generator.Uint64() >> 24) }

func (w *workload) createMember() []byte {
	w.endIndex++
	return w.encodeMember(w.endIndex - 1)
}

func (w *workload) takeOldestMember() []byte {
	w.firstIndex++
	return w.encodeMember(w.firstIndex - 1)
}

// measuredOperation is one command on a collection that addMember has filled.
type measuredOperation struct {
	name           string
	collection     anyCollection
	addMember, run func() error
	isWrite        bool
}

// listOperations returns operations that keep the size at memberCount: those that add alternate with a removal.
func (w *workload) listOperations(memberCount int) []measuredOperation {
	alternateOperations := func(add, remove func() error) func() error {
		return func() error {
			if w.endIndex-w.firstIndex > memberCount {
				return remove()
			}
			return add()
		}
	}
	addScored := func() error { return discardResult(w.sortedSet.SetScore(w.createMember(), w.drawScore())) }
	addHighest := func() error {
		score := float64(w.endIndex)
		return discardResult(w.sortedSet.SetScore(w.createMember(), score))
	}
	addField := func() error { return discardResult(w.hash.SetValue(w.createMember(), w.value[:])) }
	addMember := func() error { return discardResult(w.set.AddMember(w.createMember())) }
	pushElement := func() error { return w.list.PushElement(FromLast, w.createMember()) }
	return []measuredOperation{
		{"ZRANK", &w.sortedSet, addScored, func() error { return discardResults(w.sortedSet.GetRank(w.drawMember())) }, false},
		{"ZADD_existing", &w.sortedSet, addScored, func() error { return discardResult(w.sortedSet.SetScore(w.drawMember(), w.drawScore())) }, true},
		{"ZADD_ZREM", &w.sortedSet, addScored, alternateOperations(addScored, func() error { return discardResult(w.sortedSet.RemoveMember(w.takeOldestMember())) }), true},
		{"ZADD_ZPOPMIN", &w.sortedSet, addHighest, alternateOperations(addHighest, func() error {
			w.firstIndex++
			return w.sortedSet.PopMembers(FromFirst, 1, func([]byte, float64) bool { return true })
		}), true},
		{"HGET", &w.hash, addField, func() error { return discardResults(w.hash.GetValue(w.drawMember())) }, false},
		{"HSET_existing", &w.hash, addField, func() error { return discardResult(w.hash.SetValue(w.drawMember(), w.value[:])) }, true},
		{"SADD_SREM", &w.set, addMember, alternateOperations(addMember, func() error { return discardResult(w.set.RemoveMember(w.takeOldestMember())) }), true},
		{"LINDEX", &w.list, pushElement, func() error { return discardResult(w.list.GetElement(w.drawRank())) }, false},
		{"RPUSH_LPOP", &w.list, pushElement, alternateOperations(pushElement, func() error {
			w.firstIndex++
			return w.list.PopElements(FromFirst, 1, func([]byte) bool { return true })
		}), true},
	}
}

// prepareOperation fills keyCount collections, and returns their store with zero rowCosts, and a function that runs
// the element of listOperations at operationIndex on a random one. memberCount must be a multiple of 10.
func prepareOperation(t testing.TB, operationIndex, keyCount, memberCount int) (*tableStore, func()) {
	w, store, ranges := &workload{generator: newGenerator(1)}, newTableStore(t), make([]memberRange, keyCount)
	operation := w.listOperations(memberCount)[operationIndex]
	for batchIndex := range 10 * keyCount {
		w.memberRange = &ranges[batchIndex/10]
		store.runCommand(t, operation.collection, batchIndex/10, true, func() (err error) {
			for index := 0; index < memberCount/10 && err == nil; index++ {
				err = operation.addMember()
			}
			return err
		})
	}
	store.rowCosts = rowCosts{}
	return store, func() {
		keyIndex := drawRank(w.generator, keyCount)
		w.memberRange = &ranges[keyIndex]
		store.runCommand(t, operation.collection, keyIndex, operation.isWrite, operation.run)
	}
}

// BenchmarkCommand names each case by its key count and the member count of each key.
func BenchmarkCommand(b *testing.B) {
	for index, operation := range new(workload).listOperations(0) {
		for _, size := range []struct{ keyCount, memberCount int }{{1, 10}, {1, 1000}, {1000, 1000}, {1, 1_000_000}} {
			b.Run(fmt.Sprintf("%s/%dx%d", operation.name, size.keyCount, size.memberCount), func(b *testing.B) {
				store, runOperation := prepareOperation(b, index, size.keyCount, size.memberCount)
				runtime.GC()
				startTime := testutil.GetCPUTime(b)
				for b.Loop() {
					runOperation()
				}
				b.ReportAllocs()
				b.ReportMetric(float64(testutil.GetCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(store.readCount)/float64(b.N), "reads/op")
				b.ReportMetric(float64(store.writeCount)/float64(b.N), "writes/op")
				b.ReportMetric(float64(store.writtenBytes)/float64(b.N), "written-B/op")
				b.ReportMetric(float64(store.table.GetLiveSize())/float64(size.keyCount*size.memberCount), "stored-B/member")
			})
		}
	}
}

// BenchmarkRangeRemoval removes the middle half of a million members, and sweeps in steps of 100 slots.
func BenchmarkRangeRemoval(b *testing.B) {
	const memberCount = 1_000_000
	var set SortedSet
	for b.Loop() {
		store, _ := prepareOperation(b, 0, 1, memberCount)
		runtime.GC()
		startTime := time.Now()
		store.runCommand(b, &set, 0, true, func() error { return set.RemoveRange(Range{memberCount / 4, memberCount * 3 / 4}) })
		b.ReportMetric(float64(time.Since(startTime).Microseconds()), "us/removal")
		stepCount := 0
		for startTime = time.Now(); set.HasGarbage(); stepCount++ {
			store.runCommand(b, &set, 0, true, func() error { return set.SweepGarbage(100) })
		}
		b.ReportMetric(float64(time.Since(startTime).Microseconds())/float64(stepCount), "us/step")
		b.ReportMetric(float64(stepCount), "steps")
		b.ReportMetric(float64(store.writtenBytes), "written-B")
	}
}
