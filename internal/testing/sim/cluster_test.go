package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startWithWrite returns a cluster of three sites that have all executed one write on keys 0 and 1.
func startWithWrite(t *testing.T) *Cluster {
	t.Helper()
	c := NewCluster(Options{RoundTrips: GetRingRoundTrips(3), Limits: replica.NewLimits(10 * time.Millisecond), KeyCount: 2})
	testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, 3, c.GetSites())))
	write := c.GetNode(0).Submit(Command{Keys: []Key{0, 1}})
	testutil.RequireNoError(t, c.RunUntil("the write is acknowledged", time.Second, write.IsAcknowledged))
	testutil.RequireNoError(t, c.RunFor(time.Second))
	return c
}

func TestWriteSurvivesWipeOfItsOrigin(t *testing.T) {
	c := startWithWrite(t)
	c.GetNode(0).DamageDisk(Wipe)
	if c.GetNode(1).IsDiskFaultTolerated() {
		t.Error("a second wipe among three sites is tolerated")
	}
	c.Heal(c.GetSites())
	testutil.RequireNoError(t, c.RunUntil("site 0 recovers", 10*time.Second, func() bool { return c.GetDamagedSites() == 0 }))
	read := c.GetNode(0).Submit(Command{Keys: []Key{0}, IsRead: true})
	testutil.RequireNoError(t, c.RunUntil("the read is answered", time.Second, read.IsAcknowledged))
	if read.Lengths[0] != 1 {
		t.Errorf("the read sees %d writes; expected 1", read.Lengths[0])
	}
}

func TestMinorityMakesNoProgress(t *testing.T) {
	c := startWithWrite(t)
	minority := knowledge.NewSiteSet(0)
	c.Heal(minority)
	if err := c.CheckConvergence(minority, time.Second); !errors.Is(err, ErrTimeout) {
		t.Errorf("CheckConvergence of a minority returns %v; expected ErrTimeout", err)
	}
}

func TestCheckerDetectsViolations(t *testing.T) {
	answerRead := func(m *machine, lengths ...byte) {
		read := &Operation{Command: Command{Keys: []Key{0, 1}, IsRead: true}, node: m.node}
		m.history.addOperation(read)
		read.minLengths[1] = 0 // As if the read had started before the write took effect on key 1.
		read.recordAnswer(replica.Result{Reply: lengths})
	}
	for expected, violate := range map[string]func(*machine, *Operation){
		"is stale":                  func(m *machine, _ *Operation) { answerRead(m, 0, 0) },
		"on key 0 but not on key 1": func(m *machine, _ *Operation) { answerRead(m, 1, 0) },
		"lacks operation 0":         func(m *machine, _ *Operation) { m.lengths[1] = 0 },
		"is answered twice":         func(_ *machine, write *Operation) { write.recordAnswer(write.Result) },
		"after 1 writes on key 0":   func(m *machine, write *Operation) { m.history.checkWrite(m, write, write.position, write.Keys) },
		"is refused after it took effect": func(_ *machine, write *Operation) {
			write.IsAnswered = false
			write.recordAnswer(replica.Result{Outcome: replica.OutcomeNoQuorum})
		},
	} {
		t.Run(expected, func(t *testing.T) {
			c := startWithWrite(t)
			violate(c.GetNode(1).machine, c.history.operations[0])
			if err := c.RunFor(time.Second); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v; expected one that contains %q", err, expected)
			}
		})
	}
}
