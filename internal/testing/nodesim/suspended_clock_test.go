//go:build linux

package nodesim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkWritesAfterRebootWithSuspendedPiece reboots all running nodes with clockSkew, while partition 0 waits for partition 1.
func (p procedure) checkWritesAfterRebootWithSuspendedPiece(clockSkew time.Duration) error {
	time.Sleep(settlingDuration)
	p.blockKey("{b}", "MSET", "{b}", 1, "{a}", 1)
	running := slices.DeleteFunc(p.ListMachines(), func(m *Machine) bool { return !m.IsRunning() })
	for _, m := range running {
		m.PowerOff()
	}
	for _, m := range p.ListMachines() {
		m.SetClockSkew(clockSkew)
	}
	for _, m := range running {
		m.Start()
	}
	time.Sleep(time.Minute)
	keys := listKeysInSlots(8, slotmap.SlotCount/2-1)
	err := p.checkWrites(keys)
	for _, stopped := range slices.DeleteFunc(p.ListMachines(), (*Machine).IsRunning) {
		stopped.Start()
	}
	time.Sleep(30 * time.Second)
	testutil.RequireNoError(p.t, p.checkWrites(keys))
	return err
}

func TestSuspendedPieceBlocksNoOtherKeyAfterAReboot(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkWritesAfterRebootWithSuspendedPiece(0))
	})
}

func TestSuspendedPieceBlocksNoOtherKeyAfterARebootWithLateClocks(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkWritesAfterRebootWithSuspendedPiece(-time.Hour) })
	})
}
