//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTrustDiskReportsStoppedReplica(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		time.Sleep(settlingDuration)
		p.requireError(old.GetAdminClient().TrustDisk(t.Context()), "partitions [0]")
		testutil.RequireNoError(t, p.Sites[0][0].GetAdminClient().TrustDisk(t.Context()))
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		testutil.RequireNoError(t, successor.GetAdminClient().TrustDisk(t.Context()))
	})
}

func TestTrustDiskCoversStoppedReplica(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		time.Sleep(settlingDuration)
		lost, replacement := p.Sites[1][0], p.AddMachine(1)
		lost.PowerOff()
		old.PowerOff()
		old.Start()
		replacement.Start()
		p.waitForSuccess(old.GetAdminClient().CheckHealth)
		time.Sleep(settlingDuration)
		t.Logf("TrustDisk returned %v", old.GetAdminClient().TrustDisk(t.Context()))
		change := p.buildChange(old, lost)
		change.AreDisksTrusted = true
		_, firstErr := change.Run(t.Context())

		testutil.RequireNoError(t, successor.GetAdminClient().TrustDisk(t.Context())) // the documented step
		_, err := change.Run(t.Context())
		testutil.RequireNoError(t, err)
		p.requireStoredKeys(successor)
		knownissue.ExpectFailure(t, func() error { return firstErr })
	})
}
