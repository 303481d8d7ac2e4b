package replica

import (
	"slices"
	"testing"
)

// startDiskCopy starts a replica on another machine from a copy of the disk of original, which is paused and later resumes.
func startDiskCopy(original *testNode) *testNode {
	copied := &testNode{network: original.network, records: slices.Clone(original.records)}
	copied.startReplica(original.site)
	return copied
}

// executeWithDiskCopy has c and a copy of a execute x in an epoch that names the copy. Site b has only frozen epoch 1.
func executeWithDiskCopy(t *testing.T) (a, b, c *testNode) {
	a, b, c = startNodes(t, buildTestPlan(false))
	copied := startDiskCopy(a)
	exchangeMessages(copied, c)
	requireCondition(t, hasPromised(c, b), "site b freezes epoch 1")
	next := *c.epochs.getLatest().configuration
	next.Epoch, next.Members = 2, []Member{copied.identity.member, b.identity.member, c.identity.member}
	for _, n := range []*testNode{copied, c} {
		n.addSeal(n.epochs.getEpoch(1), &seal{epoch: 1})
		n.addConfiguration(&next)
	}
	executeWithPeer(c, copied, "x")
	return a, b, c
}

func TestRule6ReadAfterDiskCopyIsNotStale(t *testing.T) {
	for name, knowsSuccessor := range map[string]bool{"the reader knows the copy's epoch": true, "the reader is only frozen": false} {
		t.Run(name, func(t *testing.T) {
			a, b, c := executeWithDiskCopy(t)
			if knowsSuccessor {
				b.addConfiguration(c.epochs.getLatest().configuration)
				b.sendTo()
				b.dropMessagesTo(a)
			}
			read := b.submitRequest("")
			b.sendTo(a)
			a.sendTo(b)
			if read.Reply != nil {
				t.Fatalf("the read returns %q with the reply of the superseded boot; expected it to wait for x", read.Reply)
			}
			exchangeMessages(b, c)
			passCloseDeadline(b, c)
			c.startBallot(c.epochs.getEpoch(2), topicSeal)
			exchangeMessages(b, c)
			requireCondition(t, string(read.Reply) == "x", "the read returns x")
		})
	}
}

// The original of site b has not switched, and still answers barriers.
func TestRule11DiskCopyDoesNotSettleFence(t *testing.T) {
	a, b, _ := startFence(t)
	a.positions.raiseFrontier(a.epochs.getEpoch(1).getEnd())
	a.positions.stable, a.epochs.issuing = a.epochs.getEpoch(1).getEnd(), 2
	a.peers[b.site].header = header{member: startDiskCopy(b).identity.member, issuingEpoch: 2}
	requireCondition(t, !a.SettleOwnership().Table.Supersedes(claimedSlots), "the fence is not settled")
}
