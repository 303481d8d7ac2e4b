//go:build linux

package nodesim

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testutil"
)

func TestRemovedNodesConfirmFoundingToSuccessors(t *testing.T) {
	runFoundedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		p.Sites[4][0].Kill()
		for site := 1; site <= 3; site++ {
			defer p.Sites[site][0].Kill()
			p.Sites[site] = []*Machine{p.AddMachine(site)}
		}
		for site := 1; site <= 3; site++ {
			p.Sites[site][0].Start() // Its file lists one running member.
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
	})
}
