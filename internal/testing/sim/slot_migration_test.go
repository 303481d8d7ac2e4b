package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSlotMigrationSeeds(t *testing.T) {
	testutil.SkipIfShort(t)
	report := RunSeeds(FirstSlotMigrationSeed, FirstSlotMigrationSeed+150, runtime.GOMAXPROCS(0))
	for _, failure := range report.Failures {
		t.Errorf("go run ./cmd/onetrip-sim --seed %d: %v", failure.Seed, failure.Err)
	}
	requireCounts(t, report.Counts, "Imports", "RequestedSlotChanges", "SettledFences", "MovedAnswers", "Snapshots", "Censuses")
}

func startSlotMigrationScript(t *testing.T, siteCount int, adjustLimits func(*replica.Limits)) script {
	plan := buildMajorityPlan(siteCount)
	plan.Ownership = buildOwnership(4)
	return startScript(t, plan, adjustLimits)
}

func (s script) runUntilDeparture(site knowledge.Site, key Key) {
	s.t.Helper()
	testutil.RequireNoError(s.t, s.pollUntil("the fence is settled", s.GetSites(), func() bool {
		s.nodes[site].SettleFences()
		_, hasDeparted := s.history.departures[key]
		return hasDeparted
	}))
}

// Site 2 knows of the fence, but its clock is too slow for it to switch, and it cannot finish the old epoch.
func TestRule11LaggingReplicaLearnsFenceFromBarrier(t *testing.T) {
	s := startSlotMigrationScript(t, 3, func(limits *replica.Limits) { limits.SwitchRounds = 100 })
	s.nodes[0].RequestFence(0)
	s.runFor(time.Second)
	s.nodes[0].ClockSkew, s.nodes[1].ClockSkew = time.Minute, time.Minute
	s.nodes[2].Pause()
	s.runUntilDeparture(0, 0)
	read := s.nodes[2].Submit(Command{Keys: []Key{0}, IsRead: true, Claims: buildClaims(0)})
	s.nodes[2].Resume()
	s.requireOutcome(read, replica.OutcomeMoved)
}

func TestRule10RequestsWaitForImportInSessionOrder(t *testing.T) {
	s := startSlotMigrationScript(t, 3, nil)
	var waiting []*Operation
	for _, command := range []Command{{Session: 1}, {Session: 1, IsRead: true}, {Session: 1}, {IsRead: true}} {
		command.Keys, command.Claims = []Key{1}, buildClaims(1)
		waiting = append(waiting, s.nodes[1].Submit(command))
	}
	s.requireExecuted(s.nodes[1].Submit(Command{Session: 1, Keys: []Key{0}, Claims: buildClaims(0)}))
	s.runFor(500 * time.Millisecond)
	s.requireExecuted(append(waiting, s.nodes[0].Submit(Command{Keys: []Key{1}}))...)
}

func TestRule10FenceSurvivesFailuresAndSchemeSwitches(t *testing.T) {
	s := startSlotMigrationScript(t, 3, nil)
	s.nodes[0].RequestFence(0)
	s.runUntilDeparture(1, 0)
	s.nodes[1].RequestSwitch(buildMajorityPlan(3))
	s.runFor(time.Second)
	s.nodes[0].DamageDisk(Wipe)
	s.requireConvergence("RequestedSwitches", "Wipes")
	for _, n := range s.nodes {
		s.requireOutcome(n.Submit(Command{Keys: []Key{0}, Claims: buildClaims(0)}), replica.OutcomeMoved)
		s.requireExecuted(n.Submit(Command{Keys: []Key{2}, Claims: buildClaims(2)}))
	}
}
