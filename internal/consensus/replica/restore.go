package replica

import "slices"

// This file keeps clients' commands from the partial state of a restore (rule 18).

// IsRestoring reports whether a restore may write in the epoch.
func (c *Configuration) IsRestoring() bool {
	return c.Ownership != nil && c.Ownership.RestorePhase.IsRestoring()
}

// IsRestoreUnknown returns the field of that name in the epoch's Ownership.
func (c *Configuration) IsRestoreUnknown() bool {
	return c.Ownership != nil && c.Ownership.IsRestoreUnknown
}

// CheckRestore returns ClaimRestoring if the latest epoch is restoring. It returns ClaimPending if that is
// unknown, or if an earlier epoch that is unfinished here is restoring, and otherwise ClaimValid.
func (r *Replica) CheckRestore() ClaimStatus {
	if latest := r.epochs.getLatest(); latest != nil && latest.configuration.IsRestoreUnknown() {
		return ClaimPending
	}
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
