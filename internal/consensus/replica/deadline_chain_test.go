package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// checkReadAfterTimedOutSuccessor has site a issue w on keys 1 and 2 in epoch 1, with offset, and x on key 1 in epoch 2.
// Its messages arrive after the timeout of x, and after the barrier of a read of key 2. If x takes effect, that read must have w.
func checkReadAfterTimedOutSuccessor(t *testing.T, offset time.Duration) {
	plan := buildTestPlan(false, knowledge.NewSiteSet(0, 2))
	plan.Scheme.Roles[0].Offset = offset
	a, b, c := startNodes(t, plan)
	a.Submit(a.getClock(), Request{Keys: []order.KeyHash{1, 2}, Payload: []byte("w"), Deadline: a.monotonic + offset + clientTimeout, Done: func(Result) {}})
	a.sendTo()
	next := a.buildNextConfiguration()
	next.SwitchTime, next.Scheme = 0, buildTestPlan(false).Scheme
	for _, n := range []*testNode{a, b, c} {
		n.addConfiguration(next)
	}
	exchangeWithoutSiteA := func() {
		for range 12 {
			a.sendTo()
			b.sendTo(a, c)
			c.sendTo(a, b)
		}
	}
	exchangeWithoutSiteA()
	a.submitClientRequest("x")
	a.sendTo()
	a.network.passClientTimeout()
	var read Result
	b.Submit(b.getClock(), Request{IsRead: true, Keys: []order.KeyHash{2}, Deadline: b.monotonic + clientTimeout, Done: func(result Result) { read = result }})
	exchangeWithoutSiteA()
	a.sendTo(b)
	a.network.timestamp = a.network.timestamp.Add(offset)
	for range 3 {
		exchangeMessages(a, b, c)
	}
	requireCondition(t, read.Reply != nil && strings.HasPrefix(b.state.value, "w"), "the read is answered, and w takes effect")
	if len(read.Reply) == 0 && b.state.value == "wx" {
		t.Error("the read lacks w, which precedes a write that had timed out before the read")
	}
}

func TestRule22ReadFollowsPredecessorOfTimedOutWrite(t *testing.T) {
	for _, offset := range []time.Duration{0, clientTimeout} {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) { checkReadAfterTimedOutSuccessor(t, offset) })
	}
}
