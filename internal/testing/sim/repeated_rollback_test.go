package sim

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// Every site answers a write, and is then rolled back twice without a reboot. The first rollback replaces its proof, but not its acknowledgements.
func TestSealThatContradictsEverySiteHaltsThePartition(t *testing.T) {
	s := startScript(t, buildMajorityPlan(3), nil)
	s.options.AllowsDivergence = true
	var images []disk
	for _, node := range s.nodes {
		node.SaveDiskImage()
		images = append(images, *node.image)
	}
	for site := range s.GetSites().All() {
		s.requireExecuted(s.submitWrite(site))
	}
	for range 2 {
		for index, node := range s.nodes {
			node.image = &images[index]
			node.DamageDisk(Rollback)
		}
		s.runFor(2 * linkDelay)
		s.Heal(s.GetSites())
		s.requireRefusals(s.GetSites())
	}
	knownissue.ExpectFailure(t, func() error {
		if !s.nodes[0].GetStatus().IsHalted {
			return errors.New("site 0 refuses service without IsHalted; expected a halt that names the contradiction")
		}
		return nil
	})
}
