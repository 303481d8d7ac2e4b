package versiontable

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/offheap"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// These are the first bytes of keys, by class.
const cachedKind, transientKind, unindexedKind = 'k', 'u', 'x'

// poisonByte fills freed memory. A header of it has lengths beyond any segment.
const poisonByte = 0x3f

// testTable is a table in the Go heap, where the race detector observes it, with stored rows in a map.
type testTable struct {
	*Table
	t           testing.TB
	mappedBytes atomic.Int64
	batch       *Batch // nil unless a checkpoint is not published
	run         MergedRun

	storedMutex sync.RWMutex
	stored      map[string]string
}

func newTestTable(t testing.TB, limitBytes int64) *testTable {
	options := Options{Join: joinValue}
	options.Classes[transientKind], options.Classes[unindexedKind] = Transient, Unindexed
	table := &testTable{Table: New(options), t: t, stored: map[string]string{}}
	table.arena.mapMemory = func(size int, _ bool) offheap.Mapping {
		table.mappedBytes.Add(int64(size))
		return offheap.Mapping{Memory: make([]byte, size)}
	}
	table.arena.unmapMemory = func(m offheap.Mapping) {
		poisonMemory(m.Memory)
		table.mappedBytes.Add(-int64(len(m.Memory)))
	}
	table.SetLimit(limitBytes, 1<<30)
	return table
}

func joinValue(value Value) []byte { return slices.Concat(value.Head, value.Shared) }

func newCompleteTable(t testing.TB, limitBytes int64) *testTable {
	table := newTestTable(t, limitBytes)
	table.MarkComplete()
	return table
}

func poisonMemory(memory []byte) {
	memory[0] = poisonByte
	for filled := 1; filled < len(memory); filled *= 2 {
		copy(memory[filled:], memory[:filled])
	}
}

// poisonSpares makes any later read of a freed segment fail.
func (table *testTable) poisonSpares() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, m := range table.arena.spare {
		if m.Memory[0] != poisonByte || m.Memory[3] != poisonByte {
			poisonMemory(m.Memory)
		}
	}
}

func (table *testTable) waitUntilUnmapped() {
	table.t.Helper()
	for deadline := time.Now().Add(time.Minute); table.mappedBytes.Load() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			table.t.Fatalf("%d bytes stay mapped after Close", table.mappedBytes.Load())
		}
	}
}

func newPosition(timestamp int) order.Position {
	return order.Position{Epoch: 1, Timestamp: order.Timestamp(timestamp)}
}

func (table *testTable) nameRow(key string) *rowkey.Lookup {
	return &rowkey.Lookup{Key: []byte(key), Hash: table.hashKey([]byte(key))}
}

// rowState is the value of a row, if it exists.
type rowState struct {
	value  string
	exists bool
}

func (s rowState) String() string {
	if !s.exists {
		return "absent"
	}
	return fmt.Sprintf("%.40q of %d bytes", s.value, len(s.value))
}

func lookUpRow(rows map[string]string, key string) rowState {
	value, exists := rows[key]
	return rowState{value, exists}
}

func applyRow(rows map[string]string, key string, state rowState) {
	if delete(rows, key); state.exists {
		rows[key] = state.value
	}
}

func (table *testTable) setRow(key string, state rowState) {
	table.Set(table.nameRow(key), []byte(state.value), state.exists)
}

func (table *testTable) readStored(key string) rowState {
	table.storedMutex.RLock()
	defer table.storedMutex.RUnlock()
	return lookUpRow(table.stored, key)
}

func (table *testTable) getValue(row *rowkey.Lookup) (Value, Status) {
	head, shared, status := table.Get(row)
	return Value{head, shared}, status
}

// appendToRow extends the value of key with SetShared, as APPEND does.
func (table *testTable) appendToRow(key, suffix string) {
	value, _ := table.getValue(table.nameRow(key))
	if value.Shared == nil {
		whole := table.getRow(key).value
		headLength := min(len(whole)/4, 20)
		value = Value{[]byte(whole[:headLength]), []byte(whole[headLength:])}
	}
	table.SetShared(table.nameRow(key), Value{value.Head, append(value.Shared, suffix...)})
}

// resolveRead completes a point read as a store does.
func (table *testTable) resolveRead(key string, value []byte, status Status) rowState {
	if status == Unknown {
		return table.readStored(key)
	}
	return rowState{string(value), status == Present}
}

func (table *testTable) getRow(key string) rowState {
	value, status := table.getValue(table.nameRow(key))
	return table.resolveRead(key, joinValue(value), status)
}

func (table *testTable) addCheckpoint(position order.Position) (keyCountDelta int64) {
	if table.batch == nil {
		table.batch = NewBatch(0)
	}
	defer table.poisonSpares()
	return table.Checkpoint(position, table.batch)
}

func (table *testTable) publishBatch() {
	if table.batch != nil {
		table.Publish(table.batch, []byte(table.batch.position.String())).Close()
		table.batch = nil
	}
}

