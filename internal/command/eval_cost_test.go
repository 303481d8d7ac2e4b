package command_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// minLoopCost is the least cost expected for a script that reaches the step limit.
const minLoopCost = 500

// newLoopSource returns a source that no cache has. After prefix, it loops forever if it has an argument.
func newLoopSource(prefix string) string {
	return prefix + "repeat(type)(1)until(#ARGV==0)--" + rand.Text()
}

func getCommandCost(t *testing.T, line string) int {
	t.Helper()
	operation, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
	testutil.RequireNoError(t, err)
	return operation.GetCost()
}

func TestScriptCostCountsSteps(t *testing.T) {
	for _, prefix := range []string{"EVAL ", "EVAL_RO ", "ONCE t EVAL "} {
		for _, suffix := range []string{" 0 x", " 1 a x"} {
			line := prefix + newLoopSource("") + suffix
			if cost := getCommandCost(t, line); cost < minLoopCost {
				t.Errorf("%s: cost %d, expected at least %d", line, cost, minLoopCost)
			}
		}
	}
	transaction, arguments := command.NewTransaction(command.Options{}), commandtest.SplitArguments("EVAL "+newLoopSource("")+" 1 a x")
	testutil.RequireNoError(t, transaction.AddCommand(command.Lookup(arguments[0]), arguments))
	if operation, err := transaction.Compile(nil); err != nil || operation.GetCost() < minLoopCost {
		t.Errorf("transaction: cost %d and error %v, expected at least %d", operation.GetCost(), err, minLoopCost)
	}
}

func TestScriptCostFollowsTheLatestRun(t *testing.T) {
	d, line := newDatabase(t), "EVAL "+newLoopSource("redis.call('SET','a',1)")+" 1 a"
	d.runLine(line + " x")
	if cost := getCommandCost(t, line); cost < minLoopCost {
		t.Errorf("cost %d after a run to the step limit, expected at least %d", cost, minLoopCost)
	}
	d.runLine(line)
	if cost := getCommandCost(t, line); cost != 1 {
		t.Errorf("cost %d after a short run, expected 1", cost)
	}
}

func TestScriptCostCountsALoopAfterTheFirstWrite(t *testing.T) {
	knownissue.ExpectFailure(t, func() error {
		if cost := getCommandCost(t, "EVAL "+newLoopSource("redis.call('SET','a',1)")+" 1 a x"); cost < minLoopCost {
			return fmt.Errorf("cost %d before the first run, expected at least %d", cost, minLoopCost)
		}
		return nil
	})
}
