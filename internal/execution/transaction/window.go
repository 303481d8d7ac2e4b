package transaction

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The subtransactions on one key execute one for each exchange of inputs, however idle the processors are, so admission does not notice
// their queue. Each site therefore has a window for each key. See journal/design/transaction-routing.md.
const (
	// InitialWindow is the number of subtransactions by which those in flight may exceed those that have recently executed.
	InitialWindow = 512
	// backloggedWindow replaces it while the key's queue is over maxKeyBacklog behind a reference position.
	backloggedWindow = 32
	maxKeyBacklog    = 100 * time.Millisecond
	// targetKeyBacklog is added to the round for the period of recent executions, and so is the backlog under overload.
	targetKeyBacklog = SuspensionDelay / 5
)

type window struct {
	inFlightCount int
	// executedCount decays exponentially from executedAt.
	executedCount float64
	executedAt    time.Duration
}

// Windows has a window for each key with unanswered subtransactions of this site. It must not be nil.
type Windows map[order.KeyHash]window

// IsExceeded reports whether a subtransaction on key must be refused. hasProposalBefore reports whether the queue of key starts before a position.
func (windows Windows) IsExceeded(key order.KeyHash, reference order.Position, hasProposalBefore func(order.Position) bool) bool {
	w := windows[key]
	excessCount := w.inFlightCount - int(w.executedCount)
	if excessCount < backloggedWindow {
		return false
	}
	return excessCount > InitialWindow || hasProposalBefore(order.Position{Epoch: reference.Epoch, Timestamp: reference.Timestamp.Add(-maxKeyBacklog)})
}

// AddRequest counts a subtransaction until RemoveRequest.
func (windows Windows) AddRequest(keys []order.KeyHash) {
	for _, key := range keys {
		w := windows[key]
		w.inFlightCount++
		windows[key] = w
	}
}

// RemoveRequest follows the answer to a subtransaction.
func (windows Windows) RemoveRequest(keys []order.KeyHash, isExecuted bool, now, roundTimeout time.Duration) {
	period := roundTimeout + targetKeyBacklog
	for _, key := range keys {
		w := windows[key]
		switch w.inFlightCount--; {
		case w.inFlightCount < 0:
			failInvariant("the window of key %d has inFlightCount=%d", key, w.inFlightCount)
		case w.inFlightCount == 0:
			delete(windows, key)
			continue
		case isExecuted:
			w.executedCount, w.executedAt = 1+w.executedCount*float64(period)/float64(period+now-w.executedAt), now
		}
		windows[key] = w
	}
}
