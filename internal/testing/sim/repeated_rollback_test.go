package sim

import "testing"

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
	for range 2 {
		for site, node := range s.nodes {
			if !node.GetStatus().IsHalted {
				t.Errorf("site %d refuses service without IsHalted; expected a halt that names the contradiction", site)
			}
		}
		s.applyToNodes(s.GetSites(), (*Node).PowerOff) // That discards the acknowledgements, but not the halt.
		s.Heal(s.GetSites())
		s.requireRefusals(s.GetSites())
	}
}
