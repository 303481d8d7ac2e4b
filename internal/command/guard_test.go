package command_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const soldOutHold = "MULTI TOKEN {s}free t; CHECK {s}unsold EXISTS; CHECK {s}unsold GE 1; CHECK {s}seat ABSENT; DECR {s}free; SET {s}seat held PX 5000; ONEXPIRE {s}seat {s}free 1"

func (d *database) buildGuard(line string) *order.Guard {
	return command.DryRunWrite(d.state, d.now, compileLine(d.t, line).Payload).Guard
}

// proposeGuard returns the reply on one line, which is empty if the guard has no effect.
func (d *database) proposeGuard(guard *order.Guard) string {
	payload, _ := command.AddTimeBounds(harnessClusterVersion, d.getInterval(), guard.Payload)
	position := order.Position{Epoch: order.Epoch(len(d.history) + 1), Timestamp: d.now.Add(24 * time.Hour)}
	state := &participantState{guardedState: guardedState{State: d.state, t: d.t, declared: guard.Keys}}
	reply, undeclared, err := command.Execute(state, position, guard.Keys, payload, true)
	testutil.RequireNoError(d.t, err)
	if undeclared == nil {
		d.history = append(d.history, proposal{position, guard.Keys, payload, string(reply)})
	} else if state.writeCount > 0 {
		d.t.Fatalf("a guard without an effect has written %d rows", state.writeCount)
	}
	return formatReply(string(reply))
}

func TestGuardRecordsTheFailureOfItsTransaction(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET {s}unsold 0")
	guard := d.buildGuard(soldOutHold)
	if len(guard.Keys) != 2 || strings.Contains(string(guard.Payload), "seat") {
		t.Errorf("the guard has the keys %x and the payload %q, expected only the counter and the token", guard.Keys, guard.Payload)
	}
	const expected = "-CHECKFAILED 2 {s}unsold"
	for _, description := range []string{"the guard", "its duplicate after a restock"} {
		if reply := d.proposeGuard(guard); reply != expected {
			t.Errorf("%s has the reply %q, expected %q", description, reply, expected)
		}
		d.runScript("SET {s}unsold 9")
	}
	d.runScript(soldOutHold + " => " + expected + "\nRESOLVE {s}free t 0 => *1 aborted")
	d.runScript(strings.Replace(soldOutHold, "held", "other", 1) + " => -ERR this token was already used for a different command")
}

func TestGuardAfterConcurrentWrites(t *testing.T) {
	for name, test := range map[string]struct{ script, expected string }{
		"a restock":                   {"SET {s}unsold 1", ""},
		"an earlier check fails":      {"DEL {s}unsold", "-CHECKFAILED 1 {s}unsold"},
		"a due refund of the counter": {"MULTI SET {s}seat held PX 1; ONEXPIRE {s}seat {s}unsold 1\nadvance 5ms", ""},
		"a deadline of the counter":   {"PEXPIRE {s}unsold 5000", ""},
		"a committed duplicate":       {"SET {s}unsold 1\n" + soldOutHold + "\nSET {s}unsold 0", "*7 +OK +OK +OK +OK :-1 +OK +OK"},
		"an aborted token":            {"RESOLVE {s}free t 0", "-ABORTED RESOLVE has settled this token as aborted; the write did not run"},
		"a token without a digest":    {"legacy MULTI TOKEN {s}free t; INCR {s}other", ""},
	} {
		d := newDatabase(t)
		d.runScript("SET {s}unsold 0")
		guard := d.buildGuard(soldOutHold)
		d.runScript(test.script)
		if reply := d.proposeGuard(guard); reply != test.expected {
			t.Errorf("after %s the guard has the reply %q, expected %q", name, reply, test.expected)
		}
	}
}

func TestGuardRemovesNoKey(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET {s}unsold 0")
	guard := d.buildGuard("MULTI CHECK {s}closed ABSENT; CHECK {s}unsold GE 1; DECR {s}unsold")
	d.runScript("SET {s}closed 1\nPEXPIRE {s}unsold 1\nadvance 5ms")
	if reply := d.proposeGuard(guard); reply != "" {
		t.Errorf("the guard has the reply %q, expected no effect", reply)
	}
}

func TestForecastTakesNoGuardForCertain(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET {s}unsold 0")
	guard := d.buildGuard(soldOutHold)
	d.runScript("SET {s}unsold 1")
	payload, _ := command.AddTimeBounds(harnessClusterVersion, d.getInterval(), guard.Payload)
	pending := []verdict.Pending{{Keys: guard.Keys, Payload: payload}}
	testutil.RequireNoError(t, new(command.Forecaster).ForecastVerdicts(pending, false, func([][]byte) command.State { return d.state }))
	if pending[0].HasAllKeys {
		t.Error("HasAllKeys is set for a guard that has no effect, and so voids its successors")
	}
}

func TestTransactionsWithoutAGuard(t *testing.T) {
	for name, test := range map[string]struct{ script, line string }{
		"its checks pass":          {"SET {s}unsold 1", soldOutHold},
		"the sale is not open":     {"DEL {s}unsold", soldOutHold},
		"its seat expires soon":    {"SET {s}seat held PX 500", soldOutHold},
		"its refund is unbound":    {"legacy MULTI SET {s}seat held PX 9000; ONEXPIRE {s}seat {s}unsold 1", soldOutHold},
		"it has another counter":   {"", soldOutHold + "; ONEXPIRE {s}seat {s}other 1"},
		"it has a script":          {"", soldOutHold + "; EVAL return(1) 1 {s}seat"},
		"it has more than 16 keys": {"", soldOutHold + "; DEL {s}" + strings.Join(strings.Split("abcdefghijklmn", ""), " {s}")},
	} {
		d := newDatabase(t)
		d.runScript("SET {s}unsold 0\n" + test.script)
		if guard := d.buildGuard(test.line); guard != nil {
			t.Errorf("a transaction has the guard %q although %s", guard.Payload, name)
		}
	}
}

func TestGuardsGiveTheRepliesOfTheirTransactions(t *testing.T) {
	var conclusiveCount, inconclusiveCount int
	for seed := range uint64(20) {
		plain, guarded, random := newDatabase(t), newDatabase(t), bookingGenerator{rand.New(rand.NewPCG(seed, 0))}
		compareLine := func(line string, guard *order.Guard) {
			var actual string
			if guard != nil {
				if actual = guarded.proposeGuard(guard); actual != "" {
					conclusiveCount++
				} else {
					inconclusiveCount++
				}
			}
			if actual == "" {
				actual = guarded.runLine(line)
			}
			if expected := plain.runLine(line); actual != expected {
				t.Fatalf("seed %d: %s: reply %q with guards, and %q without", seed, line, actual, expected)
			}
		}
		for range 300 {
			line := random.generateTransaction("a", "a")
			guard := guarded.buildGuard(line)
			compareLine(random.generateTransaction("a"), nil)
			compareLine(fmt.Sprintf("advance %dms", random.IntN(400)), nil)
			compareLine(line, guard)
			compareLine("sweep", nil)
			compareLine(line, nil)
			compareLine(random.expandTemplate("a", "MULTI DEL COUNTER; SET COUNTER AMOUNT"), nil)
		}
	}
	if conclusiveCount < 200 || inconclusiveCount < 20 {
		t.Errorf("%d guards had an effect and %d had none, expected at least 200 and 20", conclusiveCount, inconclusiveCount)
	}
}
