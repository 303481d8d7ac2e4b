package command_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var forecastSeedCount = flag.Int("forecast-seeds", 150, "number of seeds of TestForecastsEqualTheVerdictsOfSerialExecution")

// executedProposal is a proposal of the partition with the hash tag b, which is the first participant of each of its transactions.
type executedProposal struct {
	verdict.Pending
	line        string
	stateBefore *commandtest.State
	// verdicts are the true ones of a subtransaction, without results.
	verdicts           [][]byte
	isVoid, hasAllKeys bool
}

// executeForForecast runs operation. With isVoid, rule 8 voids it.
func (d *database) executeForForecast(line string, operation command.Operation, isVoid bool) executedProposal {
	d.history = append(d.history, proposal{})
	p := executedProposal{line: line, stateBefore: d.state.Clone(), isVoid: isVoid}
	p.Position = order.Position{Epoch: order.Epoch(len(d.history)), Timestamp: d.now}
	target := d.state
	if isVoid {
		target = d.state.Clone()
	}
	declareCounters := func(keys []order.KeyHash) []order.KeyHash {
		if len(d.history)%16 == 0 {
			return keys
		}
		return append(keys, order.HashKey([]byte("{b}count0")), order.HashKey([]byte("{b}count1")))
	}
	if !operation.IsMultiSlot {
		p.Keys = declareCounters(operation.Keys)
		p.Payload, _ = command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
		_, undeclared, err := command.Execute(target, p.Position, p.Keys, p.Payload, false)
		testutil.RequireNoError(d.t, err)
		p.hasAllKeys = undeclared == nil
		return p
	}
	pieces, inputs := d.buildPiecesWithLead(line, time.Duration(len(d.history)%5-2)*10*time.Millisecond), make([][]byte, 2)
	pieces[0].Keys = declareCounters(pieces[0].Keys)
	p.Keys, p.Payload = pieces[0].Keys, pieces[0].Payload
	for _, index := range []int{0, 1, 0} {
		result, err := command.ExecutePiece(target, p.Position, pieces[index].Keys, pieces[index].Payload, inputs, false)
		testutil.RequireNoError(d.t, err)
		inputs[index] = result.Input
	}
	for index, input := range inputs {
		decoded, result, err := verdict.SplitInput(input)
		testutil.RequireNoError(d.t, err)
		p.verdicts, p.hasAllKeys = append(p.verdicts, input[:len(input)-len(result)]), p.hasAllKeys || index == 0 && decoded.Outcome != verdict.LacksKeys
	}
	return p
}

func (p *executedProposal) hasTakenEffect() bool {
	summary, _ := verdict.Summarize(p.verdicts, -1)
	return !p.isVoid && (p.verdicts == nil && p.hasAllKeys || p.verdicts != nil && !summary.GetOutcome().IsVoid())
}

var otherTemplates = []string{
	"GET COUNTER", "MGET SEAT COUNTER", "DEL SEAT OTHER", "PEXPIRE SEAT DURATION GT", "SET COUNTER 3", "SET COUNTER 4 KEEPTTL", "PEXPIRE SEAT 0", "APPEND COUNTER 1",
	"INCR COUNTER", "SET SEAT OWNER PX DURATION", "ONCE token7 INCR COUNTER", "RPUSH OTHER 1", "RESOLVE {b} token3 1", "MULTI GET SEAT; INCR COUNTER",
}

func (d *database) executeRandomProposals(random bookingGenerator, count int) (executed []executedProposal) {
	for len(executed) < count {
		d.now = d.now.Add(time.Duration(random.IntN(160)-50) * time.Millisecond) // The lower ends of different sites are not in position order.
		var line string
		var operations []command.Operation
		switch draw := random.IntN(20); {
		case draw == 0:
			line, operations = "sweep", command.CollectExpired(d.state, d.state, d.now, 100)
		case draw == 1:
			line, operations = "tombstones", command.CollectTombstones(d.state, d.state, d.now.Add(command.TombstoneRetention), 100)
		case draw < 4:
			line = random.expandTemplate("b", otherTemplates[random.IntN(len(otherTemplates))])
		case draw < 8:
			line = random.generateTransaction("b")
		default:
			line = random.generateTransaction("b") + []string{"; INCR c", "; INCR c", "; CHECK c ABSENT", "; CHECK c EXISTS"}[random.IntN(4)]
		}
		if line != "sweep" && line != "tombstones" {
			operations = []command.Operation{compileLine(d.t, line)}
		}
		for _, operation := range operations {
			operation.IsMultiSlot = operation.IsMultiSlot && strings.HasPrefix(line, "MULTI")
			isVoid, predecessors := random.IntN(10) == 0, []int(nil)
			mayBeVoid := isVoid || random.IntN(10) == 0
			if last := len(executed) - 1; last >= 0 && random.IntN(4) == 0 {
				isVoid, predecessors = isVoid || !executed[last].hasTakenEffect(), []int{last}
			}
			p := d.executeForForecast(line, operation, isVoid)
			p.MayBeVoid, p.Predecessors = mayBeVoid, predecessors
			executed = append(executed, p)
		}
	}
	return executed
}