// storeView applies view to the stored rows as a layer would be: without the deletions that replace nothing.
func (table *testTable) storeView(view *View) {
	table.run.LoadView(view)
	table.storedMutex.Lock()
	defer table.storedMutex.Unlock()
	cursor := table.run.NewCursor(KeyRange{})
	for row := &cursor.Row; cursor.Advance(); {
		previous, expectedSize := lookUpRow(table.stored, string(row.Key)), uint32(0)
		if previous.exists {
			expectedSize = sortedrun.MeasureRow(len(row.Key), len(previous.value))
		}
		if isEstimate := row.ReplacedSize == sortedrun.UnknownSize || row.Key[0] == unindexedKind && row.ReplacedSize > 0; !isEstimate && row.ReplacedSize != expectedSize {
			table.t.Errorf("row %q has ReplacedSize %d, expected %d", row.Key, row.ReplacedSize, expectedSize)
		}
		if row.HasEffect() {
			applyRow(table.stored, string(row.Key), rowState{string(row.Value), !row.IsDeleted})
		}
	}
}

func (table *testTable) flushPublished() {
	view := table.OpenView()
	defer view.Close()
	table.storeView(view)
	table.FinishFlush(view)
}

// flushThrough checkpoints, publishes, flushes and cleans.
func (table *testTable) flushThrough(position order.Position) {
	table.addCheckpoint(position)
	table.publishBatch()
	table.flushPublished()
	table.Clean()
	table.addCheckpoint(position)
}

// readFill returns the stored states of keys for CacheRows.
func (table *testTable) readFill(keys ...string) (Ticket, []rowkey.Lookup) {
	ticket, rows := table.GetTicket(), make([]rowkey.Lookup, len(keys))
	for index, key := range keys {
		state := table.readStored(key)
		rows[index] = *table.nameRow(key)
		rows[index].Value, rows[index].Exists = []byte(state.value), state.exists
	}
	return ticket, rows
}

// scanView returns the rows of view over stored, which are complete only within keys.
func scanView(t testing.TB, view *View, stored map[string]string, keys KeyRange) map[string]string {
	rows, previousKey := maps.Clone(stored), ""
	cursor := view.NewCursor(keys)
	for row := &cursor.Row; cursor.Advance(); previousKey = string(row.Key) {
		if string(row.Key) <= previousKey || !keys.containsKey(string(row.Key)) {
			t.Errorf("a cursor over %q yields %q after %q", keys, row.Key, previousKey)
		}
		applyRow(rows, string(row.Key), rowState{string(row.Value), !row.IsDeleted})
	}
	return rows
}

func (r KeyRange) containsKey(key string) bool {
	return key >= string(r.From) && (r.To == nil || key < string(r.To))
}

// checkAccounting compares the counters of the index and the segments with their content.
func (table *testTable) checkAccounting() {
	table.t.Helper()
	var firstEntries []*directoryEntry
	for class := range table.indexes {
		d := table.indexes[class].directory.Load()
		for index := 0; index < len(d.entries); index += 1 << (d.depth - d.entries[index].depth) {
			firstEntries = append(firstEntries, &d.entries[index])
		}
	}
	liveBytes, totalBytes := map[*segment]int{}, 0
	for _, entry := range firstEntries {
		var overflowCounts [bucketsPerPage]uint64
		p, slotCount := entry.getPage(), int32(0)
		for bucketIndex := range bucketsPerPage {
			b := getBucket(p, 0, bucketIndex)
			for index := range b.slots {
				s := slot(b.slots[index].Load())
				if s == emptySlot {
					continue
				}
				for passed := int(s.getTag() % bucketsPerPage); passed != bucketIndex; passed = (passed + 1) % bucketsPerPage {
					overflowCounts[passed]++
				}
				byteCount := table.countLiveBytes(table.arena.getVersion(s.getAddress()))
				liveBytes[table.arena.getSegment(s.getAddress())] += byteCount
				slotCount, totalBytes = slotCount+1, totalBytes+byteCount
			}
		}
		for bucketIndex, expected := range overflowCounts {
			if count := getBucket(p, 0, bucketIndex).summary.Load() & overflowMask; count != expected {
				table.t.Fatalf("bucket %d has overflowCount %d, expected %d", bucketIndex, count, expected)
			}
		}
		if entry.slotCount != slotCount {
			table.t.Fatalf("a page has slotCount %d, expected %d", entry.slotCount, slotCount)
		}
	}
	for _, s := range table.arena.segments {
		if s != nil && s.liveBytes != liveBytes[s] {
			table.t.Fatalf("segment %d has liveBytes %d, expected %d", s.number, s.liveBytes, liveBytes[s])
		}
	}
	if table.arena.liveBytes != int64(totalBytes) {
		table.t.Fatalf("the arena has liveBytes %d, expected %d", table.arena.liveBytes, totalBytes)
	}
}
