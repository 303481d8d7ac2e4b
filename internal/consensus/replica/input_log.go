package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// inputRecordVersion is the first format version of a log record with inputs.
const inputRecordVersion = 6

// InputNumber identifies the inputs of a piece in the log (rule X25).
type InputNumber = transaction.InputNumber

// retainPartnerInputs follows the final state of the piece at position, which is executed or void.
func (r *Replica) retainPartnerInputs(retained transaction.PartnerInputs, position order.Position) {
	if r.selectRecordVersion() < inputRecordVersion {
		return
	}
	if next := r.positions.stable.GetNext(); position.IsBefore(next) { // The piece was suspended.
		position = next
	}
	r.checkpoints.unflushedBytes += r.transactions.inputLog.RetainInputs(retained, position, uint64(r.flush.syncedOffset))
}

// IsInputSynced reports whether a Result with this RequiredInput may be sent.
func (r *Replica) IsInputSynced(required InputNumber) bool {
	return r.transactions.inputLog.IsSynced(required)
}

// countBytesRetainedFor returns the size of the log, and of the inputs that the sender of h has yet to use. Those that it has
// used are not counted, since its next store flush releases them.
func (r *Replica) countBytesRetainedFor(h *header) int {
	used := h.getNeededPosition()
	if used.IsBefore(h.stable) {
		used = h.stable
	}
	return r.epochs.retainedBytes + r.transactions.exchange.Retention.CountBytesAbove(used)
}
