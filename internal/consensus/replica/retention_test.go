package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestTruncationPositionFollowsThePositionOfASnapshotTransfer(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for a.links.connected.Has(c.site) {
		exchangeMessages(a, b)
	}
	receiver := &a.peers[c.site].header
	receiver.isBelowTruncationPosition, receiver.durable = true, order.Position{}
	for range 3 {
		receiver.snapshot = a.positions.stable
		a.submitRequest("x")
		passCloseDeadline(a, b)
		a.makeDurable()
		b.makeDurable()
		exchangeMessages(a, b)
		requireCondition(t, receiver.snapshot.IsBefore(a.positions.durable) && a.chooseTruncationPosition() == receiver.snapshot, "the log is kept exactly above the snapshot")
	}
	receiver.isBelowTruncationPosition, receiver.durable, receiver.snapshot = false, receiver.snapshot, order.Position{}
	requireCondition(t, a.chooseTruncationPosition() == receiver.durable, "after the installation, the log is kept above the receiver's durable position")
}

func TestSilentSnapshotReceiverKeepsItsLog(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for a.links.connected.Has(c.site) {
		exchangeMessages(a, b)
	}
	a.peers[c.site].header.isBelowTruncationPosition, a.peers[c.site].header.durable = true, order.Position{}
	snapshotPosition := a.positions.stable
	a.submitRequest("x")
	passCloseDeadline(a, b)
	a.makeDurable()
	b.makeDurable()
	exchangeMessages(a, b)
	requireCondition(t, snapshotPosition.IsBefore(a.positions.durable) && snapshotPosition.IsBefore(b.positions.durable), "a majority is durable beyond the snapshot")
	requireCondition(t, !snapshotPosition.IsBefore(a.positions.truncationPosition), "the log still continues the snapshot")
}

func TestReadinessOfASnapshotReceiverDiscardsNoLog(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.limits.RetainedBytes = 1
	a.submitRequest("x")
	passCloseDeadline(a, b, c)
	receiver, installed := &a.peers[c.site], a.positions.truncationPosition
	a.positions.durable, a.peers[b.site].header.durable = a.positions.stable, a.positions.stable
	receiver.isRestoring, receiver.header.isReady, receiver.header.durable = true, true, installed
	requireCondition(t, installed.IsBefore(a.positions.durable) && a.chooseTruncationPosition() == installed, "the log is kept above the receiver's durable position")
	a.limits.RetainedBytes = a.epochs.retainedBytes
	requireCondition(t, a.chooseTruncationPosition() == installed && !receiver.isRestoring, "the ordinary bound applies once the log fits it")
}

func TestPastDecisionsAreBounded(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	for range maxPastDecisionsForAbsentSite + 1 {
		a.epochs.addPastDecision(&epoch{})
	}
	requireCondition(t, len(a.epochs.pastDecisions) == maxPastDecisionsForAbsentSite, "maxPastDecisionsForAbsentSite applies before a compaction")
	a.submitRequest("x")
	passCloseDeadline(a, b, c)
	a.makeDurable()
	b.makeDurable()
	c.makeDurable()
	passCloseDeadline(a, b, c)
	requireCondition(t, len(a.epochs.pastDecisions) == maxPastDecisions, "maxPastDecisions applies once every site has reached the floor")
}
