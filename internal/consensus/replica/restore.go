package replica

import "slices"

// This file keeps clients' commands from the partial state of a restore (rule 18).

// IsRestoring reports whether a restore may write in the epoch.
func (c *Configuration) IsRestoring() bool {
	return c.Ownership != nil && c.Ownership.RestorePhase.IsRestoring()
}

// CheckRestore returns ClaimRestoring if the latest epoch is restoring, ClaimPending if an earlier one
// that is unfinished here is, and otherwise ClaimValid.
func (r *Replica) CheckRestore() ClaimStatus {
	status := ClaimRestoring
	for _, e := range slices.Backward(r.epochs.retained) {
		if e.configuration.IsRestoring() {
			return status
		}
		if status = ClaimPending; e.number <= r.positions.stable.Epoch {
			break
		}
	}
	return ClaimValid
}
