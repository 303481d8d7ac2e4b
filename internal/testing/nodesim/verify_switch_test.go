//go:build linux

package nodesim

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// On short links, all attempts of a comparison fit between the end of a sealed epoch and the next published status.
func TestVerifySucceedsDuringEpochSwitch(t *testing.T) {
	runProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		const restartCount, requestCount, requestInterval = 12, 40, 10 * time.Millisecond
		p.ChangeLinks(func(int, int) bool { return true }, func(condition *simnet.Condition) { condition.Delay = localDelay })
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		client, restarted := p.Sites[1][0].GetAdminClient(), p.Sites[2][0]
		for restartIndex := range restartCount {
			time.Sleep(time.Duration(restartIndex) * requestInterval) // This varies the age of the published status.
			restarted.Kill()
			var group errgroup.Group
			for range requestCount {
				group.Go(func() error {
					verification, err := client.Verify(t.Context())
					return errors.Join(err, verification.Check())
				})
				group.Go(func() error { p.runCommand(p.Sites[1][0], "INCR", "counter"); return nil }) // Writes make checkpoints frequent.
				time.Sleep(requestInterval)
			}
			testutil.RequireNoError(t, group.Wait())
			restarted.Start()
			testutil.RequireNoError(t, WaitUntilReady(t.Context(), restarted))
		}
	})
}
