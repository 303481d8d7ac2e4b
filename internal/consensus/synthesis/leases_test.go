package synthesis

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/topologies"
)

func addBookingReads(input Input) Input {
	input.ConflictRate, input.ReadShare, input.MaxClockError = 0.5, 0.73, time.Millisecond
	return input
}

func TestLeasesLimitTheLossOfWrites(t *testing.T) {
	inputs := map[string]Input{"ring7": parseInput(t, topologies.Ring7), "atlantic7": parseInput(t, topologies.Atlantic7)}
	for seed := range uint64(6) {
		inputs[fmt.Sprint("generated ", seed)] = generateInput(seed, 5+2*int(seed/3))
	}
	for name, input := range inputs {
		input = addBookingReads(input)
		m, leased := newModel(input), mustBuild(t, Auto, input)
		unleased, leads := m.buildUnleased(Auto), getLeads(leased)
		before, after, reads := Predict(&unleased, input), Predict(leased, input), m.getReadLatencies(leased, &leads, input.MaxClockError)
		readMean := m.weights.getMean(&reads)
		t.Logf("%s: cold %v to %v, contended %v to %v, reads %v, %+v", name, before.Mean, after.Mean, before.ContendedMean, after.ContendedMean, readMean, leased.Leases)
		if getRatio(after.Mean, before.Mean) > 1.04 || getRatio(after.ContendedMean, before.ContendedMean) > 1.06 || readMean > before.Mean/3 {
			t.Errorf("%s: writes lose over 4%% or 6%%, or reads take over a third of a write", name)
		}
		if _, reason, shouldSwitch := Reconsider(Auto, leased, input); shouldSwitch {
			t.Errorf("%s: a new scheme is replaced: %s", name, reason)
		}
	}
}

func TestLeasesFollowTheClockErrorAndTheReadShare(t *testing.T) {
	plain := parseInput(t, topologies.Atlantic7)
	bounded := addBookingReads(plain)
	for _, policy := range Names {
		leased, _, shouldSwitch := Reconsider(policy, mustBuild(t, policy, plain), bounded)
		if !shouldSwitch || !leased.Leases.IsEnabled() || leased.Validate() != nil {
			t.Errorf("%s does not become leased: %+v", policy, leased.Leases)
		}
		if next, _, shouldSwitch := Reconsider(policy, &leased, plain); !shouldSwitch || next.Leases.IsEnabled() {
			t.Errorf("%s stays leased without a clock error bound", policy)
		}
	}
	withoutReads := bounded
	withoutReads.ReadShare = 0
	if rare, frequent := Predict(mustBuild(t, Auto, withoutReads), bounded), Predict(mustBuild(t, Auto, bounded), bounded); rare.Cost >= frequent.Cost {
		t.Errorf("writes cost %v without reads; expected less than the %v with them", rare.Cost, frequent.Cost)
	}
}
