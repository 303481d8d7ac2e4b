//go:build linux

package nodesim

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestStoppedLogSurvivesPowerLossDuringItsTransfer(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		for _, isUndone := range []bool{false, true} {
			removed, kept := p.beginReplacement("fence")
			blockedWrites, request := &kept.disk.stoppedLogWrites, p.buildChange(removed).ReconfigurationRequest
			blockedWrites.Lock()
			var step sync.WaitGroup
			step.Go(func() {
				_ = p.Sites[0][0].GetAdminClient().Call(t.Context(), http.MethodPost, "/reconfigure", request, nil)
			})
			time.Sleep(8 * time.Second)
			kept.PowerOff()
			blockedWrites.Unlock()
			step.Wait()
			restartEmpty(p.Sites[1][0])
			kept.Start()
			if isUndone {
				removed, kept = kept, removed
			}
			testutil.RequireNoError(t, p.Reconfigure(t.Context(), removed))
			p.requireStoredKeys(kept)
		}
	})
}
