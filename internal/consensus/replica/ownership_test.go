package replica

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

var (
	claimedSlots = slotmap.Table{{Version: 1}}
	fencedSlots  = slotmap.Table{{Owner: 1, Version: 2}}
)

// startFence returns nodes that all know an epoch 2 which fences claimedSlots, and none of which proposes in it yet.
func startFence(t *testing.T) (a, b, c *testNode) {
	plan := buildTestPlan(false)
	plan.Ownership = &slotmap.Ownership{Table: claimedSlots}
	a, b, c = startNodes(t, plan)
	next := a.buildNextConfiguration()
	next.Ownership, next.SwitchTime = &slotmap.Ownership{Table: fencedSlots}, order.MaxTimestamp
	for _, n := range []*testNode{a, b, c} {
		n.addConfiguration(next)
	}
	exchangeMessages(a, b, c)
	return a, b, c
}

func (n *testNode) submitClaimed(payload string) *Result {
	result := &Result{Outcome: OutcomeUnknown}
	n.Submit(n.getClock(), Request{
		IsRead: payload == "", Keys: []order.KeyHash{1}, Payload: []byte(payload), Claims: claimedSlots, Done: func(answer Result) { *result = answer },
	})
	return result
}

func TestRule11BarrierRevealsFence(t *testing.T) {
	a, b, _ := startFence(t)
	before := a.submitClaimed("")
	a.sendTo(b)
	b.sendTo(a)
	requireCondition(t, before.Outcome == OutcomeExecuted, "a read is served until a replier has switched")

	b.epochs.issuing = 2
	after := a.submitClaimed("")
	a.sendTo(b)
	b.sendTo(a)
	requireCondition(t, after.Outcome == OutcomeMoved && a.epochs.issuing == 1, "a read is refused at a replica that has not switched")
	requireCondition(t, a.submitClaimed("x").Outcome == OutcomeMoved, "a later write is refused too")
}

// A seal can finish the old epoch at a replica before it hears that the others have switched.
func TestRule11FenceIsSettledOnlyWhenMajorityHasSwitchedAndRowsAreFinal(t *testing.T) {
	a, b, _ := startFence(t)
	isSettled := func() bool { return a.SettleOwnership().Table.Supersedes(claimedSlots) }
	unfinished := a.positions.stable
	a.epochs.issuing, a.peers[b.site].header.issuingEpoch = 2, 2
	requireCondition(t, !isSettled(), "the fence is not settled while epoch 1 is unfinished")
	a.positions.raiseFrontier(a.epochs.getEpoch(1).getEnd())
	a.positions.stable, a.peers[b.site].header.issuingEpoch = a.epochs.getEpoch(1).getEnd(), 1
	requireCondition(t, !isSettled(), "the fence is not settled while only one site has switched")
	a.peers[b.site].header.issuingEpoch = 2
	requireCondition(t, isSettled() && unfinished.IsBefore(a.state.checkpoint.Position), "the fence is settled, with a checkpoint")
}

// startSuccessor starts an empty replica of the site of replaced, which keeps running.
func startSuccessor(replaced *testNode) *testNode {
	successor := &testNode{network: replaced.network}
	successor.startReplica(replaced.site)
	return successor
}

// startReplacedNodes returns a replaced incarnation a that does not know of its replacement, and the current
// members b and c. Only c and the successor of a hold the executed write x.
func startReplacedNodes(t *testing.T) (a, b, c *testNode) {
	a, b, c = startNodes(t, buildTestPlan(false))
	successor := startSuccessor(a)
	for range 100 {
		if exchangeMessages(successor, b, c); successor.IsServing() {
			break
		}
		passCloseDeadline(successor, b, c)
		successor.makeDurable()
	}
	requireCondition(t, successor.IsServing(), "the successor votes")
	executeWithPeer(c, successor, "x")
	return a, b, c
}

