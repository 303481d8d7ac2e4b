//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Site 2 catches up on partition 0, but suspends a transaction whose other input is lost. Its checkpoints keep advancing.
func TestSalvagePrefersReplicaWithoutSuspendedProposals(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		p.stopLastSite()
		p.incrementCounters(p.Sites[0][0], 1)
		time.Sleep(2 * storeFlushDuration) // The replicas drop the inputs of finished pieces from memory.
		restartEmpty(p.Sites[0][1], p.Sites[1][1])
		for _, m := range p.Sites[2] {
			m.Start()
		}
		findSurvivor := func() admin.Survivor {
			survivors, err := p.Sites[2][0].GetAdminClient().FindSurvivors(t.Context())
			testutil.RequireNoError(t, err)
			return survivors[0]
		}
		time.Sleep(3 * time.Second)
		for range 20 { // The replica with the latest checkpoint varies.
			if survivor := findSurvivor(); survivor.Extent.SuspendedCount > 0 {
				t.Fatalf("the survivor is %+v; expected one without suspended proposals", survivor)
			}
			time.Sleep(50 * time.Millisecond)
		}
		// With these replicas stopped, the one at site 2 is the only candidate.
		p.Sites[0][0].Kill()
		p.Sites[1][0].Kill()
		if survivor := findSurvivor(); survivor.Extent.SuspendedCount == 0 {
			t.Fatalf("the only replica is %+v; expected suspended proposals", survivor)
		}
	})
}
