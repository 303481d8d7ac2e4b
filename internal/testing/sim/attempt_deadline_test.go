package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// requireNoLateEffect starts a write at site shortly before its deadline, and one at laterSite after its answer.
func (s script) requireNoLateEffect(site, laterSite knowledge.Site) {
	s.t.Helper()
	write := s.nodes[site].Submit(Command{Keys: []Key{0}, Timeout: linkDelay})
	s.runUntil("the write has timed out", func() bool { return write.IsAnswered })
	later := s.submitWrite(laterSite)
	s.requireExecuted(later)
	if s.requireConvergence(); later.position.IsBefore(write.position) {
		s.t.Errorf("%v has taken effect after a write that followed its outcome %d", write, write.Result.Outcome)
	}
}

func TestRule7DelegateVoidsWriteAfterItsDeadline(t *testing.T) {
	plan := buildFullPreset(synthesis.Leader, 3)
	s := startScript(t, plan, nil)
	delegate := plan.Scheme.Roles[0].Origin
	distant := (delegate + 1) % 3
	s.GetLink(distant, delegate).Delay = 5 * linkDelay
	s.runFor(time.Second)
	s.requireNoLateEffect(distant, delegate)
}

func TestRule7NoAttemptHasTimestampBeyondItsDeadline(t *testing.T) {
	plan := buildMajorityPlan(3)
	plan.Scheme.Roles[0].Offset = 5 * linkDelay
	startScript(t, plan, nil).requireNoLateEffect(0, 1)
}
