package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

// The replica has no quorum, so it answers each operation as soon as that starts.
func TestOperationsStartDuringABatchUntilOneNeedsTheMachine(t *testing.T) {
	driver := newUnstartedPartition(t)
	driver.now.Monotonic = time.Minute
	driver.takeMachine(false, false)
	var started []string
	startCommand := func(name string, followsLargeBatch bool) {
		driver.startArrivals([]submission{{operation: compileOperation(t, name, "key"), done: func(operation.Reply) { started = append(started, name) }}}, followsLargeBatch)
	}
	driver.executor.isBusy = true
	expected := []string{"INCR", "GET", "STALEGET", "DECR", "DEL"}
	for _, name := range expected[:4] {
		startCommand(name, false)
	}
	if !slices.Equal(started, expected[:2]) {
		t.Fatalf("%q started during the batch; expected %q", started, expected[:2])
	}
	driver.executor.isBusy = false
	if startCommand(expected[4], true); !slices.Equal(started, expected) {
		t.Errorf("the start order is %q; expected %q", started, expected)
	}
}
