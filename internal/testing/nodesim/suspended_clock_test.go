//go:build linux

package nodesim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// rebootWithClockSkew sets the skew of all machines, and reboots those that are running.
func (p procedure) rebootWithClockSkew(clockSkew time.Duration) {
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
}

// requireWritesAfterRebootWithSuspendedPiece reboots all running nodes with clockSkew, while partition 0 waits for partition 1.
func (p procedure) requireWritesAfterRebootWithSuspendedPiece(clockSkew time.Duration) {
	time.Sleep(settlingDuration)
	p.blockKey("{b}", "MSET", "{b}", 1, "{a}", 1)
	p.rebootWithClockSkew(clockSkew)
	time.Sleep(time.Minute)
	keys := listKeysInSlots(8, slotmap.SlotCount/2-1)
	testutil.RequireNoError(p.t, p.checkWrites(keys))
	for _, stopped := range slices.DeleteFunc(p.ListMachines(), (*Machine).IsRunning) {
		stopped.Start()
	}
	time.Sleep(30 * time.Second)
	testutil.RequireNoError(p.t, p.checkWrites(keys))
	p.waitForReply(p.Sites[0][0], "OK", "MSET", "{b}", 2, "{a}", 2)
}

func TestSuspendedPieceBlocksNoOtherKeyAfterAReboot(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) { p.requireWritesAfterRebootWithSuspendedPiece(0) })
}

func TestSuspendedPieceBlocksNoOtherKeyAfterARebootWithLateClocks(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) { p.requireWritesAfterRebootWithSuspendedPiece(-time.Hour) })
}

// With max_clock_error, the protocol clocks start from the stored time bound, which is 45 s before the piece.
func TestSuspendedPieceBlocksNoOtherKeyAfterARebootWithLateClocksAndLocalReads(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		p.scenario.MaxClockError = time.Millisecond
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		time.Sleep(45 * time.Second)
		p.blockKey("{b}", "MSET", "{b}", 1, "{a}", 1)
		p.rebootWithClockSkew(-time.Hour)
		time.Sleep(15 * time.Second)
		testutil.RequireNoError(t, p.checkWrites(listKeysInSlots(8, slotmap.SlotCount/2-1)))
	})
}

// Partition 0 waits for partition 1, and runs a transaction with partition 2.
func TestSuspendedPieceBlocksNoOtherTransactionAfterARebootWithLateClocks(t *testing.T) {
	runBootstrappedProcedure(t, 3, len(partitionTags), func(_ *testing.T, p procedure) {
		time.Sleep(settlingDuration)
		p.blockKey(partitionTags[0], "MSET", partitionTags[0], 1, partitionTags[1], 1)
		p.rebootWithClockSkew(-time.Hour)
		time.Sleep(time.Minute)
		p.waitForReply(p.Sites[0][0], "OK", "MSET", listKeysInSlots(1, slotmap.SlotCount/3-1)[0], 1, partitionTags[2], 1)
	})
}
