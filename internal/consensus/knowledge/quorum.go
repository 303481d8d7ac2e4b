package knowledge

// Quorum is the replicas that have answered in a Paxos phase or a census.
type Quorum struct {
	Sites SiteSet
	// Verified are those of Sites whose disks are proven to hold everything that they sent in the epoch.
	Verified SiteSet
	// Lost are the sites that are known to have lost their disks of the epoch, and not to have recovered. One that
	// is also in Sites answered before that was known.
	Lost SiteSet
}

// getDiskFaultLimit returns how many disks may be lost or rolled back in any combination.
func getDiskFaultLimit(siteCount int) int {
	if siteCount >= 7 {
		return 2
	}
	return 1
}

// GetUnverifiedQuorumSize returns the number of members that are sufficient whether or not any is verified.
func GetUnverifiedQuorumSize(siteCount int) int {
	return GetMajority(siteCount) + getDiskFaultLimit(siteCount)
}

// With returns the quorum with site added.
func (q Quorum) With(site Site, isVerified bool) Quorum {
	q = q.Without(site)
	if q.Sites = q.Sites.With(site); isVerified {
		q.Verified = q.Verified.With(site)
	}
	return q
}

// Without returns the quorum with site removed.
func (q Quorum) Without(site Site) Quorum {
	return Quorum{q.Sites.Without(site), q.Verified.Without(site), q.Lost}
}

// HasVerifiedMajority reports whether the quorum does not depend on an unverified disk.
func (q Quorum) HasVerifiedMajority(siteCount int) bool {
	return q.Verified.Count() >= GetMajority(siteCount)
}

// getRollbackLimit returns how many of the unverified members may have been rolled back.
func (q Quorum) getRollbackLimit(siteCount int) int {
	return max(getDiskFaultLimit(siteCount)-(q.Lost&^q.Sites).Count(), 1)
}

// CountMissingMembers returns how many further unverified members would make the quorum sufficient.
func (q Quorum) CountMissingMembers(siteCount int) int {
	if q.HasVerifiedMajority(siteCount) {
		return 0
	}
	return max(GetMajority(siteCount)+q.getRollbackLimit(siteCount)-q.Sites.Count(), 0)
}

// IsSufficient reports whether the quorum has a majority of intact members, whichever unverified ones were rolled back.
func (q Quorum) IsSufficient(siteCount int) bool { return q.CountMissingMembers(siteCount) == 0 }
