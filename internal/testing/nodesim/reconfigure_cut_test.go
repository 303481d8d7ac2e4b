//go:build linux

package nodesim

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReconfigurationLeavesNodeThatCannotReachSuccessor(t *testing.T) {
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		lost, successor := p.Sites[1][0], p.AddMachine(1)
		p.ChangeLinks(func(from, to int) bool { return from+to == 1 }, func(link *simnet.Condition) { link.IsCut = true })
		lost.Kill()
		successor.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), lost))
	})
}
