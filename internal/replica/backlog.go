package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

// A short proposal can rewrite long values or store a long reply. This file bounds the results that the store
// lacks by delaying execution, while the replica keeps voting. None of it affects a result.

const (
	// Above maxJournalBytes, proposals execute in position order, so that a checkpoint can take each result.
	maxJournalBytes = 16 << 20
	// checkpointBytes is the growth of the journal that causes a checkpoint.
	checkpointBytes = maxJournalBytes / 2
	// A command with more than maxUnloadedKeys keys loads their rows over several steps.
	maxUnloadedKeys = 16
	// After replies of maxStepReplyBytes, further reads wait for the next step.
	maxStepReplyBytes = 2 << 20
)

// Backlog is the part of a StateMachine that paces execution.
type Backlog interface {
	// GetJournalBytes returns the size of the long rows that were written above the last checkpoint.
	GetJournalBytes() int
	// WaitForStore reports whether the store can take another checkpoint. It waits for less than a time slice.
	WaitForStore() bool
	// LoadLongRows loads a few of the long rows of payload. cursor is 0 or the previous result, which is 0 after the last row.
	LoadLongRows(keys []order.KeyHash, payload []byte, cursor int) int
}

// backlogState is the part of a Replica that waits for its Backlog.
type backlogState struct {
	// outOfOrder holds the candidates that found the journal full. Some may have been executed since.
	outOfOrder []*proposal
	// checkpointJournalBytes is the size of the journal after the last checkpoint.
	checkpointJournalBytes int
	// loadCursor belongs to the first element of runnable.
	loadCursor int
	// replyBytes is the size of the replies that the current step has built for reads.
	replyBytes int
}

// deferByJournalSize reports whether p, which could otherwise execute, must wait. drainJournal offers it again.
func (r *Replica) deferByJournalSize(p *proposal) bool {
	isDeferred := r.machine.GetJournalBytes() > maxJournalBytes && !r.isNextAfterStable(p)
	if isDeferred {
		r.outOfOrder = append(r.outOfOrder, p)
	}
	return isDeferred
}

// prepareExecution reports whether p can execute without a long wait for the disk. Waiting proposals take memory too,
// so behind a store that hangs, execution resumes once the log is full, and a checkpoint then blocks.
func (r *Replica) prepareExecution(p *proposal) bool {
	return (r.machine.WaitForStore() || r.retainedBytes > 2*r.limits.GetConnectedRetentionBytes()) &&
		r.loadLongRows(p.keys, p.payload, &r.loadCursor)
}

// loadLongRows advances cursor, and reports whether the last row is loaded.
func (r *Replica) loadLongRows(keys []order.KeyHash, payload []byte, cursor *int) bool {
	if len(keys) <= maxUnloadedKeys {
		return true
	}
	*cursor = r.machine.LoadLongRows(keys, payload, *cursor)
	return *cursor == 0
}

// drainJournal follows advanceStable. It checkpoints a grown journal, and offers the deferred proposals that may execute.
func (r *Replica) drainJournal(sliceEnd time.Duration) {
	if r.machine.GetJournalBytes() > r.checkpointJournalBytes+checkpointBytes {
		r.writeCheckpoint()
	}
	if len(r.outOfOrder) == 0 {
		return
	}
	if r.machine.GetJournalBytes() <= maxJournalBytes {
		for _, p := range r.outOfOrder {
			r.runnable = appendCandidate(r.runnable, p)
		}
		r.outOfOrder = nil
	} else if e := r.getEpoch(r.stable.Epoch); e != nil {
		for index := range e.streams {
			r.offerIfNextAfterStable(e.streams[index].findFirstPending())
		}
	}
	r.isExecutionPaused = r.isExecutionPaused || len(r.runnable) > 0 && r.shouldPause(sliceEnd)
}
