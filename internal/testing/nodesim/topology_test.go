//go:build linux

package nodesim

import (
	"strings"
	"testing"
	"time"
)

func TestFirstTopologyOfLargeSiteOmitsDeadNode(t *testing.T) {
	const nodesPerSite = 17 // The links inside a site open on demand.
	runBootstrappedProcedure(t, 3, nodesPerSite, func(t *testing.T, p procedure) {
		time.Sleep(15 * time.Second) // Unused links close.
		dead, running := p.Sites[0][nodesPerSite-1], p.Sites[0][:nodesPerSite-1]
		dead.PowerOff()
		time.Sleep(2 * time.Second)
		for _, m := range running {
			topology := p.runCommand(m, "CLUSTER", "NODES")
			if strings.Contains(topology, dead.ClientAddress) || strings.Count(topology, "\n") != len(running) {
				t.Fatalf("%s shows\n%sexpected all nodes of its site but %s", m.Name, topology, dead.ClientAddress)
			}
		}
	})
}
