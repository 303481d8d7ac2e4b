package command_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// runSaturatingRefunds returns a counter after two overdue holds have refunded it. A write names firstKey before the sweep.
func runSaturatingRefunds(t *testing.T, firstKey string) string {
	database := newDatabase(t)
	database.runScript(fmt.Sprintf(`
		SET {s}stock %d
		MULTI SET {s}earlier ann EX 1; ONEXPIRE {s}earlier {s}stock 1000
		MULTI SET {s}later bob EX 2; ONEXPIRE {s}later {s}stock -3
		advance 3s
		DEL %s
		sweep`, math.MaxInt64-7, firstKey))
	return database.runLine("GET {s}stock")
}

func TestSaturatingRefundsFollowTheirDeadlines(t *testing.T) {
	expected := fmt.Sprint(math.MaxInt64 - 3)
	if reply := runSaturatingRefunds(t, "{s}earlier"); reply != expected {
		t.Fatalf("the counter is %s after removals in the order of the deadlines; expected %s", reply, expected)
	}
	reply := runSaturatingRefunds(t, "{s}later")
	knownissue.ExpectFailure(t, func() error {
		if reply != expected {
			return fmt.Errorf("the counter is %s; expected %s", reply, expected)
		}
		return nil
	})
}