// listPending returns executed from start on, as they were pending. isKnown selects the verdicts.
func listPending(executed []executedProposal, start int, isKnown func(participantIndex int) bool) (pending []verdict.Pending) {
	for _, p := range executed[start:] {
		if len(p.Predecessors) > 0 {
			if index := p.Predecessors[0]; index >= start {
				p.Predecessors = []int{index - start}
			} else {
				p.Predecessors, p.MayBeVoid = nil, p.MayBeVoid || !executed[index].hasTakenEffect()
			}
		}
		for index, encoded := range p.verdicts {
			if p.Inputs = append(p.Inputs, nil); isKnown(index) {
				p.Inputs[index] = encoded
			}
		}
		pending = append(pending, p.Pending)
	}
	return pending
}

// requireTrueForecast checks actual, which is the forecast of the last of executed.
func requireTrueForecast(t *testing.T, seed uint64, actual *verdict.Pending, executed []executedProposal) {
	t.Helper()
	expected := &executed[len(executed)-1]
	if actual.HasAllKeys && !expected.hasAllKeys || actual.Verdict != nil && !bytes.Equal(actual.Verdict, expected.verdicts[0]) {
		var lines []string
		for _, p := range executed {
			lines = append(lines, fmt.Sprintf("%s (void: %t)", p.line, p.isVoid))
		}
		t.Fatalf("seed %d: verdict %q and HasAllKeys %t, expected %q and %t, for the last of:\n%s",
			seed, actual.Verdict, actual.HasAllKeys, expected.verdicts, expected.hasAllKeys, strings.Join(lines, "\n"))
	}
}

// Between two calls some members execute, and so do proposals that the forecast never gets.
func TestContinuedForecastsEqualTheVerdictsOfSerialExecution(t *testing.T) {
	var determinedCount int
	for seed := range uint64(*forecastSeedCount) {
		var forecaster command.Forecaster
		d, random := newVerdictDatabase(t), bookingGenerator{rand.New(rand.NewPCG(seed, 2))}
		d.runScript("MSET {b}count0 3 {b}count1 3")
		executed := d.executeRandomProposals(random, 80)
		for firstPending, start := 0, 0; start < len(executed); start = max(start, firstPending) {
			end := min(start+1+random.IntN(3), len(executed))
			pending := listPending(executed[:end], start, func(index int) bool { return index > 0 && random.IntN(4) > 0 })
			for index := range pending {
				p := &pending[index]
				p.Payload, p.LedKeys = slices.Clone(p.Payload), slices.DeleteFunc(slices.Clone(p.Keys), func(key order.KeyHash) bool {
					return slices.ContainsFunc(executed[firstPending:start+index], func(earlier executedProposal) bool { return slices.Contains(earlier.Keys, key) })
				})
			}
			testutil.RequireNoError(t, forecaster.ForecastVerdicts(pending, start > 0, func([][]byte) command.State { return executed[firstPending].stateBefore }))
			for index, actual := range pending {
				if requireTrueForecast(t, seed, &actual, executed[:start+index+1]); actual.Verdict != nil && firstPending < start {
					determinedCount++
				}
				clear(actual.Payload)
			}
			start, firstPending = end, firstPending+random.IntN(end-firstPending+3)
		}
	}
	if determinedCount < *forecastSeedCount {
		t.Errorf("%d verdicts behind an earlier call are determined, expected at least one for each seed", determinedCount)
	}
}

