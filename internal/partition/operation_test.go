package partition

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newUnstartedPartition(t *testing.T) *Partition {
	cluster := transporttest.NewConfig(3, 1)
	stateMachine, checkpoint, err := statemachine.Open("store", statemachine.Options{FileSystem: disktest.New(1)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, stateMachine.Close()) })
	driver, err := New(Options{
		Cluster: cluster, Machine: stateMachine, Logger: slog.Default(), Metrics: NewMetrics(prometheus.NewRegistry()),
		ProofFile: openProofFile(t),
		Monitor:   clock.NewMonitor(transport.New(transport.Options{Cluster: cluster}), cluster, 0, nil, nil),
	}, checkpoint, nil)
	testutil.RequireNoError(t, err)
	return driver
}

func (p *Partition) fillWindow() (charged flowcontrol.Cost) {
	charged = flowcontrol.Cost{Total: p.admission.Window.GetSize()}
	p.admission.Window.Charge(charged)
	return charged
}

// The router submits the same Keys again after a slot has moved, so the refund counters must go into a copy.
func TestStartOperationDoesNotModifyKeysOfCaller(t *testing.T) {
	driver := newUnstartedPartition(t)
	stateMachine := driver.options.Machine
	position := order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
	driver.interval.Earliest = position.Timestamp.Add(time.Minute)
	for index := range 8 { // The hash of the counter is below that of the key in some of the cases.
		key, counter := fmt.Sprintf("{%d}:seat", index), fmt.Sprintf("{%d}:quota", index)
		for _, words := range [][]string{{"SET", key, "held", "EX", "1"}, {"ONEXPIRE", key, counter, "1"}} {
			compiled := compileOperation(t, words...)
			position.Timestamp++
			stateMachine.Execute(position, compiled.Keys, compiled.Payload, false)
		}
		compiled := compileOperation(t, "DEL", key, key) // A repeated key leaves spare capacity in Keys.
		if hidden := stateMachine.DryRunWrite(driver.interval.Earliest, compiled.Payload).UndeclaredKeys; len(hidden) != 1 {
			t.Fatalf("key %s has the hidden keys %x; expected its counter", key, hidden)
		}
		expected := slices.Clone(compiled.Keys)
		driver.startOperation(&submission{operation: compiled, done: func(operation.Reply) {}})
		if !slices.Equal(compiled.Keys, expected) {
			t.Errorf("the caller's Keys for %s are %x; expected %x", key, compiled.Keys, expected)
		}
	}
}

// Commands on fenced slots hold their share of the limit until the import ends, so its steps must not wait for them.
func TestSlotMigrationStepBypassesFullAdmissionQueue(t *testing.T) {
	driver := newUnstartedPartition(t)
	slots := slotmap.Table{{Version: 1}}
	write := compileOperation(t, "SET", "key", "value")
	write.Claims = slots
	driver.fillWindow()
	const queueLength = flowcontrol.MaxWaitingCount
	var replies []string
	for _, compiled := range append(slices.Repeat([]command.Operation{write}, queueLength+1), command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: slots, Attempt: 1}, nil)) {
		driver.Submit(operation.Session{}, compiled, func(reply operation.Reply) { replies = append(replies, string(reply.Data)) })
	}
	var batch inputs
	driver.inbox.swapInputs(&batch, maxCatchUpStepBytes, true)
	started := driver.allocateOperation() // The next operation that starts reuses it.
	driver.freeOperations = append(driver.freeOperations, started)
	if driver.startArrivals(batch.submissions, false); started.done == nil {
		t.Error("no operation has started; expected the step to start")
	}
	if expected := []string{string(operation.ReplyOverloaded.Data)}; !slices.Equal(replies, expected) {
		t.Errorf("the replies are %q; expected only that of the last write, %q", replies, expected)
	}
	if waitingCount, cost := driver.admission.Queue.GetLength(), driver.admission.Window.GetInFlightCost(); waitingCount != queueLength || cost != flowcontrol.InitialSize || len(driver.migrationSteps) > 0 {
		t.Errorf("%d operations wait, and the cost in flight is %d; expected the other writes to wait, and the step to start without a charge", waitingCount, cost)
	}
	if requestCount := driver.replica.GetStatus().RequestCount; requestCount != 1 {
		t.Errorf("the replica has %d requests; expected only the step", requestCount)
	}
}

