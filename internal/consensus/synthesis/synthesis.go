// Package synthesis predicts the latency of schemes, and builds schemes for measured delays.
// It is pure and deterministic. Every scheme that it returns passes scheme.Validate, so an error in
// its model can cost latency but not safety. docs/schemes.md describes the model and the searches.
package synthesis

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// The policies that Build and Reconsider accept. All but Auto are presets.
const (
	Auto         = "auto"
	Leader       = "leader"
	FastQuorum   = "fast-quorum"
	FixedQuorum  = "fixed-quorum"
	Leaderless   = "leaderless"
	Witness      = "witness"
	AdvanceClose = "advance-close"
)

// Mixture is the name of a scheme that Auto chose and that has the structure of no preset.
const Mixture = "mixture"

// Names lists every policy.
var Names = []string{Auto, Leader, FastQuorum, FixedQuorum, Leaderless, Witness, AdvanceClose}

// Input is what synthesis knows about a partition's network and traffic.
type Input struct {
	// RoundTrips holds the typical round trip between sites. Only those between live sites are read.
	RoundTrips [][]time.Duration
	// Jitter holds how much longer than RoundTrips a slow round trip takes. It may be nil.
	Jitter [][]time.Duration
	// Stalls holds the tail of the time that a message waits for each site's stalled processor or disk.
	Stalls [knowledge.MaxSites]time.Duration
	// Weights holds each site's share of the writes, in any unit. Nil or all zero means equal shares.
	Weights []float64
	// Live is the set of sites that the scheme may use. It must be at least a majority.
	Live knowledge.SiteSet
	// ConflictRate is the share of writes, from 0 to 1, that overlap another site's write on a key.
	ConflictRate float64
	// MaxClockError, unless zero, makes the scheme leased. ReadShare is then the share of operations, from 0 to 1, that are reads.
	MaxClockError time.Duration
	ReadShare     float64
	// MinSwitchGain, if higher than the default, is the least saving for which Reconsider replaces a scheme by a cheaper one.
	MinSwitchGain time.Duration
}

// Validate returns an error that names the first invalid field of the input.
func (i *Input) Validate() error {
	siteCount := len(i.RoundTrips)
	if siteCount%2 == 0 || siteCount > knowledge.MaxSites {
		return fmt.Errorf("site count %d must be odd and at most %d", siteCount, knowledge.MaxSites)
	}
	if i.Live.Count() < knowledge.GetMajority(siteCount) || !knowledge.NewFullSiteSet(siteCount).HasAll(i.Live) {
		return fmt.Errorf("live sites %b must be a majority of %d sites", i.Live, siteCount)
	}
	if !isDelayMatrix(i.RoundTrips, siteCount) {
		return fmt.Errorf("round trips %v must be a non-negative square matrix", i.RoundTrips)
	}
	if i.Jitter != nil && !isDelayMatrix(i.Jitter, siteCount) {
		return fmt.Errorf("jitter %v must be a non-negative square matrix of %d sites", i.Jitter, siteCount)
	}
	if slices.Min(i.Stalls[:]) < 0 {
		return fmt.Errorf("stalls %v must be non-negative", i.Stalls)
	}
	isInvalidWeight := func(weight float64) bool { return weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) }
	if i.Weights != nil && (len(i.Weights) != siteCount || slices.ContainsFunc(i.Weights, isInvalidWeight)) {
		return fmt.Errorf("weights %v must be %d finite, non-negative numbers", i.Weights, siteCount)
	}
	if i.ConflictRate < 0 || i.ConflictRate > 1 || math.IsNaN(i.ConflictRate) {
		return fmt.Errorf("conflict rate %v must be from 0 to 1", i.ConflictRate)
	}
	if i.MaxClockError < 0 || i.ReadShare < 0 || i.ReadShare > 1 || math.IsNaN(i.ReadShare) {
		return fmt.Errorf("maximum clock error %v must be non-negative, and read share %v from 0 to 1", i.MaxClockError, i.ReadShare)
	}
	return nil
}

func isDelayMatrix(rows [][]time.Duration, siteCount int) bool {
	isInvalidRow := func(row []time.Duration) bool { return len(row) != siteCount || slices.Min(row) < 0 }
	return len(rows) == siteCount && !slices.ContainsFunc(rows, isInvalidRow)
}

// ValidateName returns an error unless name is one of Names.
func ValidateName(name string) error {
	if !slices.Contains(Names, name) {
		return fmt.Errorf("unknown scheme %q; expected one of %s", name, strings.Join(Names, ", "))
	}
	return nil
}

// Build returns the best scheme of the named policy for input. For Auto, the scheme's Name is that
// of the preset whose structure it has, or Mixture.
func Build(name string, input Input) (scheme.Scheme, error) {
	if err := ValidateName(name); err != nil {
		return scheme.Scheme{}, err
	}
	if err := input.Validate(); err != nil {
		return scheme.Scheme{}, err
	}
	built := newModel(input).buildScheme(name)
	return built, built.Validate()
}

// buildScheme returns the scheme of the policy name, which must be one of Names.
func (m *model) buildScheme(name string) scheme.Scheme {
	if m.maxClockError != 0 {
		return m.addLeases(m.buildUnleased(name))
	}
	return m.buildUnleased(name)
}

func (m *model) buildUnleased(name string) scheme.Scheme {
	var built scheme.Scheme
	switch name {
	case Auto:
		built = m.buildAuto()
	case Leader:
		built = m.buildLeader()
	case FastQuorum:
		built = m.buildFastQuorum()
	case FixedQuorum:
		built = m.buildFixedQuorum()
	case Leaderless:
		built = m.buildLeaderless()
	case Witness:
		built = m.buildWitness()
	case AdvanceClose:
		built = m.buildAdvanceClose()
	}
	built.RetryLead = m.getRetryLead(&built)
	return built
}
