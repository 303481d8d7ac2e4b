package partition

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/clock"
	"github.com/vurelia/onetrip/internal/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/testutil"
	"github.com/vurelia/onetrip/internal/transport"
	"github.com/vurelia/onetrip/internal/transport/transporttest"
)

func newUnstartedPartition(t *testing.T) *Partition {
	cluster := transporttest.NewConfig(3, 1)
	stateMachine, checkpoint, err := machine.Open("store", machine.Options{FileSystem: disktest.New(1)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, stateMachine.Close()) })
	driver, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Logger: slog.Default(), Metrics: NewMetrics(prometheus.NewRegistry()),
		Monitor: clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)
	return driver
}

// The router submits the same Keys again after a slot has moved, so the refund counters must go into a copy.
func TestStartOperationDoesNotModifyKeysOfCaller(t *testing.T) {
	driver := newUnstartedPartition(t)
	stateMachine := driver.options.Machine
	position := order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
	driver.now.Timestamp = position.Timestamp.Add(time.Minute)
	for index := range 8 { // The hash of the counter is below that of the key in some of the cases.
		key, counter := fmt.Sprintf("{%d}:seat", index), fmt.Sprintf("{%d}:quota", index)
		for _, words := range [][]string{{"SET", key, "held", "EX", "1"}, {"ONEXPIRE", key, counter, "1"}} {
			operation := compileOperation(t, words...)
			position.Timestamp++
			stateMachine.Execute(position, operation.Keys, operation.Payload, false)
		}
		operation := compileOperation(t, "DEL", key, key) // A repeated key leaves spare capacity in Keys.
		if hidden := stateMachine.FindHiddenKeys(driver.now.Timestamp, operation.Payload); len(hidden) != 1 {
			t.Fatalf("key %s has the hidden keys %x; expected its counter", key, hidden)
		}
		expected := slices.Clone(operation.Keys)
		driver.startOperation(&submission{operation: operation, done: func([]byte) {}})
		if !slices.Equal(operation.Keys, expected) {
			t.Errorf("the caller's Keys for %s are %x; expected %x", key, operation.Keys, expected)
		}
	}
}
