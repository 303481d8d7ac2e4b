package statemachine

import (
	"testing"
	"time"
)

// The driver's payloads have no time bounds, so their refunds are unbound.
func TestSweepBindsRefunds(t *testing.T) {
	for _, isWrittenAfterThePass := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			d := openDriver(t)
			if isWrittenAfterThePass {
				d.runSweeps(1, 100)
			}
			for _, line := range []string{"SET {e}stock 6 EX 100", "SET {e}total 1", "SET {e}hold ann EX 200", "ONEXPIRE {e}hold {e}stock 4", "ONEXPIRE {e}hold {e}total 4", "ONEXPIRE {e}hold {e}absent 4"} {
				d.requireReply(line, "OK")
			}
			d.applyChanges()
			d.runSweeps(2, 100)
			d.applyChanges()
			if operations := d.CollectExpired(d.position.Timestamp.Add(time.Minute), allSlots, 100); len(operations) > 0 {
				t.Errorf("a later sweep has %d operations, expected none", len(operations))
			}
			d.position.Timestamp = d.position.Timestamp.Add(time.Hour)
			d.runSweeps(2, 100)
			d.requireReply("MGET {e}total {e}absent {e}stock", "$1\r\n5\r\n$1\r\n4\r\n$-1")
		})
	}
}
