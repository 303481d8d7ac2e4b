//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTrustedMajorityResumesStoppedReplicaWithoutReplacingTheAbsentSite(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("drain and stop")
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines() {
			m.PowerOff()
		}
		for _, m := range p.ListMachines(0, 2) {
			p.startAndSettle(m)
			testutil.RequireNoError(t, m.GetAdminClient().TrustDisk(t.Context()))
		}
		change := p.buildChange(old)
		change.AreDisksTrusted, change.Timeout = true, 30*time.Second
		_, err := change.Run(t.Context())
		t.Logf("the change has ended with the error %v", err) // Its last steps may need the absent site.
		p.requireStoredKeys(successor)
	})
}
