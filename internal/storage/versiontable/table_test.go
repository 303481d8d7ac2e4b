package versiontable

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

func formatKey(index int) string { return fmt.Sprintf("%c------%06d", cachedKind, index) }

// writeKeys sets the keys in [start, end) to value at timestamp.
func (table *testTable) writeKeys(timestamp, start, end int, value string) {
	table.StartExecution(newPosition(timestamp))
	for index := start; index < end; index++ {
		table.setRow(formatKey(index), rowState{value, true})
	}
}

func (table *testTable) getStatus(key string) Status {
	_, status := table.getValue(table.nameRow(key))
	return status
}

func (table *testTable) countSegmentBytes() (byteCount int) {
	for _, s := range table.arena.segments {
		if s != nil {
			byteCount += len(s.Memory)
		}
	}
	return byteCount
}

func TestSegmentIsReusedOnlyAfterEarlierReadersLeave(t *testing.T) {
	table, value := newCompleteTable(t, 128<<10), strings.Repeat("a", 100)
	table.writeKeys(1, 0, 100, value)
	count := table.readers.enterGate()
	v, _ := table.findLatest(table.nameRow(formatKey(0)))
	for timestamp := 2; timestamp < 6; timestamp++ {
		table.writeKeys(timestamp, 0, 100, strings.Repeat("b", 100))
		table.flushThrough(newPosition(timestamp))
	}
	if v.getKeyLength() != len(formatKey(0)) || string(v.getValue()) != value {
		t.Fatal("the version that a reader has found was overwritten")
	}
	heldBytes := table.countSegmentBytes()
	count.Add(-1)
	table.readers.enterGate() // A later reader delays only the next grace period.
	if table.ReleaseValues(); table.countSegmentBytes() >= heldBytes {
		t.Fatalf("%d bytes of segments remain in use after the reader has left", heldBytes)
	}
}

func TestCloseWaitsForReadersAndRefusesLaterOnes(t *testing.T) {
	table, closed := newCompleteTable(t, 1<<20), make(chan struct{})
	table.writeKeys(1, 0, 1, "value")
	count := table.readers.enterGate()
	go func() {
		defer close(closed)
		table.Close()
	}()
	select {
	case <-closed:
		t.Fatal("Close returned during a read")
	case <-time.After(50 * time.Millisecond):
	}
	count.Add(-1)
	<-closed
	table.waitUntilUnmapped()
	if _, status := table.AppendLatest(nil, table.nameRow(formatKey(0))); status != Unknown || table.OpenView() != nil || table.CacheRows(table.readFill(formatKey(1))) {
		t.Fatalf("a closed table returns status %d or a view, or accepts a row", status)
	}
}

// interleaveSearch calls interleaved once a search has passed the slots of its page.
func interleaveSearch(table *testTable, interleaved func()) {
	table.indexes[Cached].afterMiss = func() {
		table.indexes[Cached].afterMiss = nil
		interleaved()
	}
}

func TestSearchIsRepeatedAfterSplit(t *testing.T) {
	table := newCompleteTable(t, 1<<30)
	interleaveSearch(table, func() { table.writeKeys(1, 0, maxPageSlots, "value") })
	if status := table.getStatus(formatKey(0)); status != Present {
		t.Fatalf("a search that overlaps a split returns status %d, expected a second search", status)
	}
}

func TestRowThatIsLoadedDuringItsSearchIsNotAbsent(t *testing.T) {
	table := newTestTable(t, 1<<20)
	table.stored[formatKey(0)] = "value"
	interleaveSearch(table, func() {
		table.LoadRows(table.readFill(formatKey(0)))
		table.MarkComplete()
	})
	if status := table.getStatus(formatKey(0)); status != Present {
		t.Fatalf("a search that overlaps the end of the warm-up returns status %d, expected Present", status)
	}
}

func TestRowThatIsEvictedDuringItsSearchIsNotAbsent(t *testing.T) {
	table := newCompleteTable(t, 0)
	interleaveSearch(table, func() {
		table.writeKeys(1, 0, 1000, "value")
		table.flushThrough(newPosition(1))
	})
	if status := table.getStatus(formatKey(0)); status != Unknown {
		t.Fatalf("a search that overlaps an eviction returns status %d, expected Unknown", status)
	}
}

func TestRowThatIsCachedDuringItsSearchIsNotAbsent(t *testing.T) {
	table := newCompleteTable(t, 0)
	table.writeKeys(1, 0, 1000, "value")
	table.flushThrough(newPosition(1))
	interleaveSearch(table, func() { table.CacheRows(table.readFill(formatKey(0))) })
	if status := table.getStatus(formatKey(0)); status != Present {
		t.Fatalf("the search returns status %d, expected Present", status)
	}
}

