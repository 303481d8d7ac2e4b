//go:build linux

package nodesim

import (
	"testing"
	"time"
)

func TestRebootWithClocksAheadRepeatsNoToken(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		p.requireFirstReply(p.Sites[0][0], "-2", "ONCE", "payment", "DECRBY", "wallet", 2)
		rebootWithSkew(clockStep, p.ListMachines()...)
		for range 2 { // The holdovers outlast the second start.
			p.requireStoredKeys(p.Sites[1][0])
			p.requireFirstReply(p.Sites[1][0], "[committed -2]", "RESOLVE", "wallet", "payment", 60)
			p.requireFirstReply(p.Sites[1][0], "-2", "ONCE", "payment", "DECRBY", "wallet", 2)
			for _, m := range p.ListMachines() {
				m.Kill()
			}
			time.Sleep(time.Second)
			startMachines(p.ListMachines()...)
		}
	})
}
