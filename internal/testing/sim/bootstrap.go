package sim

import (
	"errors"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// firstFaultyBootstrapSeed starts the second half of each range of firstDoubleRollbackSeed seeds. Its faults begin before
// the bootstrap, and its replicas rewrite their logs.
const firstFaultyBootstrapSeed = firstDoubleRollbackSeed / 2

func (s *scenario) hasFaultyBootstrap() bool {
	return s.options.Seed%firstDoubleRollbackSeed >= firstFaultyBootstrapSeed
}

// attemptBootstrap is one run of init. It reports whether site 0 has created the first epoch.
func (c *Cluster) attemptBootstrap(plan replica.Plan) (isCreated bool) {
	bootstrapMember := c.nodes[0]
	bootstrapMember.deliverInput(func() {
		err := bootstrapMember.replica.Bootstrap(plan)
		if isCreated = err == nil; isCreated {
			c.recordEvent("Foundings")
			clear(c.configurations) // An earlier bootstrap was lost. A replica that still adopts it contradicts this one.
		} else if !errors.Is(err, replica.ErrNotReady) && !errors.Is(err, replica.ErrBootstrapped) {
			c.failOnError(err)
		}
	})
	return isCreated
}

// startBootstraps repeats init until it succeeds, and injects a fault soon after each bootstrap.
func (s *scenario) startBootstraps(plan replica.Plan) {
	s.repeatAction(pollInterval, func() {
		if s.isBootstrapped = s.isBootstrapped || s.nodes[0].GetStatus().IsBootstrapped; s.isBootstrapped || !s.attemptBootstrap(plan) {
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

// finishBootstrap repeats init on healed sites until it succeeds.
func (s *scenario) finishBootstrap(plan replica.Plan) error {
	s.Heal(s.GetSites())
	return s.pollUntil("every site has the first epoch", s.GetSites(), func() bool {
		s.attemptBootstrap(plan)
		return s.nodes[0].GetStatus().IsBootstrapped
	})
}
