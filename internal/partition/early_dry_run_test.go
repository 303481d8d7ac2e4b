package partition

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestEarlyDryRunDeclaresRefundsOnlyWhileTheLoopIsBusy(t *testing.T) {
	driver := newUnstartedPartition(t)
	stateMachine, position := driver.options.Machine, order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
	for _, words := range [][]string{{"SET", "{s}seat", "held", "EX", "1"}, {"ONEXPIRE", "{s}seat", "{s}quota", "1"}} {
		operation := compileOperation(t, words...)
		position.Timestamp++
		stateMachine.Execute(position, operation.Keys, operation.Payload, false)
	}
	stateMachine.Checkpoint(position, nil)
	flushed := make(chan struct{})
	stateMachine.Flush(func(order.Position) { close(flushed) })
	<-flushed
	driver.interval.Earliest = position.Timestamp.Add(time.Minute)
	for _, test := range []struct {
		commandName      string
		batchAge         time.Duration
		isDryRunExpected bool
	}{{"DEL", -time.Hour, true}, {"GETDEL", -time.Hour, false}, {"GET", -time.Hour, false}, {"DEL", maxOverlap, false}} {
		driver.executor.startTime = time.Now().Add(-test.batchAge)
		driver.takeMachine(false, false)
		submitted := submission{operation: compileOperation(t, test.commandName, "{s}seat")}
		driver.dryRunEarly(&submitted)
		hasCounter := slices.Contains(submitted.operation.Keys, order.HashKey([]byte("{s}quota")))
		if submitted.hasDryRun != test.isDryRunExpected || hasCounter != test.isDryRunExpected {
			t.Errorf("%+v: isPreviewed is %t and hasCounter is %t", test, submitted.hasDryRun, hasCounter)
		}
	}
}

func TestLargeWriteIsPreviewedEarlyWhileTheLoopIsIdle(t *testing.T) {
	driver := newUnstartedPartition(t)
	driver.interval.Earliest = order.Timestamp(time.Hour)
	driver.takeMachine(false, false)
	submitted := submission{operation: compileOperation(t, "SET", "key", strings.Repeat("v", 1<<20))}
	if driver.dryRunEarly(&submitted); !submitted.hasDryRun {
		t.Error("isPreviewed is false for a payload of 1 MiB")
	}
}
