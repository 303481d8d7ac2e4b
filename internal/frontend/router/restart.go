package router

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A transaction that has lost a piece is void once another piece is returned, or has never left this node (rule X8). It then
// runs again through its session's hold, unless a later operation on a key of the lost piece was answered or may take effect.

// overtakingKeys has the keys of the requests of a flow that were answered or may take effect, from its end backwards.
// A value is the transaction whose restart proves that none of those on the key takes effect, or nil.
type overtakingKeys map[order.KeyHash]*transaction

func (o overtakingKeys) containsKey(key order.KeyHash) bool {
	_, isPresent := o[key]
	return isPresent
}

// addRequest takes the result of listConflictingKeys for r. The successors of its transaction cover only those keys.
func (o overtakingKeys) addRequest(r *request, conflictingKeys []order.KeyHash) {
	for _, key := range listRecordedKeys(&r.operation) {
		if r.transaction != nil && r.isWrite() && (!o.containsKey(key) || slices.Contains(conflictingKeys, key)) {
			o[key] = r.transaction
		} else {
			o[key] = nil
		}
	}
}

// recordSuccessors takes the result of listConflictingKeys for a lost write. t is nil if that is no piece.
func (t *transaction) recordSuccessors(conflictingKeys []order.KeyHash, laterKeys overtakingKeys) {
	if t == nil {
		return
	}
	for _, key := range conflictingKeys {
		if successor, isPresent := laterKeys[key]; isPresent {
			t.successors = append(t.successors, successor)
		}
	}
}

// mayRestart reports whether the session's hold has the keys of all pieces of t, some but not all are lost, and nothing is known to overtake t.
func (t *transaction) mayRestart() bool {
	awaitedCount := 0
	for _, r := range t.pieces {
		if r != nil && r.mustEnterHold() {
			awaitedCount++
		}
	}
	return !t.isAnswered && awaitedCount > 0 && t.lostCount+awaitedCount == len(t.pieces) && !slices.Contains(t.successors, nil)
}

// restartTransaction moves t to its session's hold if it is void, and so are its successors. It returns t.isRestarted.
func (c *core) restartTransaction(t *transaction) bool {
	if !t.mayRestart() || t.hasDispatchedPiece() {
		return t.isRestarted
	}
	if slices.ContainsFunc(t.successors, func(successor *transaction) bool { return !c.restartTransaction(successor) }) {
		t.successors = append(t.successors, nil)
		return false
	}
	t.isRestarted, t.isAnswered = true, true
	c.answerLostWrites()
	c.moveTransactionToHold(t)
	return true
}
