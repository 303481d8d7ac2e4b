package machine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
)

const evictedValueCount = 40

// newEvictedDriver stores values of command.MaxValueBytes at the keys {k}0 and up, and holds none in memory.
func newEvictedDriver(t *testing.T) (*driver, *hookedStore) {
	d, hooked := newHookedDriver(t, memoryLimits{1, 1 << 20})
	value := strings.Repeat("v", command.MaxValueBytes)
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
		if count := d.GetJournalBytes() / command.MaxValueBytes; count != test.expectedCount {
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

func TestPreviewSeesLengthOfEvictedValue(t *testing.T) {
	d, hooked := newEvictedDriver(t)
	hooked.beforeGet = func() { t.Error("PreviewWrite read the disk") }
	operation := compileLine(t, "EXPIRE {k}7 1000")
	if length := d.PreviewWrite(d.position.Timestamp, operation.Payload).RewrittenBytes[operation.Keys[0]]; length != command.MaxValueBytes {
		t.Errorf("RewrittenBytes has %d, expected %d", length, command.MaxValueBytes)
	}
}

func TestLongRowsLoadInBoundedSteps(t *testing.T) {
	d, hooked := newEvictedDriver(t)
	readCount, line := 0, "DEL"+strings.Join(formatLines(" {k}%d", evictedValueCount), "")
	hooked.beforeGet = func() { readCount++ }
	operation := compileLine(t, line)
	for cursor, isLoaded := 0, false; !isLoaded; isLoaded, readCount = cursor == 0, 0 {
		if cursor = d.LoadLongRows(operation.Keys, operation.Payload, cursor); readCount*command.MaxValueBytes > maxLoadedBytes {
			t.Fatalf("one call of LoadLongRows read %d values", readCount)
		}
	}
	if d.requireReply(line, fmt.Sprint(":", evictedValueCount)); readCount > 0 {
		t.Fatalf("DEL read %d values after LoadLongRows", readCount)
	}
}

func TestRewriteLimitAppliesExceptInLogOfRelease(t *testing.T) {
	const maxCount = command.MaxRewrittenBytes / command.MaxValueBytes
	d, _ := newEvictedDriver(t)
	for _, test := range []struct {
		keyCount, expectedCount int
		isStamped               bool
	}{{maxCount + 1, 0, true}, {maxCount, maxCount, true}, {maxCount + 1, maxCount + 1, false}} {
		operation := compileLines(t, append(formatLines("EXPIRE {k}%d 1000", test.keyCount), "PERSIST {k}0", "STRLEN {k}30")...)
		if test.isStamped {
			operation.Payload, _ = command.StampPayload(order.NewInstant(d.position.Timestamp), operation.Payload)
		}
		d.position.Timestamp++
		reply, _ := d.Execute(d.position, operation.Keys, operation.Payload, true)
		isRefused := strings.HasPrefix(string(reply), "-ERR transaction exceeds the limit")
		if count := d.GetJournalBytes() / command.MaxValueBytes; count != test.expectedCount || isRefused != (count == 0) {
			t.Errorf("%+v: rewrote %d values and replied %.60q", test, count, reply)
		}
	}
}
