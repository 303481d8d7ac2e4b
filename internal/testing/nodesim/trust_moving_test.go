//go:build linux

package nodesim

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startAndSettle starts m, and waits until it has opened its data and exchanged messages with its peers.
func (p procedure) startAndSettle(m *Machine) {
	p.t.Helper()
	m.Start()
	p.waitForSuccess(m.GetAdminClient().CheckHealth)
	time.Sleep(settlingDuration)
}

// interruptAfterLogTransfer leaves a fenced replica whose log is on both of its nodes.
func (p procedure) interruptAfterLogTransfer(old, successor *Machine) {
	coordinator, request := p.Sites[0][0], p.buildChange(old).ReconfigurationRequest
	successor.disk.stoppedLogWrites.Lock()
	var step sync.WaitGroup
	step.Go(func() {
		_ = coordinator.GetAdminClient().Call(p.t.Context(), http.MethodPost, "/reconfigure", request, nil)
	})
	time.Sleep(time.Second)
	coordinator.Kill()
	successor.disk.stoppedLogWrites.Unlock()
	step.Wait()
	p.startAndSettle(coordinator)
}

// replaceWithLostSite finishes the replacement of old, and replaces the node of the second site, which is down.
func (p procedure) replaceWithLostSite(old, successor *Machine) {
	p.t.Helper()
	p.AddMachine(1).Start()
	change := p.buildChange(old, p.Sites[1][0])
	change.AreDisksTrusted = true
	_, err := change.Run(p.t.Context())
	testutil.RequireNoError(p.t, err)
	p.requireStoredKeys(successor)
}

func TestTrustDiskCoversStoppedReplica(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		time.Sleep(settlingDuration)
		p.Sites[1][0].PowerOff()
		old.PowerOff()
		p.startAndSettle(old)
		testutil.RequireNoError(t, old.GetAdminClient().TrustDisk(t.Context()))
		old.Kill()
		p.startAndSettle(old)
		p.replaceWithLostSite(old, successor)
	})
}

func TestTrustDiskReportsLogThatWasAlreadySent(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		time.Sleep(settlingDuration)
		old.PowerOff()
		p.startAndSettle(old)
		p.interruptAfterLogTransfer(old, successor)
		p.Sites[1][0].PowerOff()
		p.requireError(old.GetAdminClient().TrustDisk(t.Context()), "already sent the logs of the partitions [0]")
		testutil.RequireNoError(t, successor.GetAdminClient().TrustDisk(t.Context()))
		p.replaceWithLostSite(old, successor)
	})
}
