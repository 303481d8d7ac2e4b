package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// The write is older than its epoch, and the clock is still ahead at its timeout, so its timestamp shows the error only later.
func TestClockCorrectionAfterTimeoutUnblocksKey(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	skewed := s.nodes[1]
	s.isolateSite(1)
	s.runFor(2 * time.Second)
	s.Heal(s.GetSites())
	s.runUntil("site 1 is connected", func() bool { return skewed.GetStatus().Connected == s.GetSites() })
	skewed.ClockSkew = time.Hour
	s.requireOutcome(s.submitWrite(1), replica.OutcomeUnknown)
	skewed.ClockSkew = 0
	s.requireWriteCount(0, 1)
	s.requireConvergence()
}

// A delegate whose clock is 53 s ahead issues three forwarded writes that are older than their epoch.
func TestSeedWithDelegateClockAhead(t *testing.T) {
	for _, failure := range RunSeed(4707851, nil).Failures {
		t.Error(failure.Err)
	}
}

// No write was issued while the clock was ahead, so only the refusals show the error.
func TestClockCorrectionWithoutProposalUnblocksSite(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	s.runFor(3 * time.Second)
	s.advanceHorizon(0, time.Hour)
	s.requireOutcome(s.submitWrite(0), replica.OutcomeNoQuorum)
	s.requireExecuted(s.submitWrite(0))
}
