// Package knowledge is the knowledge-spread condition: the three predicates that decide whether a
// proposal is committed, excluded, or committed by a census. It is pure; docs/safety.md has the proof.
package knowledge

import (
	"fmt"
	"slices"
)

// Matrix records who has logged a fact about whom, for one proposal and one kind of fact.
// Matrix[w] contains a when witness w has logged a's fact; Matrix[a] contains a when a's own fact exists.
type Matrix [MaxSites]SiteSet

// GetSubjects returns the sites about which at least one witness has logged a fact.
func (m *Matrix) GetSubjects() SiteSet {
	var subjects SiteSet
	for _, row := range m {
		subjects |= row
	}
	return subjects
}

// Alternative is one sufficient set of facts for a commit.
type Alternative struct {
	// Acceptors must each accept the proposal.
	Acceptors SiteSet
	// Witnesses[w] is the subset of Acceptors whose acceptance w must have logged, apart from its own.
	Witnesses Matrix
}

// getRequired returns the acceptances that the alternative requires in the log of witness.
func (a *Alternative) getRequired(witness Site) SiteSet {
	return a.Witnesses[witness] | a.Acceptors&NewSiteSet(witness)
}

// isSatisfiedBy reports whether each of members has logged every acceptance required of it.
func (a *Alternative) isSatisfiedBy(members SiteSet, acceptances *Matrix) bool {
	for member := range members.All() {
		if !acceptances[member].HasAll(a.getRequired(member)) {
			return false
		}
	}
	return true
}

// getRefuters returns the replicas whose census report refutes the alternative.
func (a *Alternative) getRefuters(blockers SiteSet, blocks *Matrix) SiteSet {
	var refuters SiteSet
	for witness := range Site(MaxSites) {
		if a.getRequired(witness)&blockers != 0 || blocks[witness]&a.Acceptors != 0 {
			refuters = refuters.With(witness)
		}
	}
	return refuters
}

// Requirement is the list of alternatives of one origin. Any one of them commits a proposal.
type Requirement []Alternative

// NewThresholdRequirement returns the requirement "origin and any acceptorCount-1 other candidates
// accept", with no witnesses.
func NewThresholdRequirement(origin Site, candidates SiteSet, acceptorCount int) Requirement {
	var requirement Requirement
	for subset := range candidates.AllSubsets(acceptorCount) {
		if subset.Has(origin) {
			requirement = append(requirement, Alternative{Acceptors: subset})
		}
	}
	return requirement
}

// Validate returns an error unless the requirement is safe for origin in a cluster of siteCount sites.
func (r Requirement) Validate(origin Site, siteCount int) error {
	if len(r) == 0 {
		return fmt.Errorf("origin %d has no alternative", origin)
	}
	sites := NewFullSiteSet(siteCount)
	for index := range r {
		alternative := &r[index]
		acceptors := alternative.Acceptors
		if acceptors.Count() < GetMajority(siteCount) || !acceptors.Has(origin) || !sites.HasAll(acceptors) {
			return fmt.Errorf("origin %d, alternative %d: acceptors %b must be a majority of %d sites that includes the origin",
				origin, index, acceptors, siteCount)
		}
		if !acceptors.HasAll(alternative.Witnesses.GetSubjects()) || !sites.HasAll(r[index:index+1].GetParticipants()) {
			return fmt.Errorf("origin %d, alternative %d: witnesses %b must be sites and may only attest acceptors",
				origin, index, alternative.Witnesses)
		}
	}
	return nil
}

// GetParticipants returns every site of which some alternative requires a fact.
func (r Requirement) GetParticipants() SiteSet {
	var participants SiteSet
	for index := range r {
		for site := range Site(MaxSites) {
			if r[index].getRequired(site) != 0 {
				participants = participants.With(site)
			}
		}
	}
	return participants
}

// HasWitnesses reports whether some alternative requires a site to know another's acceptance.
func (r Requirement) HasWitnesses() bool {
	return slices.ContainsFunc(r, func(a Alternative) bool { return a.Witnesses.GetSubjects() != 0 })
}

// IsCommitted reports whether acceptances contains all facts of at least one alternative.
func (r Requirement) IsCommitted(acceptances *Matrix) bool {
	acceptors := acceptances.GetSubjects()
	for index := range r {
		if acceptors.HasAll(r[index].Acceptors) && r[index].isSatisfiedBy(NewFullSiteSet(MaxSites), acceptances) {
			return true
		}
	}
	return false
}

// IsExcluded reports whether every alternative has a majority of refuters, so that every census
// aborts the proposal. blocks[w] contains b when w has logged that b closed over the proposal
// without accepting it.
func (r Requirement) IsExcluded(blocks *Matrix, siteCount int) bool {
	blockers := blocks.GetSubjects()
	for index := range r {
		if r[index].getRefuters(blockers, blocks).Count() < GetMajority(siteCount) {
			return false
		}
	}
	return true
}

// IsRobustlyExcluded is IsExcluded with refuters that every census recognizes despite rolled-back disks: for each
// alternative, a majority that lacks a fact, a majority that has logged a blocker, or GetUnverifiedQuorumSize of both kinds.
func (r Requirement) IsRobustlyExcluded(blocks *Matrix, siteCount int) bool {
	blockers, majority := blocks.GetSubjects(), GetMajority(siteCount)
	return !slices.ContainsFunc(r, func(a Alternative) bool {
		return a.getRefuters(0, blocks).Count() < majority && a.getRefuters(blockers, &Matrix{}).Count() < majority &&
			a.getRefuters(blockers, blocks).Count() < GetUnverifiedQuorumSize(siteCount)
	})
}

// IsUnrefuted reports whether a census of frozen members with intact disks commits the
// proposal: some alternative has no acceptor among blockers, and no member lacks a fact required of it.
// blockers must contain every blocker that a member has logged, and may contain other true blockers.
func (r Requirement) IsUnrefuted(members SiteSet, acceptances *Matrix, blockers SiteSet) bool {
	for index := range r {
		if r[index].Acceptors&blockers == 0 && r[index].isSatisfiedBy(members, acceptances) {
			return true
		}
	}
	return false
}
