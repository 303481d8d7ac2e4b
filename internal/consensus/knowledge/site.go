package knowledge

import (
	"iter"
	"math/bits"
)

// MaxSites is the largest number of sites in a cluster.
const MaxSites = 9

// Site is the index of a site in the cluster configuration.
type Site uint8

// SiteSet is a set of sites, one bit for each.
type SiteSet uint16

// NewSiteSet returns the set that contains exactly the given sites.
func NewSiteSet(sites ...Site) SiteSet {
	var set SiteSet
	for _, site := range sites {
		set = set.With(site)
	}
	return set
}

// NewFullSiteSet returns the set of sites 0 to siteCount-1.
func NewFullSiteSet(siteCount int) SiteSet { return 1<<siteCount - 1 }

// GetMajority returns f+1 for a cluster of siteCount = 2f+1 sites.
func GetMajority(siteCount int) int { return siteCount/2 + 1 }

// Has reports whether site is in the set.
func (s SiteSet) Has(site Site) bool { return s&(1<<site) != 0 }

// HasAll reports whether subset is a subset of the set.
func (s SiteSet) HasAll(subset SiteSet) bool { return s&subset == subset }

// With returns the set with site added.
func (s SiteSet) With(site Site) SiteSet { return s | 1<<site }

// Without returns the set with site removed.
func (s SiteSet) Without(site Site) SiteSet { return s &^ (1 << site) }

// Count returns the number of sites in the set.
func (s SiteSet) Count() int { return bits.OnesCount16(uint16(s)) }

// All iterates over the sites of the set in ascending order.
func (s SiteSet) All() iter.Seq[Site] {
	return func(yield func(Site) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(Site(bits.TrailingZeros16(uint16(rest)))) {
				return
			}
		}
	}
}

// AllSubsets iterates over the subsets of count sites, in descending order of their bits.
func (s SiteSet) AllSubsets(count int) iter.Seq[SiteSet] {
	return func(yield func(SiteSet) bool) {
		for subset := s; ; subset = (subset - 1) & s {
			if subset.Count() == count && !yield(subset) || subset == 0 {
				return
			}
		}
	}
}
