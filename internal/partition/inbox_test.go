package partition

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
)

func TestInboxBoundsItsQueues(t *testing.T) {
	queue := &inbox{wakeLoop: func() {}}
	for index := range maxQueuedSubmissions + 1 {
		queue.addMessage(receivedMessage{})
		if isQueued := queue.addSubmission(submission{}); isQueued != (index < maxQueuedSubmissions) {
			t.Fatalf("addSubmission returned %v for submission %d", isQueued, index)
		}
	}
	var batch inputs
	queue.swapInputs(&batch, maxCatchUpStepBytes, true)
	if len(batch.messages) != maxQueuedMessages || len(batch.submissions) != maxQueuedSubmissions {
		t.Errorf("the batch has %d messages and %d submissions", len(batch.messages), len(batch.submissions))
	}
	queue.addSubmission(submission{})
	if queue.swapInputs(&batch, maxCatchUpStepBytes, true); len(batch.messages) != 0 || len(batch.submissions) != 1 {
		t.Errorf("the next batch has %d messages and %d submissions, expected 0 and 1", len(batch.messages), len(batch.submissions))
	}
}

func TestInboxDefersOnlyWakeupsThatAwaitFlush(t *testing.T) {
	submit := func(queue *inbox, kind command.Kind) {
		queue.addSubmission(submission{operation: command.Operation{Kind: kind}})
	}
	for name, test := range map[string]struct {
		addInput   func(*inbox)
		shouldWake bool
	}{
		"write":                     {func(queue *inbox) { submit(queue, command.KindWrite) }, false},
		"end of deferral":           {func(queue *inbox) { queue.finishStep(false) }, false},
		"stale read":                {func(queue *inbox) { submit(queue, command.KindStaleRead) }, true},
		"message":                   {func(queue *inbox) { queue.addMessage(receivedMessage{}) }, true},
		"call":                      {func(queue *inbox) { queue.addCall(func() {}) }, true},
		"write before deferral end": {func(queue *inbox) { submit(queue, command.KindWrite); queue.finishStep(false) }, true},
		"write after deferral end":  {func(queue *inbox) { queue.finishStep(false); submit(queue, command.KindWrite) }, true},
	} {
		isWoken := false
		queue := &inbox{wakeLoop: func() { isWoken = true }}
		queue.swapInputs(&inputs{}, maxCatchUpStepBytes, true)
		test.addInput(queue)
		if isWoken != test.shouldWake {
			t.Errorf("%s: wakeup is %v, expected %v", name, isWoken, test.shouldWake)
		}
	}
}

func TestMessagesBeyondTheByteLimitStayQueuedInOrder(t *testing.T) {
	isWoken := false
	queue := &inbox{wakeLoop: func() { isWoken = true }}
	for _, byteCount := range []int{60, 50, 300, 10} {
		queue.addMessage(receivedMessage{encoded: make([]byte, byteCount)})
	}
	var batch inputs
	for step, expected := range [][]int{{60, 50}, {300}, {10}} {
		isWoken = false
		hasRemainder, isLast := queue.swapInputs(&batch, 100, true), step == 2
		var byteCounts []int
		for _, received := range batch.messages {
			byteCounts = append(byteCounts, len(received.encoded))
		}
		if !slices.Equal(byteCounts, expected) || hasRemainder == isLast || isWoken == isLast {
			t.Errorf("step %d took %v, with hasRemainder %t and isWoken %t; expected %v and %t", step, byteCounts, hasRemainder, isWoken, expected, !isLast)
		}
	}
}

func TestInboxBoundsTheBytesOfItsMessages(t *testing.T) {
	const expectedCount = 4
	queue := &inbox{wakeLoop: func() {}}
	for range 2 {
		for range 2 * expectedCount {
			queue.addMessage(receivedMessage{encoded: make([]byte, maxQueuedMessageBytes/expectedCount)})
		}
		if count := len(queue.queued.messages); count != expectedCount {
			t.Errorf("%d messages are queued, expected %d", count, expectedCount)
		}
		queue.swapInputs(&inputs{}, 1, true)
	}
}
