package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLateBacklogOfRefundsGetsTheWholeSweep(t *testing.T) {
	const holdCount, rowLimit = 8, 2
	p, owned := newUnstartedPartition(t), slotmap.DivideEvenly([]slotmap.PartitionID{0})
	machine, position := p.options.Machine, order.Position{Epoch: 1, Timestamp: order.Timestamp(time.Hour)}
	deadline := position.Timestamp.Add(10 * time.Second)
	for index := range holdCount {
		seat := fmt.Sprint("{s}seat", index)
		for _, words := range [][]string{{"SET", seat, "held", "EX", "10"}, {"ONEXPIRE", seat, "{s}stock", "1"}} {
			compiled := compileOperation(t, words...)
			position.Timestamp++
			machine.Execute(position, compiled.Keys, compiled.Payload, false)
		}
	}
	machine.Checkpoint(position, nil)
	snapshots := make(chan *statemachine.Snapshot, 1)
	machine.OpenView(statemachine.ViewOptions{}, func(snapshot *statemachine.Snapshot, _ error) { snapshots <- snapshot }) // The store then has the rows.
	testutil.ReceiveValue(t, snapshots).Close()

	for _, step := range []struct {
		lag       time.Duration
		seatCount int
		isLate    bool
	}{{100 * time.Millisecond, rowLimit, false}, {time.Second, 2 * rowLimit, true}, {1500 * time.Millisecond, holdCount - 3*rowLimit, false}} {
		p.interval = order.NewInstant(deadline.Add(step.lag))
		operations := p.collectExpiredRows(p.interval, owned, rowLimit)
		if len(operations) != 1 || len(operations[0].Keys) != step.seatCount+1 {
			t.Fatalf("at the lag %v the scan has the operations %+v; expected one with %d seats and their counter", step.lag, operations, step.seatCount)
		}
		if lag := p.measureRefundLag(p.interval.Earliest); lag != step.lag || p.hasLateRefunds() != step.isLate || step.isLate && p.selectSweepCostLimit() != maxSweepCost {
			t.Errorf("the lag is %v, hasLateRefunds %t and the cost limit %d; expected %+v", lag, p.hasLateRefunds(), p.selectSweepCostLimit(), step)
		}
	}
}
