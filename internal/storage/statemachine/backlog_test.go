package statemachine

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const evictedValueCount = 40

// newEvictedDriver stores values of rowformat.MaxValueBytes at the keys {k}0 and up, and holds none in memory.
func newEvictedDriver(t *testing.T) (*driver, *hookedStore) {
	d, hooked := newHookedDriver(t, memoryLimits{1, 1 << 20})
	value := strings.Repeat("v", rowformat.MaxValueBytes)
	for _, line := range formatLines("SET {k}%d ", evictedValueCount) {
		d.requireReply(line+value, "OK")
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	return d, hooked
}

func formatLines(format string, count int) (lines []string) {
	for index := range count {
		lines = append(lines, fmt.Sprintf(format, index))
	}
	return lines
}

func TestBacklogCountsRewrittenValuesAndTokenReplies(t *testing.T) {
	d, hooked := newEvictedDriver(t)
	for _, test := range []struct {
		format        string
		expectedCount int
	}{{"EXPIRE {k}%d 1000", evictedValueCount}, {"ONCE %d GETEX {k}0", evictedValueCount}, {"EXPIRE {k}0 200%d", 1}} {
		canApply := make(chan struct{})
		hooked.beforeApply = func() { <-canApply }
		for _, line := range formatLines(test.format, evictedValueCount) {
			d.executeOperation(compileLine(t, line))
		}
		if count := d.GetJournalBytes() / rowformat.MaxValueBytes; count != test.expectedCount {
			t.Errorf("%s: the journal counts %d values, expected %d", test.format, count, test.expectedCount)
		}
		d.Checkpoint(d.position, nil)
		if hasCapacity := d.WaitForStore(); hasCapacity != (test.expectedCount == 1) || d.GetJournalBytes() != 0 || d.IsBacklogged() {
			t.Errorf("%s: WaitForStore is %t, GetJournalBytes %d and IsBacklogged %t", test.format, hasCapacity, d.GetJournalBytes(), d.IsBacklogged())
		}
		close(canApply)
		if d.waitUntilApplied(); !d.WaitForStore() {
			t.Errorf("%s: WaitForStore is false after the last batch", test.format)
		}
	}
}

func TestDryRunSeesLengthOfEvictedValue(t *testing.T) {
	d, hooked := newEvictedDriver(t)
	hooked.beforeGet = func() { t.Error("PreviewWrite read the disk") }
	operation := compileLine(t, "EXPIRE {k}7 1000")
	if length := d.DryRunWrite(d.position.Timestamp, operation.Payload).RewrittenBytes[operation.Keys[0]]; length != rowformat.MaxValueBytes {
		t.Errorf("RewrittenBytes has %d, expected %d", length, rowformat.MaxValueBytes)
	}
}

func TestLongRowsLoadInBoundedSteps(t *testing.T) {
	d, hooked := newEvictedDriver(t)
	readCount, line := 0, "DEL"+strings.Join(formatLines(" {k}%d", evictedValueCount), "")
	hooked.beforeGet = func() { readCount++ }
	operation := compileLine(t, line)
	for cursor, isLoaded := 0, false; !isLoaded; isLoaded, readCount = cursor == 0, 0 {
		if cursor = d.LoadLongRows(operation.Keys, operation.Payload, cursor); readCount*rowformat.MaxValueBytes > maxLoadedBytes {
			t.Fatalf("one call of LoadLongRows read %d values", readCount)
		}
	}
	if d.requireReply(line, fmt.Sprint(":", evictedValueCount)); readCount > 0 {
		t.Fatalf("DEL read %d values after LoadLongRows", readCount)
	}
}

func TestRewriteLimitAppliesExceptInLogOfRelease(t *testing.T) {
	const maxCount = command.MaxRewrittenBytes / rowformat.MaxValueBytes
	d, _ := newEvictedDriver(t)
	for _, test := range []struct {
		keyCount, expectedCount int
		isTimeBounded           bool
	}{{maxCount + 1, 0, true}, {maxCount, maxCount, true}, {maxCount + 1, maxCount + 1, false}} {
		operation := compileLines(t, append(formatLines("EXPIRE {k}%d 1000", test.keyCount), "PERSIST {k}0", "STRLEN {k}30")...)
		if test.isTimeBounded {
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(d.position.Timestamp), operation.Payload)
		}
		d.position.Timestamp++
		reply, _ := d.Execute(d.position, operation.Keys, operation.Payload, true)
		isRefused := strings.HasPrefix(string(reply), "-ERR transaction exceeds the limit")
		if count := d.GetJournalBytes() / rowformat.MaxValueBytes; count != test.expectedCount || isRefused != (count == 0) {
			t.Errorf("%+v: rewrote %d values and replied %.60q", test, count, reply)
		}
	}
}

// streamedValueCount values of rowformat.MaxValueBytes make a batch too large to build in memory.
const streamedValueCount = maxQueuedChangeBytes/rowformat.MaxValueBytes + 8

func (d *driver) executeInBatches(lines []string, batchLength int) {
	for group := range slices.Chunk(lines, batchLength) {
		for _, line := range group {
			d.executeOperation(compileLine(d.t, strings.Replace(line, "LONG", longValue, 1)))
		}
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
	}
}

var longValue = strings.Repeat("v", rowformat.MaxValueBytes-1)

func TestOversizedBatchHoldsFewValuesAtOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	d, hooked := newHookedDriver(t, memoryLimits{1, 1 << 20})
	d.executeInBatches(formatLines("SET {k}%d LONG", streamedValueCount), 8)
	d.executeOperation(compileLines(t, formatLines("EXPIRE {k}%d 1000", streamedValueCount)...))
	var heapSizes []uint64
	hooked.beforeGet = func() {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		heapSizes = append(heapSizes, statistics.HeapAlloc)
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	if growth := slices.Max(heapSizes) - heapSizes[0]; growth > maxQueuedChangeBytes/4 {
		t.Fatalf("the heap grew by %d bytes while the writer joined %d values", growth, len(heapSizes))
	}
}

func TestStreamedBatchEqualsSeparateBatches(t *testing.T) {
	testutil.SkipIfShort(t)
	lines := append(formatLines("APPEND {k}%d x", streamedValueCount), "SET {k}0 short", "DEL {k}1", "ONCE t INCR counter", "EXPIRE {k}2 1000")
	var digests []uint64
	recordDigest := func(m *Machine) {
		snapshot := takeSnapshot(m)
		digest, _ := snapshot.ComputeRangeDigest(nil, func(int) bool { return true })
		snapshot.Close()
		digests = append(digests, digest)
		testutil.RequireNoError(t, m.Close())
	}
	for _, batchLength := range []int{8, len(lines)} {
		disk := disktest.New(0)
		m, _ := openMachine(t, disk, largeLimits)
		d := &driver{m, t, order.Position{Epoch: 1, Timestamp: 1e18}}
		d.executeInBatches(append(formatLines("SET {k}%d LONG", streamedValueCount), "SET counter 1"), 8)
		d.executeInBatches(lines, batchLength)
		d.requireReply("GET counter", "2")
		recordDigest(m)
		m, _ = openMachine(t, disk, smallLimits)
		recordDigest(m)
	}
	if len(slices.Compact(slices.Clone(digests))) != 1 {
		t.Fatalf("the digests before and after reopening are %x, expected equal ones", digests)
	}
}
