package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

const (
	// shortTimeout is just long enough for an attempt to start, and ends before a message has crossed a link with slowLinkDelay.
	shortTimeout  = 330 * time.Millisecond
	slowLinkDelay = 420 * time.Millisecond
)

func preventSeals(limits *replica.Limits) {
	limits.SilenceTimeout, limits.StallRounds = scriptTimeout, 150
}

// requireNoEffectAfterLaterWrite starts a write at site, and one at laterSite after its answer.
func (s script) requireNoEffectAfterLaterWrite(site, laterSite knowledge.Site) *Operation {
	s.t.Helper()
	write := s.nodes[site].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout})
	s.runUntil("the write is answered", func() bool { return write.IsAnswered })
	later := s.submitWrite(laterSite)
	s.requireExecuted(later)
	if s.requireConvergence(); later.position.IsBefore(write.position) {
		s.t.Errorf("%v has taken effect after a write that followed its outcome %d", write, write.Result.Outcome)
	}
	return write
}

// advanceHorizon makes site close its streams lead ahead of the clocks.
func (s script) advanceHorizon(site knowledge.Site, lead time.Duration) {
	s.nodes[site].ClockSkew = lead
	s.nodes[site].Submit(Command{Keys: []Key{1}, IsRead: true})
	s.runFor(linkDelay)
	s.nodes[site].ClockSkew = 0
}

func TestRule7DelegateVoidsForwardThatArrivesLate(t *testing.T) {
	plan := buildFullPreset(synthesis.Leader, 3)
	s := startScript(t, plan, preventSeals)
	delegate := plan.Scheme.Roles[0].Origin
	distant := (delegate + 1) % 3
	s.GetLink(distant, delegate).Delay = slowLinkDelay
	s.requireOutcome(s.requireNoEffectAfterLaterWrite(distant, delegate), replica.OutcomeUnknown)
}

func TestRule7WriteIsRefusedWhileHorizonIsBeyondItsDeadline(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	s.advanceHorizon(0, 2*shortTimeout)
	if write := s.requireNoEffectAfterLaterWrite(0, 1); write.Result.AttemptCount != 0 {
		t.Errorf("%v had %d attempts; expected none", write, write.Result.AttemptCount)
	}
}

// The client's site does not know the horizon yet, and the delegate's clock is right again.
func TestRule7DelegateVoidsForwardWhoseFinalTimestampIsLate(t *testing.T) {
	plan := buildMajorityPlan(3)
	plan.Scheme.Roles[0] = plan.Scheme.Roles[1]
	s := startScript(t, plan, nil)
	s.GetLink(1, 0).Delay = 2 * linkDelay
	s.runFor(time.Second)
	s.advanceHorizon(1, 2*shortTimeout)
	if write := s.requireNoEffectAfterLaterWrite(0, 2); write.Result.AttemptCount == 0 {
		t.Errorf("%v had no attempt; expected a forward", write)
	}
}

// The reader at site 1 receives the write after its barrier, or holds it before the vote of site 2 commits it.
func TestRule7ReadFollowsUnknownWriteThatIsInTransit(t *testing.T) {
	for _, voteDelay := range []time.Duration{linkDelay, 10 * linkDelay} {
		plan := buildMajorityPlan(3)
		plan.Scheme.Roles[0].Requirement = knowledge.Requirement{{Acceptors: knowledge.NewSiteSet(0, 2)}}
		s := startScript(t, plan, preventSeals)
		s.GetLink(0, 1).Delay, s.GetLink(0, 2).Delay = slowLinkDelay, slowLinkDelay
		s.GetLink(1, 2).Delay, s.GetLink(2, 1).Delay = time.Millisecond, voteDelay
		s.runFor(5 * time.Second)
		write := s.requireOutcome(s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout}), replica.OutcomeUnknown)
		read := s.nodes[1].Submit(Command{Keys: write.Keys, IsRead: true, Timeout: 3 * time.Second})
		s.requireExecuted(read)
		if s.requireConvergence(); !write.HasTakenEffect() || read.Lengths[0] != 1 {
			t.Errorf("with voteDelay %v, the read saw %d writes and HasTakenEffect is %t; expected 1 and true", voteDelay, read.Lengths[0], write.HasTakenEffect())
		}
	}
}

