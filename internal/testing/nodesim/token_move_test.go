//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// After the reboot, the token clock of the partition without the payment follows the wrong time.
func TestResizeAfterRebootWithClocksAheadKeepsLongToken(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	for _, tag := range storedKeys {
		t.Run("slot of "+tag, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				m, payment := p.Sites[0][0], []any{"ONCE", "payment", "DECRBY", "wallet{" + tag + "}", 2}
				p.requireFirstReply(m, "-2", payment...)
				p.scenario.TokenRetention = stepSettlingDuration
				rebootWithSkew(clockStep, p.ListMachines()...)
				// The source gets horizons. The destination gets no bound, so a moved token keeps its compact row.
				p.waitForReply(m, "1", "ONCE", "visit", "INCR", "visits{"+storedKeys[1]+"}")
				time.Sleep(2 * stepSettlingDuration)
				change := p.buildChange()
				change.Target.PartitionCount = 1
				_, err := change.Run(t.Context())
				testutil.RequireNoError(t, err)
				time.Sleep(3 * stepSettlingDuration)
				p.requireStoredKeys(m)
				testutil.RequireNoError(t, p.checkReply("-2", "-4", payment...))
			})
		})
	}
}
