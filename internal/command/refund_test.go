package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestLargestReadOfExpiredHoldsAppliesEveryRefund(t *testing.T) {
	const counterCount = 4
	state, position := commandtest.NewState(), order.Position{Epoch: 1, Timestamp: startTime}
	executeLine := func(line string) string {
		operation := compileLine(t, line)
		declared := slices.Concat(operation.Keys, command.DryRunWrite(state, position.Timestamp, operation.Payload).UndeclaredKeys)
		reply, undeclared, _ := command.Execute(state, position, declared, operation.Payload, true)
		if undeclared != nil {
			t.Fatalf("%.20s has %d undeclared keys", line, len(undeclared))
		}
		return string(reply)
	}
	keys := make([]string, command.MaxReadKeys)
	for index := range keys {
		keys[index] = fmt.Sprintf("{e}hold%d", index)
		executeLine("SET " + keys[index] + " held EX 60")
		for counter := range counterCount {
			executeLine(fmt.Sprintf("ONEXPIRE %s {e}stock%d 1", keys[index], counter))
		}
	}
	position.Timestamp = startTime.Add(time.Hour)
	executeLine("MGET " + strings.Join(keys, " "))
	for counter := range counterCount {
		if reply := executeLine(fmt.Sprintf("GET {e}stock%d", counter)); reply != "$5\r\n16384\r\n" {
			t.Errorf("counter %d is %q, expected 16384", counter, reply)
		}
	}
}