// The reader's clock is behind, as after a freeze and before the next probe.
func TestRule7ReadWhoseClockIsBehindFollowsUnknownWrite(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), preventSeals)
	s.GetLink(0, 1).Delay, s.GetLink(0, 2).Delay = slowLinkDelay, slowLinkDelay
	s.GetLink(1, 2).Delay, s.GetLink(2, 1).Delay = time.Millisecond, time.Millisecond
	s.nodes[1].ClockSkew = -3 * shortTimeout
	s.runFor(5 * time.Second)
	write := s.requireOutcome(s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout}), replica.OutcomeUnknown)
	read := s.nodes[1].Submit(Command{Keys: write.Keys, IsRead: true, Timeout: 3 * time.Second})
	s.requireExecuted(read)
	if s.requireConvergence(); !write.HasTakenEffect() || read.Lengths[0] != 1 {
		t.Errorf("the read saw %d writes and HasTakenEffect is %t; expected 1 and true", read.Lengths[0], write.HasTakenEffect())
	}
}

// The reader waits only for closes that are older by RetryLead than without early votes.
func TestRule7ReadFollowsUnknownWriteUnderEarlyVotes(t *testing.T) {
	plan := buildMajorityPlan(3)
	plan.Scheme.EarlyVotes, plan.Scheme.RetryLead = true, slowLinkDelay
	s := startScript(t, plan, preventSeals)
	s.GetLink(0, 1).Delay, s.GetLink(0, 2).Delay = slowLinkDelay, slowLinkDelay
	s.runFor(5 * time.Second)
	s.options.HasDeadlines = true
	write := s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout})
	s.runUntil("the write is answered", func() bool { return write.IsAnswered })
	s.requireExecuted(s.nodes[1].Submit(Command{Keys: write.Keys, IsRead: true, Timeout: 3 * time.Second}))
	s.requireConvergence()
}

// The sites before aheadCount have that clock, and the last one sends the later write.
func TestRule7UnknownWritePrecedesLaterWriteIfItsClockIsAhead(t *testing.T) {
	for _, aheadCount := range []int{1, 2, 3} {
		s := startScript(t, buildMajorityPlan(2*aheadCount+1), preventSeals)
		for _, n := range s.nodes[:aheadCount] {
			n.ClockSkew = 3 * shortTimeout
		}
		s.runFor(2 * linkDelay)
		s.requireNoEffectAfterLaterWrite(0, knowledge.Site(2*aheadCount))
	}
}

// A real protocol clock stays this far behind only until the next probe, as after a freeze.
func TestRule7UnknownWritePrecedesLaterWriteWhoseClockIsBehind(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), preventSeals)
	s.GetLink(0, 1).Delay, s.GetLink(0, 2).Delay = slowLinkDelay, slowLinkDelay
	s.nodes[1].ClockSkew = -3 * shortTimeout / 2
	s.runFor(5 * time.Second)
	write := s.requireOutcome(s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout}), replica.OutcomeUnknown)
	later := s.submitWrite(1)
	s.requireExecuted(later)
	s.requireConvergence()
	knownissue.ExpectFailure(t, func() error {
		if later.position.IsBefore(write.position) {
			return fmt.Errorf("%v has taken effect after a write that followed its timeout", write)
		}
		return nil
	})
}

// All protocol clocks are ahead of the wall clocks, from which a local read takes its position.
func TestRule7LocalReadFollowsUnknownWriteIfProtocolClocksAreAhead(t *testing.T) {
	s := startLeasedScript(t, buildMajorityPlan(3), 0)
	s.options.HasDeadlines, s.onFirstExecution = true, nil
	for _, n := range s.nodes {
		n.ClockSkew = 2 * shortTimeout
	}
	s.runFor(time.Second)
	write := s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout})
	s.runUntil("the write is answered", func() bool { return write.IsAnswered })
	s.requireExecuted(s.nodes[2].Submit(Command{Keys: write.Keys, IsRead: true, Timeout: shortTimeout}))
	s.requireConvergence()
}

// Site 2 does not learn the new epoch. It still has a lease, and closes that were made far in advance.
func TestRule22LocalReadFollowsUnknownWriteInNextEpoch(t *testing.T) {
	plan := buildDelegatePlan(3)
	for site := range plan.Scheme.Roles {
		plan.Scheme.Roles[site].Offset = longLease
	}
	plan.Scheme.Leases.Duration = longLease
	s := startLeasedScript(t, plan, 0)
	s.options.HasDeadlines, s.onFirstExecution = true, nil
	s.requireExecuted(s.submitRead(2))
	s.isolateSite(2)
	s.nodes[0].RequestSwitch(buildDelegatePlan(3))
	s.runFor(longLease / 2)
	write := s.nodes[0].Submit(Command{Keys: []Key{0}, Timeout: shortTimeout})
	s.runUntil("the write is answered", func() bool { return write.IsAnswered })
	s.requireExecuted(s.nodes[2].Submit(Command{Keys: write.Keys, IsRead: true, Timeout: shortTimeout}))
	s.requireConvergence()
}