func TestForecastsEqualTheVerdictsOfSerialExecution(t *testing.T) {
	var forecaster command.Forecaster
	var determinedCount, subtransactionCount int
	for seed := range uint64(*forecastSeedCount) {
		d, random := newVerdictDatabase(t), bookingGenerator{rand.New(rand.NewPCG(seed, 1))}
		d.runScript("MSET {b}count0 3 {b}count1 3")
		executed := d.executeRandomProposals(random, 80)
		for start := range executed {
			window, knownShare := executed[:min(start+8, len(executed))], random.Float64()
			pending := listPending(window, start, func(index int) bool { return random.Float64() < knownShare && (index > 0 || random.IntN(2) == 0) })
			before := executed[start].stateBefore.Clone()
			if err := forecaster.ForecastVerdicts(pending, false, func([][]byte) command.State { return before }); err != nil {
				t.Fatalf("seed %d, from proposal %d: %v", seed, start, err)
			}
			requireEqualStates(t, before, executed[start].stateBefore)
			for index, actual := range pending {
				requireTrueForecast(t, seed, &actual, window[start:start+index+1])
				if window[start+index].verdicts != nil && index > 0 {
					if subtransactionCount++; actual.Verdict != nil {
						determinedCount++
					}
				}
			}
		}
	}
	if t.Logf("%d of %d verdicts are determined", determinedCount, subtransactionCount); determinedCount < subtransactionCount/8 {
		t.Error("expected at least an eighth")
	}
}

// formatForecast returns a letter for each of lines, which are pending: p or f for a verdict, and ? for an undetermined one.
// The first knownCount have their partner's verdict.
func (d *database) formatForecast(knownCount int, lines ...string) string {
	var executed []executedProposal
	for _, line := range lines {
		executed = append(executed, d.executeForForecast(line, compileLine(d.t, line), false))
	}
	pending := listPending(executed, 0, func(index int) bool {
		knownCount -= index
		return index == 1 && knownCount >= 0
	})
	testutil.RequireNoError(d.t, new(command.Forecaster).ForecastVerdicts(pending, false, func([][]byte) command.State { return executed[0].stateBefore }))
	var letters []byte
	for _, p := range pending {
		if decoded, _, err := verdict.SplitInput(p.Verdict); err != nil {
			letters = append(letters, '?')
		} else {
			letters = append(letters, "pf"[decoded.Outcome])
		}
	}
	return string(letters)
}

func TestForecastsAreRefinedByThePartnersVerdicts(t *testing.T) {
	const cart, failingCart = "MULTI CHECK {b}count0 GE 1; DECR {b}count0; INCR c", "MULTI CHECK {b}count0 GE 1; DECR {b}count0; CHECK c EQ never"
	for _, test := range []struct {
		name       string
		knownCount int
		lines      []string
		expected   string
	}{
		{"the last tickets are undetermined", 0, slices.Repeat([]string{cart}, 4), "pp??"},
		{"decided carts shift the interval", 2, slices.Repeat([]string{cart}, 4), "ppff"},
		{"failed carts widen nothing", 2, []string{failingCart, failingCart, cart, cart, cart}, "pppp?"},
		{"a certain write shifts the interval", 0, []string{"INCRBY {b}count0 -2", cart, cart}, "?ff"},
		{"a certain refund shifts the interval", 0, []string{"GET {b}seat0", cart, cart, cart, cart}, "?ppp?"},
		{"another write makes its key unknown", 0, []string{"APPEND {b}count0 0", cart}, "??"},
	} {
		d := newVerdictDatabase(t)
		d.runScript("MULTI SET {b}count0 2; SET {b}seat0 held PX 10; ONEXPIRE {b}seat0 {b}count0 1\nadvance 1s")
		if actual := d.formatForecast(test.knownCount, test.lines...); actual != test.expected {
			t.Errorf("%s: verdicts %q, expected %q", test.name, actual, test.expected)
		}
	}
}

// The first call omits the SET, since most verdicts before it are undetermined.
func TestContinuedForecastKnowsNoKeyOfAnOmittedProposal(t *testing.T) {
	d := newVerdictDatabase(t)
	d.runScript("SET {b}count0 1")
	var executed []executedProposal
	for _, line := range append(slices.Repeat([]string{"MULTI CHECK {b}count0 GE 1; DECR {b}count0; INCR c"}, 48), "SET {b}seat0 held", "MULTI CHECK {b}seat0 ABSENT; INCR c") {
		executed = append(executed, d.executeForForecast(line, compileLine(t, line), false))
	}
	var forecaster command.Forecaster
	pending, getState := listPending(executed, 0, func(int) bool { return false }), func([][]byte) command.State { return executed[0].stateBefore }
	last := len(pending) - 1
	testutil.RequireNoError(t, forecaster.ForecastVerdicts(pending[:last], false, getState))
	testutil.RequireNoError(t, forecaster.ForecastVerdicts(pending[last:], true, getState))
	if pending[last-1].HasAllKeys || pending[last].Verdict != nil {
		t.Errorf("the SET has HasAllKeys=%t and the last verdict is %q, expected neither", pending[last-1].HasAllKeys, pending[last].Verdict)
	}
}
