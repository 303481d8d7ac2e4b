package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// clientTimeout exceeds maxSwitchDelay and deadlineMargin, so a write may start before the previous epoch has ended.
const clientTimeout = 2 * time.Second

// submitClientRequest is submitRequest with a router's deadline.
func (n *testNode) submitClientRequest(payload string) *Result {
	result := &Result{}
	n.Submit(n.getClock(), Request{
		IsRead: payload == "", Keys: []order.KeyHash{1}, Payload: []byte(payload), Deadline: n.monotonic + clientTimeout,
		Done: func(answer Result) { *result = answer },
	})
	return result
}

// passClientTimeout advances the protocol clocks to the time at which a router has answered -UNKNOWN.
func (n *testNetwork) passClientTimeout() { n.timestamp = n.timestamp.Add(clientTimeout) }

// switchEpoch makes only nodes learn and use a successor epoch.
func switchEpoch(nodes ...*testNode) {
	next := nodes[0].buildNextConfiguration()
	next.SwitchTime = 0
	for _, n := range nodes {
		n.addConfiguration(next)
	}
	exchangeMessages(nodes...)
}

func buildDelegateTestPlan() Plan {
	plan := buildTestPlan(false)
	for site := range plan.Scheme.Roles {
		plan.Scheme.Roles[site] = plan.Scheme.Roles[0]
	}
	return plan
}

// Site b has yet to learn epoch 2. It issues y in epoch 1, or forwards it to a, which knows both.
func TestRule22TimedOutWritePrecedesLaterWriteInEarlierEpoch(t *testing.T) {
	for name, plan := range map[string]Plan{"origin": buildTestPlan(false), "delegate": buildDelegateTestPlan()} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, plan)
			switchEpoch(a, c)
			a.submitClientRequest("x")
			a.sendTo()
			a.network.passClientTimeout()
			b.submitRequest("y")
			b.sendTo(a)
			for range 3 {
				exchangeMessages(a, b, c)
			}
			if value := b.state.value; !strings.HasSuffix(value, "y") {
				t.Errorf("site 1 has executed %q; expected y to be last", value)
			}
		})
	}
}

// Only a, the delegate, knows epoch 2. The closes of b and c exclude its streams of epoch 1.
func TestRule22ReadFollowsTimedOutWriteInUnknownEpoch(t *testing.T) {
	plan := buildDelegateTestPlan()
	plan.Scheme.CloseSlack = 0
	a, b, c := startNodes(t, plan)
	switchEpoch(a)
	a.submitClientRequest("x")
	a.sendTo()
	a.network.passClientTimeout()
	read := b.submitClientRequest("")
	exchangeMessages(b, c)
	requireCondition(t, read.Reply != nil && len(read.Reply) == 0, "the read is answered without x")
	for range 3 {
		exchangeMessages(a, b, c)
	}
	b.requireValue("")
}

// A piece of epoch 1 has a timestamp after the deadline of a write in epoch 2.
func TestRule22WriteWaitsForLaterPieceOfEarlierEpoch(t *testing.T) {
	for name, addPiece := range map[string]func(a *testNode, piece proposal){
		"pending": func(a *testNode, piece proposal) {
			a.positions.stable = genesis
			a.epochs.appendProposal(a.epochs.getEpoch(1).getStream(1, mainLane), &piece, 0)
		},
		"suspended": func(a *testNode, piece proposal) {
			a.addSuspendedProposal(&suspendedProposal{proposal: piece, id: proposalID{epoch: 1, sequence: 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(false))
			switchEpoch(a, b, c)
			requireCondition(t, a.epochs.minDeadline == 0, "a write needs no minimum deadline after epoch 1 has finished")
			timestamp := a.network.timestamp.Add(clientTimeout)
			addPiece(a, proposal{timestamp: timestamp, isPiece: true, payload: (&transaction.Envelope{}).WrapCommand(nil)})
			a.updateMinDeadline()
			a.submitClientRequest("x")
			a.assignRequests()
			requireCondition(t, slices.ContainsFunc(a.requests.unassigned, func(q *request) bool { return q.attemptCount == 0 }), "x has no attempt")
		})
	}
}

func TestWriteAwaitsSuspendedTimestampForAtMostTwoRequestTimeouts(t *testing.T) {
	r := &Replica{limits: NewLimits(time.Millisecond)}
	r.now.Timestamp, r.now.Monotonic = order.Timestamp(time.Hour), time.Minute
	// The clock does not step to a timestamp that is under a request timeout ahead.
	suspended := order.Position{Epoch: 1, Timestamp: r.now.Timestamp.Add(r.limits.RequestTimeout)}
	for age, expected := range map[time.Duration]order.Timestamp{0: suspended.Timestamp, 2 * r.limits.GetMaxRequestTimeout(): r.now.Timestamp} {
		r.transactions.suspension = suspensionTable{}
		r.transactions.suspension.AddProposal(proposalID{}, &transaction.Suspension[proposalID, *proposal]{Position: suspended}, nil, r.now.Monotonic-age, 0)
		if actual := r.computeLastSuspendedTime(); actual != expected {
			t.Errorf("computeLastSuspendedTime returned %v at %v after the suspension; expected %v", actual, age, expected)
		}
	}
}
