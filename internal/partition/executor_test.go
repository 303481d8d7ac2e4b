package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestExecutorRunsOnlyLargeBatches(t *testing.T) {
	var e executor
	released, finished, runCount := make(chan struct{}), make(chan struct{}), 0
	e.startFiber(func() { <-released; runCount++ }, func() { close(finished) })
	defer e.stopFiber()
	if e.startBatch(replica.MinOffloadedCost-1) || !e.startBatch(replica.MinOffloadedCost) || e.collectBatch() {
		t.Error("expected that only the second batch starts, and that it is unfinished")
	}
	testutil.WaitUntil(t, "the blocked batch is overdue", e.isOverdue)
	close(released)
	if <-finished; !e.collectBatch() || e.collectBatch() || e.isOverdue() || runCount != 1 {
		t.Errorf("the batch ran %d times; expected it to run and be collected once", runCount)
	}
}

func TestCallsWaitForTheMachine(t *testing.T) {
	queue, batch := inbox{wakeLoop: func() {}}, inputs{}
	for _, expectedCount := range []int{0, 0, 3} {
		queue.addMessage(receivedMessage{})
		queue.addCall(func() {})
		queue.addSubmission(submission{})
		queue.swapInputs(&batch, maxCatchUpStepBytes, expectedCount > 0)
		if len(batch.messages) != 1 || len(batch.calls) != expectedCount || len(batch.submissions) != 1 {
			t.Fatalf("%d messages, %d calls and %d submissions; expected 1, %d and 1", len(batch.messages), len(batch.calls), len(batch.submissions), expectedCount)
		}
	}
}
