//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const copyRefusal = "comes from a copy"

// copyFiles gives every file of a stopped machine a new identity, as a restore of its files does.
func (d *disk) copyFiles() { d.copyCount++ }

func TestTrustDiskRefusesCopyUntilItHasCaughtUp(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		first, second, third := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
		for _, m := range p.ListMachines() {
			m.PowerOff()
			m.disk.copyFiles()
		}
		first.Start()
		p.startAndSettle(second)
		time.Sleep(storeFlushDuration)
		p.requireError(first.GetAdminClient().TrustDisk(t.Context()), copyRefusal)

		p.startAndSettle(third) // All sites on copies need no operator.
		p.requireStoredKeys(third)
		time.Sleep(storeFlushDuration)
		for _, m := range p.ListMachines() {
			m.PowerOff()
		}
		for _, m := range []*Machine{first, second} {
			p.startAndSettle(m)
			testutil.RequireNoError(t, m.GetAdminClient().TrustDisk(t.Context()))
		}
		p.waitForReply(first, "OK", "SET", "seat", "sold")
	})
}

// The other acceptors are verified, so the copy has lost no vote. But one of them has lost its replica's log.
func TestCopyStaysRefusedWhileItsReplicaIsUnverified(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		copied, damaged := p.Sites[0][0], p.Sites[1][0]
		copied.PowerOff()
		copied.disk.copyFiles()
		damaged.Kill()
		testutil.RequireNoError(t, damaged.disk.RemoveAll(damaged.DataDirectory+"/wal"))
		damaged.Start()
		p.startAndSettle(copied)
		time.Sleep(storeFlushDuration)
		p.requireError(copied.GetAdminClient().TrustDisk(t.Context()), copyRefusal)
	})
}

func TestTrustDisksDoesNotCoverCopiedAcceptor(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		runChange, copied := p.forgetChosenMembership(), p.Sites[1][0]
		copied.Kill()
		copied.disk.copyFiles()
		p.startAndSettle(copied)
		p.requireError(runChange(true), `--trust-disks does not cover ["mumbai"]`)
	})
}

// The log matches its proof, so the replica serves. The membership file is from before the node's vote.
func TestCopyStaysRefusedWhileItMayHaveLostAVote(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		copied := p.Sites[1][0]
		p.Sites[0][0].Kill()
		copied.Kill()
		copied.disk.copyFiles()
		const laterFileDigest = 1
		_, err := copied.memory.OpenVote(copied.DataDirectory, laterFileDigest)
		testutil.RequireNoError(t, err)
		p.startAndSettle(copied)
		p.waitForReply(copied, "OK", "SET", "seat", "sold")
		time.Sleep(storeFlushDuration)
		p.requireError(copied.GetAdminClient().TrustDisk(t.Context()), copyRefusal)
	})
}

func TestCopiedLogIsRefusedAtItsNextNode(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("fence")
		time.Sleep(settlingDuration)
		old.PowerOff()
		old.disk.copyFiles()
		p.startAndSettle(old)
		p.interruptAfterLogTransfer(old, successor)
		for _, m := range []*Machine{old, successor} {
			p.requireError(m.GetAdminClient().TrustDisk(t.Context()), copyRefusal)
		}
	})
}
