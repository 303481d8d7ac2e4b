package replica

import "slices"

// declareHiddenKeys extends the Keys of the unassigned requests that were not submitted for their next attempt.
// Otherwise each missing key of a pipeline would cost a round trip of its own (rule 9).
func (r *Replica) declareHiddenKeys() {
	var requests []*request
	var payloads [][]byte
	for _, q := range r.requests.unassigned {
		if q.needsHiddenKeys && !q.isAnswered {
			requests, payloads = append(requests, q), append(payloads, q.Payload)
		}
		q.needsHiddenKeys = false
	}
	if len(requests) == 0 || r.findHiddenKeys == nil {
		return
	}
	for index, keys := range r.findHiddenKeys(payloads) {
		if q := requests[index]; len(keys) > 0 {
			q.Keys = normalizeKeys(slices.Concat(q.Keys, keys))
		}
	}
}