// A restarted replica serves before it has caught up, and routers then send it stale reads.
func TestStaleReadAtOutdatedReplicaIsRefusedOnlyIfNotServing(t *testing.T) {
	for _, isServing := range []bool{false, true} {
		driver := newUnstartedPartition(t)
		driver.isServing.Store(isServing)
		read := compileOperation(t, "STALEGET", "key")
		var reply string
		driver.startOperations([]submission{{operation: read, done: func(received operation.Reply) { reply = string(received.Data) }}})
		isRefused, isStarted := reply == string(operation.ReplyNoQuorum.Data), reply == "" && driver.admission.Window.GetInFlightCost() > 0
		if isRefused == isServing || isStarted != isServing {
			t.Errorf("with isServing %t, the reply is %q and isStarted is %t", isServing, reply, isStarted)
		}
	}
}

func TestRequestTimesOutAlthoughALaterOneStartedFirst(t *testing.T) {
	const lateArrival, stepGap = 900 * time.Millisecond, 10 * time.Millisecond
	const firstCount = 9 // one more than a session starts in its turn
	driver, write := newUnstartedPartition(t), compileOperation(t, "SET", "key", "value")
	timeout, answeredCount := replica.NewLimits(time.Millisecond).RequestTimeout, 0
	submitWrites := func(session uint64, count int) {
		arrivalTime := driver.now.Monotonic
		done := func(operation.Reply) {
			if answeredCount++; driver.now.Monotonic > arrivalTime+timeout+stepGap {
				t.Errorf("a write of session %d was answered after %v; expected %v", session, driver.now.Monotonic-arrivalTime, timeout)
			}
		}
		driver.startOperations(slices.Repeat([]submission{{session: operation.Session{Number: session}, operation: write, deadline: arrivalTime + timeout, done: done}}, count))
	}
	write.Claims = slotmap.Table{{Version: 1}}
	blockingCost := driver.fillWindow()
	submitWrites(1, firstCount)
	driver.now.Monotonic = lateArrival
	submitWrites(2, 1)
	driver.admission.Window.Release(blockingCost, false)
	driver.startOperations(nil)
	for ; driver.now.Monotonic < 2*timeout; driver.now.Monotonic += stepGap {
		if driver.replica.Step(driver.now) != nil {
			driver.replica.NotifySynced(driver.now, replica.LogOffset(driver.now.Monotonic))
		}
	}
	if answeredCount != firstCount+1 {
		t.Errorf("%d writes were answered; expected %d", answeredCount, firstCount+1)
	}
}

func TestWriteIsRefusedOnceItIsTooLateToStart(t *testing.T) {
	for _, inFlightCost := range []int{0, flowcontrol.InitialSize} {
		driver, write := newUnstartedPartition(t), compileOperation(t, "SET", "key", "value")
		write.Claims, write.Deadline = slotmap.Table{{Version: 1}}, driver.start.Add(operation.MinExecutionTime)
		driver.admission.Window.Charge(flowcontrol.Cost{Total: inFlightCost})
		var reply string
		driver.Submit(operation.Session{}, write, func(received operation.Reply) { reply = string(received.Data) })
		driver.startOperations(driver.inbox.queued.submissions)
		driver.now.Monotonic += 20 * time.Millisecond
		if driver.startOperations(nil); reply != string(operation.ReplyOverloaded.Data) || driver.admission.Window.GetInFlightCost() != inFlightCost {
			t.Errorf("with a cost of %d in flight, the reply is %q and the cost is %d", inFlightCost, reply, driver.admission.Window.GetInFlightCost())
		}
	}
}

func TestStaleReadBypassesFullAdmissionQueue(t *testing.T) {
	driver := newUnstartedPartition(t)
	driver.fillWindow()
	read, isAnswered := compileOperation(t, "STALEGET", "key"), false
	driver.startOperations([]submission{{operation: read, done: func(operation.Reply) { isAnswered = true }}})
	if !isAnswered || driver.admission.Queue.GetLength() != 0 {
		t.Errorf("isAnswered is %t, and %d operations wait; expected true and none", isAnswered, driver.admission.Queue.GetLength())
	}
}
