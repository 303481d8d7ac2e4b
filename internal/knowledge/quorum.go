package knowledge

// Quorum is the replicas that have answered in a Paxos phase or a census.
type Quorum struct {
	Sites SiteSet
	// Verified are those of Sites whose disks are proven to hold everything that they sent in the epoch.
	Verified SiteSet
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
	return Quorum{q.Sites.Without(site), q.Verified.Without(site)}
}

// HasVerifiedMajority reports whether the quorum does not depend on an unverified disk.
func (q Quorum) HasVerifiedMajority(siteCount int) bool {
	return q.Verified.Count() >= GetMajority(siteCount)
}

// IsSufficient reports whether every majority has an intact replica in the quorum, also if one unverified
// disk was rolled back.
func (q Quorum) IsSufficient(siteCount int) bool {
	return q.HasVerifiedMajority(siteCount) || q.Sites.Count() > GetMajority(siteCount)
}
