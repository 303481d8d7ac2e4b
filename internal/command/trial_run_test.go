package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Admission charges the time of this run, so it must skip the instructions that Execute would skip.
func TestRunWithoutEffectStopsAtAFailedGuard(t *testing.T) {
	const script = `EVAL redis.call('SADD',KEYS[1],'member') 1 {a}set`
	d := newDatabase(t)
	d.runScript("SADD {a}set" + repeatFormat(" member:%d", 2000) + "\nSET {a}lock 1\nONCE used " + script + "\nWATCH {a}lock\nWATCH {a}changed\nSET {a}changed 1")
	compileWatched := func(watches []command.Watch) command.Operation {
		operation, err := commandtest.CompileTransaction(watches, splitTransaction(script), d.options)
		testutil.RequireNoError(t, err)
		return operation
	}
	for _, c := range []struct {
		guard            string
		holding, failing command.Operation
	}{
		{"CHECK", compileLine(t, "MULTI CHECK {a}lock EXISTS;"+script), compileLine(t, "MULTI CHECK {a}lock ABSENT;"+script)},
		{"ONCE", compileLine(t, "ONCE unused "+script), compileLine(t, "ONCE used "+script)},
		{"WATCH", compileWatched(d.watches[:1]), compileWatched(d.watches)},
	} {
		countPageReads := func(operation command.Operation) int {
			state := &mixedState{versions: []*commandtest.State{d.state.Clone()}, random: newGenerator(1, 1)}
			command.RunWithoutEffect(state, d.now, operation.Payload)
			return state.getCountsByKind[rowformat.RowPage]
		}
		if holdingCount, failingCount := countPageReads(c.holding), countPageReads(c.failing); holdingCount == 0 || failingCount != 0 {
			t.Errorf("the script reads %d pages if its %s holds, and %d if that fails; expected some and 0", holdingCount, c.guard, failingCount)
		}
	}
}
