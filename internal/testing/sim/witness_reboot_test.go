package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Site 2 lacks the acceptance of the absent site 4. It may have lost that fact, but no later write can have excluded the first.
func TestFault03WitnessesNeedNoFurtherSiteWithoutCollision(t *testing.T) {
	plan := buildMajorityPlan(5)
	plan.Scheme.EarlyVotes = true
	plan.Scheme.Roles[0].Requirement = knowledge.Requirement{{Acceptors: 0b10011, Witnesses: knowledge.Matrix{2: 0b10000}}}
	for _, hasCollision := range []bool{false, true} {
		s := startScript(t, plan, nil)
		s.nodes[4].Crash(false)
		s.submitWrite(0)
		if s.runFor(linkDelay); hasCollision {
			s.submitWrite(1)
		}
		s.runFor(3 * linkDelay)
		s.applyToNodes(s.GetSites(), (*Node).PowerOff)
		if s.Heal(0b01111); hasCollision {
			s.runFor(5 * time.Second)
			s.requireRefusals(0b01111)
		} else {
			testutil.RequireNoError(t, s.CheckConvergence(0b01111, 0))
		}
		s.requireConvergence("Censuses")
	}
}

// With the same requirements and load, the witness preset can need a further site.
func TestFault03AnySixSitesResumeWithRobustExclusion(t *testing.T) {
	plan := buildFullPreset(synthesis.Witness, 7)
	plan.Scheme.RobustExclusion = true
	for started := range knowledge.NewFullSiteSet(7).AllSubsets(6) {
		s := startScript(t, plan, nil)
		s.runLoad(s.GetSites(), 300*time.Millisecond)
		s.applyToNodes(s.GetSites(), (*Node).PowerOff)
		s.Heal(started)
		testutil.RequireNoError(t, s.CheckConvergence(started, 0))
		s.requireConvergence("Censuses")
	}
}
