package router

import (
	"bytes"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// refusingLocal refuses every operation before Submit returns.
type refusingLocal struct{ echoLocal }

func (*refusingLocal) Submit(_ operation.Session, _ command.Operation, done func(operation.Reply)) {
	done(operation.ReplyOverloaded)
}

// The first callback stops the reply fiber, as a starved processor can. The later refusals are partly taken and partly queued.
func TestQueuedRefusalIsNotReplacedByUnknownAtTheDeadline(t *testing.T) {
	const writeCount = 3 * replyBatchSize
	router := startRouters(t, transporttest.NewNetwork(t, 1, 1, 0), &refusingLocal{})[0]
	isStopped, canContinue, replies := make(chan struct{}), make(chan struct{}), make(chan []byte, writeCount)
	defer close(canContinue)
	write := command.Operation{Kind: command.KindWrite}
	router.Submit(1, write, func([]byte) {
		close(isStopped)
		<-canContinue
	})
	testutil.ReceiveValue(t, isStopped)
	for index := range writeCount {
		router.Submit(2, write, func(reply []byte) { replies <- reply })
		if index == writeCount/2 {
			c := router.lockCore()
			router.replies.takeReplies()
			router.replies.deliverBatch(c)
			router.unlockCore()
		}
	}
	c := router.lockCore()
	c.readClock = func() time.Duration { return time.Since(c.startTime) + operation.RequestTimeout }
	router.unlockCore()
	router.runTick()
	for index := range writeCount {
		if reply := testutil.ReceiveValue(t, replies); !bytes.Equal(reply, operation.ReplyOverloaded.Data) {
			t.Fatalf("reply %d is %q; expected %q", index, reply, operation.ReplyOverloaded.Data)
		}
	}
}
