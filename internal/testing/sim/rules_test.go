package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// These scenarios cover the rules of docs/safety.md that concern snapshots and clients. Package replica
// has those that need control of each message.

func TestRule5CheckpointKeepsOutcomesOfPredecessors(t *testing.T) {
	// Under a pipelined load, each checkpoint lies between a write and its successor. Site 2 restarts from
	// each checkpoint around a switch in turn, so that one of them has the predecessor in the earlier epoch.
	for crashStep := 5; crashStep < 25; crashStep++ {
		s := startScript(t, buildMajorityPlan(3), func(limits *replica.Limits) { limits.SwitchRounds = 0.5 })
		s.nodes[1].RequestSwitch(buildMajorityPlan(3))
		for step := range 30 {
			s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}})
			s.runFor(linkDelay)
			if step == crashStep {
				s.nodes[2].Crash(true)
				s.nodes[2].Start()
			}
		}
		s.requireConvergence("RequestedSwitches", "Crashes")
	}
}

func TestRule7WriteInsideSnapshotIsNotProposedAgain(t *testing.T) {
	// A write of a site that hears nobody commits and is compacted, so the site never learns its outcome.
	// With long timeouts the epoch continues, and a base skips the forwarded write instead.
	for name, test := range map[string]struct {
		preset          string
		hasLongTimeouts bool
	}{
		"issued":                      {synthesis.AdvanceClose, false},
		"forwarded in a past epoch":   {synthesis.Leader, false},
		"forwarded in the same epoch": {synthesis.Leader, true},
	} {
		t.Run(name, func(t *testing.T) {
			plan := buildFullPreset(test.preset, 3)
			s := startScript(t, plan, func(limits *replica.Limits) {
				limitRetention(limits)
				limits.RequestTimeout = scriptTimeout
				if test.hasLongTimeouts {
					limits.SilenceTimeout, limits.StallRounds = scriptTimeout, 150
				}
			})
			site := (plan.Scheme.Roles[0].Origin + 1) % 3
			s.SetCut(s.GetSites(), knowledge.NewSiteSet(site), true)
			write := s.submitWrite(site)
			s.runFor(12 * time.Second)
			s.requireConvergence("Snapshots")
			if s.requireOutcome(write, replica.OutcomeUnknown); !write.HasTakenEffect() {
				t.Error("the write did not commit")
			}
		})
	}
}

func TestRule8SuccessorFollowsPredecessorThatIsProposedAgain(t *testing.T) {
	// The first write finds an undeclared key (rule 9), so the second, which committed with it, has no effect.
	s := startScript(t, buildMajorityPlan(3), nil)
	first := s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}, UndeclaredKeys: []Key{1}})
	second := s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}})
	s.requireExecuted(first, second)
	if first.Result.AttemptCount != 2 || second.Result.AttemptCount != 2 {
		t.Errorf("the writes took %d and %d attempts; expected 2 each", first.Result.AttemptCount, second.Result.AttemptCount)
	}
	s.requireConvergence("UndeclaredKeys", "VoidedSuccessors")
}

func TestRule8ReadNextToWriteRunsAsProposal(t *testing.T) {
	for _, isReadFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("read first=%t", isReadFirst), func(t *testing.T) {
			s := startScript(t, buildMajorityPlan(3), nil)
			s.requireExecuted(
				s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}, IsRead: isReadFirst}),
				s.nodes[0].Submit(Command{Session: 1, Keys: []Key{0}, IsRead: !isReadFirst}))
			requireCounts(t, s.GetCounts(), "ProposedReads")
		})
	}
}
