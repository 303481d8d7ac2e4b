package knowledge

// Verdict is the decision of a census on one proposal.
type Verdict uint8

// The verdicts.
const (
	// VerdictUndecided is for a proposal that may be committed or excluded, but not robustly excluded.
	VerdictUndecided Verdict = iota
	VerdictCommit
	VerdictAbort
)

// DecideByCensus is the recovery rule for members of which the unverified ones may have lost facts. It
// considers each set of members that may be the intact ones. It aborts a proposal that is committed under no
// such set, and commits one that is excluded under none. It allows for as many rolled-back members as still
// give a verdict, and for at least
// the limit of members. The arguments are those of IsUnrefuted.
func (r Requirement) DecideByCensus(members Quorum, acceptances *Matrix, blockers SiteSet, siteCount int) Verdict {
	if r.IsCommitted(acceptances) {
		return VerdictCommit
	}
	verifiedCount, unverified := members.Verified.Count(), members.Sites&^members.Verified
	for count := max(verifiedCount, GetMajority(siteCount)); count <= max(verifiedCount, members.Sites.Count()-members.getRollbackLimit(siteCount)); count++ {
		mayBeCommitted, mayBeExcluded := false, false
		for subset := range unverified.AllSubsets(count - verifiedCount) {
			intact := members.Verified | subset
			mayBeCommitted = mayBeCommitted || r.IsUnrefuted(intact, acceptances, blockers)
			mayBeExcluded = mayBeExcluded || r.mayBeExcluded(intact, acceptances.GetSubjects(), blockers, siteCount)
		}
		switch {
		case !mayBeCommitted:
			return VerdictAbort
		case !mayBeExcluded:
			return VerdictCommit
		}
	}
	return VerdictUndecided
}

// mayBeExcluded reports whether the replicas outside intact can have logged facts that exclude the proposal.
func (r Requirement) mayBeExcluded(intact, accepted, blockers SiteSet, siteCount int) bool {
	others := NewFullSiteSet(siteCount) &^ intact
	var blocks Matrix
	for site := range NewFullSiteSet(siteCount).All() {
		if blocks[site] = blockers; others.Has(site) {
			blocks[site] |= others &^ accepted
		}
	}
	return r.IsExcluded(&blocks, siteCount)
}
