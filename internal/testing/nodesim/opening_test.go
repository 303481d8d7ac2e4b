//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// longOpenDuration exceeds every wait of a test's steps.
const longOpenDuration = readinessTimeout + 2*ReplyLimit

func TestOpeningNodeFollowsMembership(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		opening := p.Sites[1][0]
		opening.Kill()
		for _, added := range []*Machine{p.AddMachine(0), p.AddMachine(1), p.AddMachine(2)} {
			added.Start()
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		opening.SetStoreOpenDuration(longOpenDuration)
		opening.Start()
		p.requireStoredKeys(opening)

		p.Sites[2][0].Kill() // The first partition now needs the log of the opening node.
		time.Sleep(longOpenDuration)
		p.requireStoredKeys(opening)
	})
}

func TestOpeningNodeIsReplaced(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("add node")
		old.Kill()
		old.SetStoreOpenDuration(readinessTimeout / 2)
		old.Start()
		p.runThroughStep(p.buildChange(old), "fence")
		restartEmpty(p.Sites[1][0])
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		p.requireStoredKeys(successor)
	})
}

func TestOpeningNodeThatHangsIsReplaced(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("add node")
		old.Kill()
		old.SetStoreOpenDuration(2 * time.Minute)
		old.Start()
		change := p.buildChange(old)
		change.Timeout = time.Minute
		_, err := change.Run(t.Context())
		testutil.RequireNoError(t, err)
		p.requireStoredKeys(successor)
	})
}

func TestOpeningNodeDrainsAtOnce(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		opening := p.Sites[1][0]
		opening.Kill()
		opening.SetStoreOpenDuration(longOpenDuration)
		opening.Start()
		p.requireStoredKeys(opening)
		opening.process.requestStop()
		p.waitForReply(opening, "dial tcp", "GET", storedKeys[0])
		opening.Stop()
	})
}
