package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func (n *testNode) submitGlobalRequest(payload string) {
	n.Submit(n.getClock(), Request{Keys: []order.KeyHash{order.GlobalKey}, Payload: []byte(payload), Done: func(Result) {}})
}

// exchangeWithoutLink runs a few rounds in which nothing reaches receiver, so that no proposal that needs its
// acceptance is decided. Its closes still reach the others.
func exchangeWithoutLink(receiver *testNode, others ...*testNode) {
	for range 4 {
		for _, n := range append(others, receiver) {
			n.sendTo(others...)
		}
	}
}

func TestRule17GlobalProposalWaitsForEarlierOnes(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false, 0b101))
	a.submitRequest("x")
	a.sendTo(b)
	b.submitGlobalRequest("g")
	exchangeWithoutLink(c, a, b)
	global := b.scheduler.FindGlobalProposal()
	requireCondition(t, global != nil && b.scheduler.IsExecutable(global.getItem()), "the global proposal is committed, below the frontier and pending")
	exchangeMessages(a, b, c)
	b.requireValue("xg")
}

func TestRule17OnlyDelayedProposalWaitsForGlobalOne(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false, 0b101))
	a.submitGlobalRequest("g")
	a.sendTo(b)
	b.submitRequest("x")
	exchangeWithoutLink(c, a, b)
	b.requireValue("x")

	a.network.timestamp = a.network.timestamp.Add(order.GlobalDelay)
	b.submitRequest("y")
	exchangeWithoutLink(c, a, b)
	b.requireValue("x")
	exchangeMessages(a, b, c)
	b.requireValue("xgy")
}

func TestRule17EarlyVotesDoNotExcludeGlobalProposal(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(true))
	a.submitGlobalRequest("g")
	a.sendTo()
	a.network.timestamp = a.network.timestamp.Add(order.GlobalDelay)
	c.submitRequest("y")
	exchangeMessages(b, c)
	queue := c.scheduler.GetQueue(1)
	requireCondition(t, len(queue) == 1, "y is pending")
	pending := c.scheduler.GetProposal(queue[0].Entry)
	requireCondition(t, pending.state == stateCommitted && pending.isClearedByEarlyVotes(), "y is committed, with enough early votes")
	exchangeMessages(a, b, c)
	c.requireValue("gy")
}
