package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// Two pauses enter the delegate's stall tail, and the last one the transits of the messages that waited through it.
func TestPieceAfterPausesOfAllReplicasDelaysNoOtherWrite(t *testing.T) {
	const pauseDuration, latencyLimit = time.Second, 600 * time.Millisecond
	var distant knowledge.Site
	p := startPartitionPair(t, func(_ *replica.Limits, plan *replica.Plan) {
		plan.Scheme = buildFullPreset(synthesis.Leader, 3).Scheme
		distant = (plan.Scheme.Roles[0].Origin + 1) % 3
	})
	for range 2 {
		for _, n := range p.own.nodes {
			n.Pause()
		}
		p.runFor(pauseDuration)
		for _, n := range p.own.nodes {
			n.Resume()
		}
		p.runFor(pauseDuration * 3 / 5)
	}
	piece := p.submitTransfer(distant)
	p.runFor(50 * time.Millisecond)
	p.requireOutcome(p.own.nodes[distant].Submit(Command{Keys: []Key{1}}), replica.OutcomeExecuted, latencyLimit)
	p.requireOutcome(piece, replica.OutcomeExecuted, latencyLimit)
}
