package partition

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestWritesAreChargedForTheStoredBytesThatTheyTouch(t *testing.T) {
	const repeatCount, valueCost = 3, rowformat.MaxValueBytes / rowformat.LongValueBytes
	for line, expectedCost := range map[string]int{
		"DEL big":              0,
		"ONCE t INCR absent":   0,
		"EXPIRE big 1000":      valueCost,
		"GETDEL big":           repeatCount * valueCost,
		"SETRANGE big 0 x":     repeatCount * valueCost,
		"GETEX big EX 1000":    (repeatCount + 1) * valueCost,
		"ONCE t GETDEL absent": 0,
	} {
		driver := newUnstartedPartition(t)
		write := compileOperation(t, "SET", "big", strings.Repeat("v", rowformat.MaxValueBytes))
		driver.options.Machine.Execute(order.Position{Epoch: 1, Timestamp: 1}, write.Keys, write.Payload, false)
		for range repeatCount {
			driver.startOperation(&submission{operation: compileOperation(t, strings.Fields(line)...), done: func(operation.Reply) {}})
		}
		if cost := driver.admission.Window.GetInFlightCost(); cost != expectedCost {
			t.Errorf("%d times %s cost %d units, expected %d", repeatCount, line, cost, expectedCost)
		}
	}
}

func TestWindowAdmitsTheLongValuesOfOneConnectionBeyondItsSize(t *testing.T) {
	driver := newUnstartedPartition(t)
	a := &driver.admission
	a.Window.Charge(flowcontrol.Cost{Total: flowcontrol.InitialSize - 512})
	var charges []dryRunCharge
	for a.Queue.GetLength() == 0 {
		charges = append(charges, a.chargeDryRun(&submission{}, command.DryRun{ReplyBytes: rowformat.MaxValueBytes}))
		driver.admitOperations([]submission{{done: func(operation.Reply) {}}})
	}
	for _, charge := range charges {
		a.releaseCharge(charge)
	}
	if len(charges) != 14 || a.ExemptCost != 0 {
		t.Errorf("admitted %d values and then exempted %d units, expected 14 and 0", len(charges), a.ExemptCost)
	}
}
