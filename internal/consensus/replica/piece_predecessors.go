package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A session's request behind a piece has no attempt until that piece is issued. If the session's next piece waited for that attempt,
// a pipeline would advance by one piece for each negotiation. So it offers at once, and assigns such requests just below its timestamp.

// maxInterleavedCount bounds those requests for one piece. The times of a replica's offers leave a timestamp for each.
const maxInterleavedCount = 16

// listInterleavedRequests returns, in their order, the direct and indirect predecessors of the piece n that it can assign in s.
// A delegate would choose their timestamps itself. A piece that keeps failing waits for them, since they may be the cause.
func (r *Replica) listInterleavedRequests(n *negotiation, s *stream) (interleaved []*request) {
	if s.origin != r.site || s.id.getLane() != mainLane || n.round > maxLeadDoublings {
		return nil
	}
	for index, successor := 0, n.request; ; index, successor = index+1, interleaved[index] {
		for _, q := range successor.predecessors {
			if len(interleaved) < maxInterleavedCount && !slices.Contains(interleaved, q) && r.canInterleave(q, s) {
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

// assignInterleavedRequests precedes the assignment of the piece n in s, and reports whether its timestamp is still free.
func (r *Replica) assignInterleavedRequests(n *negotiation, s *stream) bool {
	interleaved := r.listInterleavedRequests(n, s)
	bound := n.agreement.timestamp - order.Timestamp(len(interleaved)+1)*timestampStep
	if len(interleaved) > 0 && bound < s.horizon {
		return false
	}
	lead := bound.Sub(r.now.Timestamp) - s.role.Offset
	return !slices.ContainsFunc(interleaved, func(q *request) bool { return !r.assignAttempt(q, s, lead) })
}
