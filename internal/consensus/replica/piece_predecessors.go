package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

// A session's request behind a piece has no attempt until that piece is issued. If the session's next piece waited for that attempt,
// a pipeline would advance by one piece for each negotiation. So it offers at once, and assigns such requests just below its timestamp.

// listInterleavedRequests returns, in their order, the direct and indirect predecessors of piece that it can assign in s.
// A delegate would choose their timestamps itself. A piece that keeps failing waits for them, since they may be the cause.
func (r *Replica) listInterleavedRequests(piece *request, s *stream) (interleaved []*request) {
	if s.origin != r.site || s.id.getLane() != mainLane || piece.negotiation.GetRound() > maxLeadDoublings {
		return nil
	}
	for index, successor := 0, piece; ; index, successor = index+1, interleaved[index] {
		for _, q := range successor.predecessors {
			if len(interleaved) < transaction.MaxInterleavedCount && !slices.Contains(interleaved, q) && r.canInterleave(q, s) {
				interleaved = append(interleaved, q)
			}
		}
		if index == len(interleaved) {
			slices.SortFunc(interleaved, compareNumbers)
			return interleaved
		}
	}
}

// canInterleave reports whether q is a write but no piece, and assignRequests would neither refuse nor delay it. A script needs a microsecond of its own.
// Reads link long chains of pieces, whose timestamps would then cross in every round.
func (r *Replica) canInterleave(q *request, s *stream) bool {
	return !q.IsRead && q.Transaction == nil && q.attempt == nil && q.waitQueue == nil && !q.isAnswered && !q.MayBecomeSlotWide && q.excludedEpoch != s.epoch.number &&
		len(q.Payload) <= maxUnsplitBytes && !r.exceedsRemainingTime(q) && r.checkRequest(q) == ClaimValid &&
		!q.hasReturnedPredecessor() && !r.isRefusedForPartner(&q.Request) && (q.IsAbandoned == nil || !q.IsAbandoned())
}

// assignInterleavedRequests precedes the assignment of piece in s, and reports whether its timestamp is still free.
func (r *Replica) assignInterleavedRequests(piece *request, s *stream) bool {
	interleaved := r.listInterleavedRequests(piece, s)
	bound := piece.negotiation.GetAgreement().Timestamp - order.Timestamp(len(interleaved)+1)*order.TimestampStep
	if len(interleaved) > 0 && bound < s.horizon {
		return false
	}
	lead := bound.Sub(r.now.Timestamp) - s.role.Offset
	return !slices.ContainsFunc(interleaved, func(q *request) bool { return !r.assignAttempt(q, s, lead) })
}