// executeWithPeer has origin execute its first write, of value, with the messages of peer alone.
func executeWithPeer(origin, peer *testNode, value string) {
	origin.submitRequest(value)
	exchangeMessages(peer, origin)
	passCloseDeadline(peer, origin)
	origin.requireValue(value)
}

func TestRule6ReplyOfReplacedIncarnationDoesNotCount(t *testing.T) {
	a, b, c := startReplacedNodes(t)
	b.dropMessagesTo(a)
	read := b.submitRequest("")
	exchangeMessages(a, b)
	requireCondition(t, read.Reply == nil, "the read waits for a current member")
	exchangeMessages(b, c)
	requireCondition(t, string(read.Reply) == "x", "the read returns x")
}

// A replaced incarnation stops answering barriers once it learns of its replacement. This one has not.
func TestRule6ReplyFromBeforeReplacementDoesNotCount(t *testing.T) {
	a, b, _ := startReplacedNodes(t)
	read := b.submitRequest("")
	b.sendTo()
	requireCondition(t, a.getBarrierEpoch() != 0, "the replaced incarnation answers barriers")
	b.peers[a.site].header = a.buildHeader()
	b.addBarrierReply(a.site, b.reads.lastBarrier, a.getBarrierEpoch(), a.collectProgressReports())
	b.sendTo()
	requireCondition(t, read.Reply == nil, "the read waits for a current member")
}

// Until site b knows that site 0 has a new incarnation, b and the old one are a majority for a barrier.
func TestRule6SuccessorVotesOnlyOnceOtherMembersKnowIt(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	successor := startSuccessor(a)
	exchangeMessages(successor, c)
	c.addConfiguration(c.buildNextConfiguration())
	exchangeMessages(successor, c)
	c.peers[successor.site].header.isReady = true
	requireCondition(t, !c.planMembership().live.Has(successor.site), "the successor is not made a voter")
	c.peers[b.site].header.latestEpoch = c.epochs.getLatestNumber()
	requireCondition(t, c.planMembership().live.Has(successor.site), "the successor is made a voter")
	requireCondition(t, c.buildNextConfiguration().JoiningMembers == 0, "a voter is no novice")
}

// The reader would otherwise count replies by the members of an epoch that the replier knows to be outdated.
func TestRule6ReplyCountsOnlyOnceItsEpochIsKnown(t *testing.T) {
	a, b, _ := startNodes(t, buildTestPlan(false))
	a.submitRequest("")
	a.sendTo()
	a.peers[b.site].header.latestEpoch = 2
	a.addBarrierReply(b.site, a.reads.lastBarrier, 1, b.collectProgressReports())
	requireCondition(t, a.getRepliers(a.reads.barriers[0]).Count() == 1, "only the reader's own reply counts")
}

// Only the replaced incarnation and site c hold x, so the successor's progress reports are no evidence of epoch 1.
func TestRule6ReplyOfSuccessorCoversNoEarlierEpoch(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	c.submitRequest("x")
	passCloseDeadline(a, c)
	passCloseDeadline(a, c)
	c.requireValue("x")
	successor := startSuccessor(a)
	exchangeMessages(successor, b)
	b.addConfiguration(b.buildNextConfiguration())
	read := b.submitRequest("")
	exchangeMessages(successor, b)
	requireCondition(t, read.Reply == nil && b.getRepliers(b.reads.barriers[0]).Has(successor.site), "the successor's reply counts, and the read waits for x")
}

// A node runs with an empty disk for a while, and then with its original disk again.
func TestRule6ReturningIncarnationCoversNoEpochOfItsReplacement(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	for _, member := range []Member{{Incarnation: 1 << 40, Boot: 1 << 41}, a.identity.member} {
		next := *a.epochs.getLatest().configuration
		next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members)
		next.Members[a.site] = member
		a.addConfiguration(&next)
	}
	joinPosition, _ := a.getJoinPosition()
	requireCondition(t, joinPosition.Epoch == 3, "the durable store must cover the epochs before 3")
	requireCondition(t, a.getBarrierEpoch() == 3, "a reader must finish the epochs before 3")
}