func TestCollidingKeyNeverHidesAnEvictedRow(t *testing.T) {
	first, second := findCollidingKeys()
	table, oversized := newTestTable(t, 0), strings.Repeat("a", 2*minSegmentSize)
	table.stored[first], table.stored[second] = oversized, "value"
	table.LoadRows(table.readFill(first))
	table.CacheRows(table.readFill(second)) // The warm-up has not reached it, so it has no fingerprint.
	table.MarkComplete()
	if status := table.getStatus(first); status != Unknown {
		t.Fatalf("the evicted row has status %d after another was cached, expected Unknown", status)
	}
	table = newTestTable(t, 0)
	table.stored[first] = oversized
	table.LoadRows(table.readFill(first))
	table.MarkComplete()
	if table.CacheRows(table.readFill(second)); table.getStatus(first) != Unknown {
		t.Fatal("the evicted row is reported as absent after an absent one was cached")
	}
}

// findCollidingKeys returns two keys with the same fingerprint.
func findCollidingKeys() (first, second string) {
	formatLongKey := func(index int32) string { return formatKey(0) + strconv.Itoa(int(index)) }
	indexes := map[fingerprint.Hash]int32{}
	for index := int32(0); ; index++ {
		bits := fingerprint.HashOwner([]byte(formatLongKey(index))) & fingerprint.SignificantBits
		if previous, exists := indexes[bits]; exists {
			return formatLongKey(previous), formatLongKey(index)
		}
		indexes[bits] = index
	}
}

func TestOverwritesDeletionsAndTokensLeaveMemory(t *testing.T) {
	const keyCount, valueLength = 2000, 100
	table := newCompleteTable(t, 1<<30)
	table.arena.segmentSize = minSegmentSize
	for round := 1; round <= 20; round++ {
		table.writeKeys(round, (round-1)*keyCount/20, keyCount, strings.Repeat("a", valueLength))
		for index := range keyCount {
			for _, kind := range []byte{cachedKind, transientKind, unindexedKind} {
				table.setRow(fmt.Sprintf("%c%d-%d", kind, round, index), rowState{"value", kind != cachedKind})
			}
		}
		table.flushThrough(newPosition(round))
	}
	liveBytes := keyCount * computeVersionSize(len(formatKey(0)), valueLength, false)
	if byteCount, limit := table.countSegmentBytes(), liveBytes*3/2; byteCount > limit || !table.IsComplete() {
		t.Errorf("%d live bytes take %d in segments, expected at most %d without an eviction", liveBytes, byteCount, limit)
	}
	if splitCount := table.indexes[Cached].splitCount.Load() + table.indexes[Transient].splitCount.Load(); splitCount > 3 {
		t.Errorf("the index has split %d times, so the slots of flushed tombstones or tokens remain", splitCount)
	}
	table.flushThrough(newPosition(21))
	table.flushThrough(newPosition(22))
	if spareCount := len(table.arena.spare); spareCount > reservedSegmentCount {
		t.Errorf("an idle table keeps %d spare segments", spareCount)
	}
}

func TestEvictionKeepsTheLimitAndTheRowsInUse(t *testing.T) {
	const limitBytes, hotCount, keysPerRound = 512 << 10, 50, 500
	table := newCompleteTable(t, limitBytes)
	hotKeys := make([]string, hotCount)
	for index := range hotKeys {
		hotKeys[index] = formatKey(index)
	}
	missCount := 0
	for round := range 60 {
		table.writeKeys(round+1, round*keysPerRound, (round+1)*keysPerRound, strings.Repeat("a", 100))
		if table.flushThrough(newPosition(round + 1)); table.countSegmentBytes() > limitBytes {
			t.Fatalf("segments take %d bytes, expected at most %d", table.countSegmentBytes(), limitBytes)
		}
		missing := slices.DeleteFunc(slices.Clone(hotKeys), func(key string) bool { return table.getStatus(key) == Present })
		table.CacheRows(table.readFill(missing...))
		missCount += len(missing)
	}
	if missCount > 2*hotCount || table.getStatus(formatKey(keysPerRound)) != Unknown || table.getStatus(formatKey(-1)) != Absent {
		t.Errorf("%d reads of %d hot rows missed, or a cold row is resident, or an absent one is unknown", missCount, hotCount)
	}
}

func TestViewPinsOnlyItsOwnSegments(t *testing.T) {
	table := newCompleteTable(t, 128<<10)
	table.writeKeys(1, 0, 100, "first")
	table.addCheckpoint(newPosition(1))
	table.publishBatch()
	view := table.OpenView()
	defer view.Close()
	for round := 2; round < 200; round++ {
		table.writeKeys(round, 0, 100, "later")
		table.flushThrough(newPosition(round))
	}
	if rows := scanView(t, view, map[string]string{}, KeyRange{}); len(rows) != 100 || rows[formatKey(0)] != "first" {
		t.Errorf("the view has %d rows, and the first is %q", len(rows), rows[formatKey(0)])
	}
	if byteCount := table.countSegmentBytes(); byteCount > 8*minSegmentSize {
		t.Errorf("segments take %d bytes while a view of 100 rows is open", byteCount)
	}
}

