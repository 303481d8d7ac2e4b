package partition

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	// maxQueuedSubmissions bounds the operations that wait for the loop, stale reads included. Further
	// ones get -OVERLOADED.
	maxQueuedSubmissions = 1 << 16
	// maxQueuedMessages and maxQueuedMessageBytes bound the messages that wait for the loop. Further ones are
	// dropped, and the replica asks for their data again. The bytes exceed the windows of eight peers.
	maxQueuedMessages     = 1 << 14
	maxQueuedMessageBytes = 64 << 20
)

type receivedMessage struct {
	from knowledge.Site
	// isExchange marks an exchange message of a replica of partition.
	isExchange bool
	partition  placement.PartitionID
	encoded    []byte
}

// inputs is one batch of work for the loop.
type inputs struct {
	messages    []receivedMessage
	submissions []submission
	calls       []func() // few: one for each store flush, snapshot and administrative request
	// sweeps are bounded by maxPendingSweeps. Unlike calls, they do not need the machine, so they delay no batch.
	sweeps []replica.Request
}

// inbox passes inputs from other goroutines to the loop.
type inbox struct {
	wakeLoop func()
	// isBlocked is set under mutex, and cleared by the loop.
	isBlocked atomic.Bool

	mutex        sync.Mutex
	queued       inputs
	messageBytes int // of queued
	// isDeferring is set while the loop is certain to run again before its next flush. An operation
	// can go nowhere until that flush, so it need not wake the loop.
	isDeferring bool
}

func (i *inbox) addMessage(received receivedMessage) {
	i.mutex.Lock()
	if len(i.queued.messages) < maxQueuedMessages && i.messageBytes < maxQueuedMessageBytes {
		i.messageBytes += len(received.encoded)
		i.queued.messages = append(i.queued.messages, received)
	}
	i.mutex.Unlock()
	i.wakeLoop()
}

func (i *inbox) addCall(call func()) {
	i.mutex.Lock()
	i.queued.calls = append(i.queued.calls, call)
	i.mutex.Unlock()
	i.wakeLoop()
}

func (i *inbox) addSweep(sweep replica.Request) {
	i.mutex.Lock()
	i.queued.sweeps = append(i.queued.sweeps, sweep)
	i.mutex.Unlock()
	i.wakeLoop()
}

// addSubmission queues submitted, and returns false if the inbox is full or blocked.
func (i *inbox) addSubmission(submitted submission) bool {
	i.mutex.Lock()
	if i.isBlocked.Load() {
		i.mutex.Unlock()
		return false
	}
	hasCapacity := len(i.queued.submissions) < maxQueuedSubmissions
	if hasCapacity {
		i.queued.submissions = append(i.queued.submissions, submitted)
		cacheline.PrefetchSlice(i.queued.submissions[len(i.queued.submissions):cap(i.queued.submissions)]) // for the next call
	}
	shouldWake := hasCapacity && (!i.isDeferring || submitted.operation.Kind == command.KindStaleRead || submitted.operation.Participation != nil)
	i.mutex.Unlock()
	if shouldWake {
		i.wakeLoop()
	}
	return hasCapacity
}

// blockSubmissions sets isBlocked, and removes and returns the queued submissions.
func (i *inbox) blockSubmissions() (submissions []submission) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isBlocked.Store(true)
	submissions, i.queued.submissions = i.queued.submissions, nil
	return submissions
}

func (i *inbox) finishStep(isDeferring bool) {
	i.mutex.Lock()
	i.isDeferring = isDeferring
	shouldWake := !isDeferring && len(i.queued.submissions) > 0
	i.mutex.Unlock()
	if shouldWake {
		i.wakeLoop()
	}
}

// swapInputs replaces batch, which the loop has processed, with the queued inputs. The messages that start
// after the first maxMessageBytes stay queued, and the result reports whether there are any. So do the calls,
// unless the loop hasMachine.
func (i *inbox) swapInputs(batch *inputs, maxMessageBytes int, hasMachine bool) (hasRemainder bool) {
	clear(batch.messages)
	clear(batch.submissions)
	emptied := inputs{messages: batch.messages[:0], submissions: batch.submissions[:0]}
	i.mutex.Lock()
	*batch, i.queued, i.isDeferring = i.queued, emptied, true
	if !hasMachine {
		batch.calls, i.queued.calls = nil, batch.calls
	}
	takenCount, byteCount := 0, 0
	for ; takenCount < len(batch.messages) && byteCount < maxMessageBytes; takenCount++ {
		byteCount += len(batch.messages[takenCount].encoded)
	}
	i.messageBytes -= byteCount
	i.queued.messages = append(i.queued.messages, batch.messages[takenCount:]...)
	batch.messages = slices.Delete(batch.messages, takenCount, len(batch.messages))
	hasRemainder = len(i.queued.messages) > 0
	i.mutex.Unlock()
	if hasRemainder {
		i.wakeLoop()
	}
	return hasRemainder
}
