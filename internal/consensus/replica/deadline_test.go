package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The monotonic clock of a stands still while the protocol clocks pass the deadline, at which a router has answered.
func TestRule7WriteIsNotRetriedAfterFreezeBeyondItsDeadline(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	a.Submit(a.getClock(), Request{Keys: []order.KeyHash{1}, Payload: []byte("x"), Deadline: a.monotonic + time.Second, Done: func(Result) {}})
	a.sendTo()
	a.network.timestamp = a.network.timestamp.Add(time.Second)
	b.submitRequest("y")
	passCloseDeadline(b, c)
	passCloseDeadline(b, c)
	b.requireValue("y")
	exchangeMessages(a, b, c)
	passCloseDeadline(a, b, c)
	passCloseDeadline(a, b, c)
	b.requireValue("y")
}