// The other tests use the Go heap.
func TestTableWorksInMappedMemory(t *testing.T) {
	const keyCount = 200_000
	table := &testTable{Table: New(Options{}), t: t, stored: map[string]string{}}
	defer table.Close()
	table.SetLimit(1<<30, 1<<30)
	table.MarkComplete()
	table.writeKeys(1, 0, keyCount, strings.Repeat("a", 100))
	table.setRow("khuge", rowState{strings.Repeat("h", 3*maxSegmentSize), true})
	table.flushThrough(newPosition(1))
	for key, value := range table.stored {
		if found, _ := table.getValue(new(rowkey.NewLookup([]byte(key)))); string(found.Head) != value {
			t.Fatalf("row %q has %d bytes, expected %d", key, len(found.Head), len(value))
		}
	}
	if statistics := table.GetStatistics(); len(table.stored) != keyCount+1 || statistics.LiveBytes < 120*keyCount || statistics.MappedBytes < statistics.LiveBytes {
		t.Errorf("%d rows are stored, with %+v", len(table.stored), statistics)
	}
}

func TestMisuseViolatesInvariants(t *testing.T) {
	for expected, misuse := range map[string]func(*testTable){
		"is before the last one":                 func(table *testTable) { table.addCheckpoint(newPosition(1)) },
		"is not above the checkpoint":            func(table *testTable) { table.setRow("k", rowState{}) },
		"is below the checkpoint":                func(table *testTable) { table.GetAt(table.nameRow("k"), newPosition(1)) },
		"does not follow the published position": func(table *testTable) { table.batch = nil; table.flushThrough(newPosition(3)) },
		"does not follow the last one": func(table *testTable) {
			table.publishBatch()
			view := table.OpenView()
			table.FinishFlush(view)
			table.FinishFlush(view)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			table := newCompleteTable(t, 1<<20)
			table.writeKeys(2, 0, 1, "value")
			table.addCheckpoint(newPosition(2))
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("the panic is %q, expected one with %q", message, expected)
				}
			}()
			misuse(table)
		})
	}
}

func TestEvictedRowsStayKnownAfterSplits(t *testing.T) {
	table := newCompleteTable(t, 0)
	table.writeKeys(1, 0, 1000, "value")
	table.flushThrough(newPosition(1))
	table.writeKeys(2, 1000, 1000+4*maxPageSlots, "value")
	for index := range 1000 {
		if state := table.getRow(formatKey(index)); !state.exists {
			t.Fatalf("row %d is absent after %d splits", index, table.indexes[Cached].splitCount.Load())
		}
	}
}

func TestAppendsShareOneArrayUntilTheyAreFlushed(t *testing.T) {
	const initialLength, appendCount = 100 << 10, 2000
	table, key := newCompleteTable(t, 64<<20), formatKey(0)
	table.writeKeys(1, 0, 1, strings.Repeat("a", initialLength))
	table.flushThrough(newPosition(1))
	for timestamp := 2; timestamp < 2+appendCount; timestamp++ {
		table.StartExecution(newPosition(timestamp))
		table.appendToRow(key, "b")
	}
	table.addCheckpoint(newPosition(2 + appendCount))
	if byteCount, _ := table.batch.GetSize(); byteCount < initialLength || byteCount > 4*initialLength {
		t.Errorf("the appends count as %d bytes", byteCount)
	}
	table.flushThrough(newPosition(2 + appendCount))
	table.flushThrough(newPosition(3 + appendCount))
	for range table.arena.sharedValues.Range {
		t.Fatal("a shared value remains after two flushes")
	}
	if value, _ := table.getValue(table.nameRow(key)); len(value.Head) != initialLength+appendCount {
		t.Errorf("the joined row has %d bytes, expected %d", len(value.Head), initialLength+appendCount)
	}
}

func TestComparisonFindsRowsThatDifferFromTheStoredOnes(t *testing.T) {
	table := newCompleteTable(t, 64<<20)
	table.writeKeys(1, 0, 2*maxPageSlots, "value")
	table.flushThrough(newPosition(1))
	table.writeKeys(2, 0, 10, "unflushed")
	compareRows := func() (differing []string) {
		table.ResetMatches()
		_, rows := table.readFill(slices.Sorted(maps.Keys(table.stored))...)
		for index := range rows {
			if !table.MatchesStoredRow(&rows[index]) {
				differing = append(differing, string(rows[index].Key))
			}
		}
		for key := range table.ListUnmatchedKeys() {
			differing = append(differing, string(key))
		}
		return differing
	}
	if differing := compareRows(); len(differing) > 0 {
		t.Fatalf("the rows %q differ in an intact table", differing)
	}
	table.stored[formatKey(-1)], table.stored[formatKey(20)] = "lost", "other"
	delete(table.stored, formatKey(30))
	differing := compareRows()
	if expected := []string{formatKey(-1), formatKey(20), formatKey(30)}; !slices.Equal(slices.Compact(slices.Sorted(slices.Values(differing))), expected) {
		t.Fatalf("the rows %q differ, expected %q", differing, expected)
	}
}
