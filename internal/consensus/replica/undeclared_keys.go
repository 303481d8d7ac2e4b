package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// declareUndeclaredKeys extends the Keys of the unassigned requests that were not submitted for their next attempt.
// Otherwise each missing key of a pipeline would cost a round trip of its own (rule 9).
func (r *Replica) declareUndeclaredKeys() {
	var requests []*request
	var payloads [][]byte
	for _, q := range r.requests.unassigned {
		if q.needsUndeclaredKeys && !q.isAnswered && !q.isCollection {
			requests, payloads = append(requests, q), append(payloads, q.Payload)
			// Only its execution shows what a script needs. The second attempt stays narrow, since one retry usually suffices.
			if q.MayBecomeSlotWide && q.attemptCount > 1 {
				q.Keys = normalizeKeys(slices.Concat(q.Keys, r.requests.listSlotKeys(q)))
			}
		}
		q.needsUndeclaredKeys = false
	}
	if len(requests) == 0 || r.findUndeclaredKeys == nil {
		return
	}
	r.observePendingWrites(requests)
	for index, keys := range r.findUndeclaredKeys(payloads) {
		if q := requests[index]; len(keys) > 0 {
			q.Keys = normalizeKeys(slices.Concat(q.Keys, keys))
		}
	}
}

// observePendingWrites passes to observeConcurrent, once each, the writes in the queues of the keys of the writes among requests.
func (r *Replica) observePendingWrites(requests []*request) {
	var keys []order.KeyHash
	for _, q := range requests {
		if !q.IsRead && r.observeConcurrent != nil {
			keys = append(keys, q.Keys...)
		}
	}
	for _, key := range normalizeKeys(keys) {
		if !r.scheduler.HasKeyState(key) {
			continue
		}
		for _, item := range r.scheduler.GetQueue(key) {
			if !item.IsEnqueued() || item.IsRead() {
				continue
			}
			if p := r.scheduler.GetProposal(item.Entry); !p.isObserved {
				p.isObserved = true
				r.observeConcurrent(p.getCommand())
			}
		}
	}
}
