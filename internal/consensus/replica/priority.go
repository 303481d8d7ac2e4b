package replica

import "math"

// No local client waits for most proposals. In a burst the others execute first, in short batches. That affects only latency.

// minBatchQuota small proposals take about 0.4 ms. See journal/design/peak-throughput.md.
const minBatchQuota = 64

// isAwaited reports whether p has a local request, or shares a key with another pending proposal.
func (p *proposal) isAwaited() bool { return p.request != nil || len(p.keyStates) > 0 || p.isPiece }

// getBatchQuota returns the length from which a batch takes only awaited proposals. It grows with the postponed
// ones, so that a saturated executor gets full batches.
func (r *Replica) getBatchQuota() int {
	if r.executor.startBatch == nil {
		return math.MaxInt
	}
	return max(minBatchQuota, len(r.scheduler.postponed)/2)
}

func (s *scheduler) hasCandidates() bool { return len(s.candidates)+len(s.postponed) > 0 }

// popCandidate returns the first candidate, or nil.
func (s *scheduler) popCandidate(includesPostponed bool) *proposal {
	switch {
	case includesPostponed && len(s.postponed) > 0 && (len(s.candidates) == 0 || s.postponed[0].position.IsBefore(s.candidates[0].position)):
		return s.postponed.popCandidate()
	case len(s.candidates) > 0:
		return s.candidates.popCandidate()
	}
	return nil
}
