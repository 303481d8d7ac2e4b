package sim

import (
	"errors"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// firstFaultyFoundingSeed starts the second half of each range of firstDoubleRollbackSeed seeds. Its faults begin before
// the founding, and its replicas rewrite their logs.
const firstFaultyFoundingSeed = firstDoubleRollbackSeed / 2

func (s *scenario) hasFaultyFounding() bool {
	return s.options.Seed%firstDoubleRollbackSeed >= firstFaultyFoundingSeed
}

// attemptFounding is one run of init. It reports whether site 0 has created the first epoch.
func (c *Cluster) attemptFounding(plan replica.Plan) (isCreated bool) {
	founder := c.nodes[0]
	founder.deliverInput(func() {
		err := founder.replica.Found(plan)
		if isCreated = err == nil; isCreated {
			c.recordEvent("Foundings")
			clear(c.configurations) // An earlier founding was lost. A replica that still adopts it contradicts this one.
		} else if !errors.Is(err, replica.ErrNotReady) && !errors.Is(err, replica.ErrFounded) {
			c.failOnError(err)
		}
	})
	return isCreated
}

// startFoundings repeats init until it succeeds, and injects a fault soon after each founding.
func (s *scenario) startFoundings(plan replica.Plan) {
	s.repeatAction(pollInterval, func() {
		if s.isFounded = s.isFounded || s.nodes[0].GetStatus().IsFounded; s.isFounded || !s.attemptFounding(plan) {
			return
		}
		s.scheduleUnlessHealed(s.drawDuration(drawMilliseconds(s.random, 10, 100, 300)), func() {
			n := drawElement(s.random, s.nodes[0], s.drawNode())
			if s.recordEvent("InterruptedFoundings", n.site); s.drawBool(0.3) {
				s.applyDiskFault(n, Wipe)
			} else {
				s.injectCoordinatorFault(n)
			}
		})
	})
}

// finishFounding repeats init on healed sites until it succeeds.
func (s *scenario) finishFounding(plan replica.Plan) error {
	s.Heal(s.GetSites())
	return s.pollUntil("every site has the first epoch", s.GetSites(), func() bool {
		s.attemptFounding(plan)
		return s.nodes[0].GetStatus().IsFounded
	})
}
