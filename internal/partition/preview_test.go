package partition

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
)

func TestWritesAreChargedForTheStoredBytesThatTheyTouch(t *testing.T) {
	const repeatCount, valueCost = 3, command.MaxValueBytes / command.LongValueBytes
	for line, expectedCost := range map[string]int{
		"DEL big":              0,
		"ONCE t INCR absent":   0,
		"EXPIRE big 1000":      valueCost,
		"GETDEL big":           repeatCount * valueCost,
		"GETEX big EX 1000":    (repeatCount + 1) * valueCost,
		"ONCE t GETDEL absent": repeatCount * valueCost / 8,
	} {
		driver := newUnstartedPartition(t)
		write := compileOperation(t, "SET", "big", strings.Repeat("v", command.MaxValueBytes))
		driver.options.Machine.Execute(order.Position{Epoch: 1, Timestamp: 1}, write.Keys, write.Payload, false)
		for range repeatCount {
			driver.startOperation(&submission{operation: compileOperation(t, strings.Fields(line)...), done: func([]byte) {}})
		}
		if cost := driver.admission.inFlightCost; cost != expectedCost {
			t.Errorf("%d times %s cost %d units, expected %d", repeatCount, line, cost, expectedCost)
		}
	}
}
