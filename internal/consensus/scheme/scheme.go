// Package scheme describes replication schemes as data. The engine reads a Scheme and has no other
// notion of a protocol.
package scheme

import (
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// MinRelayGain is how much sooner than on its own link a site's proposals and facts must arrive through a third site for a
// replica to have them relayed. It exceeds the flush and the sync that a relay adds.
const MinRelayGain = 10 * time.Millisecond

// Role is what a scheme assigns to one site.
type Role struct {
	// Origin issues the proposals of this site's clients: the site itself, or its delegate.
	Origin knowledge.Site
	// Requirement commits the proposals of this site's clients. Origin is an acceptor in each alternative.
	Requirement knowledge.Requirement
	// Offset is added to Origin's protocol clock to timestamp those proposals and to close their
	// stream in advance.
	Offset time.Duration
}

// Scheme is one point in the space of protocols. Every valid scheme is safe.
type Scheme struct {
	// Name is a label for operators. The engine never reads it.
	Name string
	// Live is the set of sites that vote and serve clients. It is at least a majority.
	Live knowledge.SiteSet
	// Roles has one element for each site of the cluster. Only the Offset of a site outside Live is read.
	Roles []Role
	// EarlyVotes makes a replica close an uncontended key when it accepts a proposal on that key.
	EarlyVotes bool
	// RobustExclusion lets early votes exclude a proposal only robustly, so that every sufficient knowledge.Quorum can take a census.
	// It matters only with witnesses, where it can require more of them.
	RobustExclusion bool
	// CloseSlack is how far behind a stream's observed arrival time the other replicas close it.
	CloseSlack time.Duration
	// RetryLead is added to the timestamp of a first retry, and doubles with each further exclusion.
	RetryLead time.Duration
	Leases    Leases
}

// Validate returns an error unless the scheme is safe and depends on live sites only.
func (s *Scheme) Validate() error {
	siteCount := len(s.Roles)
	if siteCount%2 == 0 || siteCount > knowledge.MaxSites {
		return fmt.Errorf("site count %d must be odd and at most %d", siteCount, knowledge.MaxSites)
	}
	if s.Live.Count() < knowledge.GetMajority(siteCount) || !knowledge.NewFullSiteSet(siteCount).HasAll(s.Live) {
		return fmt.Errorf("live sites %b must be a majority of %d sites", s.Live, siteCount)
	}
	for site := range s.Live.All() {
		role := s.Roles[site]
		if err := role.Requirement.Validate(role.Origin, siteCount); err != nil {
			return fmt.Errorf("site %d: %w", site, err)
		}
		if participants := role.Requirement.GetParticipants(); !s.Live.HasAll(participants) {
			return fmt.Errorf("site %d: participants %b must be among live sites %b", site, participants, s.Live)
		}
	}
	return s.Leases.validateDurations()
}

// IsExcludedByEarlyVotes reports whether blocks, which count the early votes on a committed proposal as closes,
// exclude the earlier conflicting proposals that have the given requirement.
func (s *Scheme) IsExcludedByEarlyVotes(requirement knowledge.Requirement, blocks *knowledge.Matrix) bool {
	if s.RobustExclusion {
		return requirement.IsRobustlyExcluded(blocks, len(s.Roles))
	}
	return requirement.IsExcluded(blocks, len(s.Roles))
}

// AllowsNonRobustExclusion reports whether the census of a sufficient knowledge.Quorum can need another member.
func (s *Scheme) AllowsNonRobustExclusion() bool {
	return s.EarlyVotes && !s.RobustExclusion && slices.ContainsFunc(s.Roles, func(role Role) bool { return role.Requirement.HasWitnesses() })
}

// DeriveFallback returns a scheme for the sites in live that needs no synthesis: each proposes for
// itself, with the offset that it has in s, and commits on any majority of live.
func (s *Scheme) DeriveFallback(live knowledge.SiteSet) Scheme {
	fallback := *s
	fallback.Live = live
	fallback.EarlyVotes = false
	fallback.Roles = slices.Clone(s.Roles)
	for index := range fallback.Roles {
		site, role := knowledge.Site(index), &fallback.Roles[index]
		role.Origin, role.Requirement = site, nil
		if live.Has(site) {
			role.Requirement = knowledge.NewThresholdRequirement(site, live, knowledge.GetMajority(len(s.Roles)))
		}
	}
	return fallback
}
