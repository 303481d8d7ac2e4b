package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (*logMachine) ListSlots([]byte) []uint16 { return []uint16{7} }

// submitSlotWide shares no key with submitRequest.
func (n *testNode) submitSlotWide(payload string) {
	n.submitOnKeys(false, payload, 9, order.GetSlotKey(7))
}

func TestEarlyVoteClosesOverSlotWideProposal(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(true, 0b011))
	a.submitSlotWide("y")
	a.sendTo()
	c.submitRequest("x")
	exchangeMessages(b, c)
	c.requireValue("x")

	exchangeMessages(a, c)
	e := a.epochs.getEpoch(1)
	blockers := e.streams[0].getProposal(1).findBlockers(e.collectKeyCloses(genesis))
	requireCondition(t, blockers.Has(b.site), "a census without site b counts it as a blocker of y")

	exchangeMessages(a, b)
	requireCondition(t, b.counters.Rejections == 1, "site b rejects y")
}

func TestReadWaitsForSlotWideProposal(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.submitSlotWide("x")
	b.sendTo(a, c)
	passCloseDeadline(b, c)
	b.dropMessagesTo(a)
	b.requireValue("x")

	read := a.submitRequest("")
	a.sendTo(b)
	b.sendTo(a)
	requireCondition(t, len(a.reads.barriers) == 0 && a.state.value == "", "the barrier is complete before x executes")
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "x", "the read returns x")
}

func TestReadOfSeveralKeysIsProposedAfterSlotWideChange(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	read := a.submitOnKeys(true, "", 1, 2)
	a.sendTo()
	b.submitSlotWide("x")
	commitWithoutSite(a, b, c)
	exchangeMessages(a, b, c)
	requireCondition(t, string(read.Reply) == "x" && read.AttemptCount == 1, "the read runs as a proposal")
}
