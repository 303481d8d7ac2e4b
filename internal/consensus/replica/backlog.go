package replica

import "github.com/vurelia/onetrip/internal/consensus/order"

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

// getJournalBytes omits the results of a running batch.
func (x *executor) getJournalBytes() int {
	if x.isBatchRunning {
		return x.startJournalBytes
	}
	return x.machine.GetJournalBytes()
}

// wouldOverfillJournal reports whether the journal is full, and a checkpoint could not take the result of p.
func (r *Replica) wouldOverfillJournal(p *proposal) bool {
	return r.executor.getJournalBytes() > maxJournalBytes && !r.positions.isNextAfterStable(p)
}

// loadLongRows advances cursor, and reports whether the last row is loaded.
func (x *executor) loadLongRows(keys []order.KeyHash, payload []byte, cursor *int) bool {
	if len(keys) <= maxUnloadedKeys {
		return true
	}
	*cursor = x.machine.LoadLongRows(keys, payload, *cursor)
	return *cursor == 0
}

// checkpointGrownJournal follows advanceStable.
func (r *Replica) checkpointGrownJournal() {
	if r.executor.getJournalBytes() > r.checkpoints.journalBytes+checkpointBytes {
		r.writeCheckpoint()
	}
}
