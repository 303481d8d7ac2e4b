package replica

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// ClusterID identifies one bootstrap of a partition. It is zero at a replica that knows no epoch.
type ClusterID uint64

// IncarnationID identifies one unbroken history of a replica's disk.
type IncarnationID uint64

// BootID identifies one run of a replica.
type BootID uint64

// Member names a replica. Its incarnation makes it a Paxos acceptor, and its boot a voter.
type Member struct {
	Incarnation IncarnationID
	Boot        BootID
}

// Plan is what a planned switch changes: a scheme, the reason for it, and the partition's slots.
type Plan struct {
	// Policy is the scheme name that the operator selected.
	Policy string
	// Reason tells operators why Scheme was chosen.
	Reason string
	// IsFallback marks a scheme that the replica derived when the live sites changed, or a link to a delegate failed.
	IsFallback bool
	Scheme     scheme.Scheme
	// Ownership is nil in a partition whose requests have no claims. A successor's plan must carry it on.
	Ownership *slotmap.Ownership
}

func (p *Plan) applyFallback(live knowledge.SiteSet, reason string) {
	p.Scheme, p.Reason, p.IsFallback = p.Scheme.DeriveFallback(live), reason, true
}

// Configuration defines an epoch. It is immutable, and is the value that next(e) chooses.
type Configuration struct {
	Plan
	Cluster ClusterID
	Epoch   order.Epoch
	Members []Member
	// JoiningMembers are the sites whose incarnation has replaced another one, and has not been a voter yet.
	JoiningMembers knowledge.SiteSet
	// Coordinator is the site that runs the partition's background jobs.
	Coordinator knowledge.Site
	// SwitchTime is when sites start to propose in this epoch, unless its predecessor freezes first.
	SwitchTime order.Timestamp
}

// hasVoter reports whether member votes for site in the epoch.
func (c *Configuration) hasVoter(site knowledge.Site, member Member) bool {
	return c.Scheme.Live.Has(site) && c.Members[site] == member
}

func serializeMember(c *codec.Coder, member *Member) {
	codec.Fixed(c, &member.Incarnation)
	codec.Fixed(c, &member.Boot)
}

func (f format) serializeConfiguration(c *codec.Coder, configuration *Configuration) {
	codec.Fixed(c, &configuration.Cluster)
	codec.Unsigned(c, &configuration.Epoch)
	codec.Slice(c, &configuration.Members, serializeMember)
	codec.Unsigned(c, &configuration.JoiningMembers)
	codec.Optional(c, &configuration.Ownership, slotmap.SerializeOwnership)
	codec.Signed(c, &configuration.SwitchTime, 0)
	codec.String(c, &configuration.Policy)
	codec.String(c, &configuration.Reason)
	f.serializeFallbackAndCoordinator(c, configuration)
	f.serializeScheme(c, &configuration.Scheme)
	if !c.IsDecoding() {
		return
	}
	if len(configuration.Members) != f.siteCount || len(configuration.Scheme.Roles) != f.siteCount {
		c.Fail("epoch %d has %d sites; this cluster has %d", configuration.Epoch, len(configuration.Members), f.siteCount)
	} else if err := configuration.Scheme.Validate(); err != nil {
		c.Fail("epoch %d: %v", configuration.Epoch, err)
	}
}

// serializeFallbackAndCoordinator serializes both in the byte that had only IsFallback in record version 2. A configuration
// of that version, also one inside an accepted Paxos value, which has no version of its own, thus names site 0.
func (f format) serializeFallbackAndCoordinator(c *codec.Coder, configuration *Configuration) {
	packed := configuration.Coordinator << 1
	if configuration.IsFallback {
		packed |= 1
	}
	codec.Bounded(c, &packed, f.siteCount<<1, "packed coordinator")
	if c.IsDecoding() {
		configuration.Coordinator, configuration.IsFallback = packed>>1, packed&1 != 0
	}
}

func (f format) serializeScheme(c *codec.Coder, s *scheme.Scheme) {
	codec.String(c, &s.Name)
	codec.Unsigned(c, &s.Live)
	isLeased := s.Leases.IsEnabled()
	if codec.Flags(c, &s.EarlyVotes, &s.RobustExclusion, &isLeased); isLeased {
		codec.Signed(c, &s.Leases.MaxClockError, 0)
		codec.Signed(c, &s.Leases.VisibilityDelay, 0)
		codec.Signed(c, &s.Leases.Duration, 0)
	}
	codec.Signed(c, &s.CloseSlack, 0)
	codec.Signed(c, &s.RetryLead, 0)
	codec.Slice(c, &s.Roles, func(c *codec.Coder, role *scheme.Role) {
		f.serializeSite(c, &role.Origin)
		codec.Signed(c, &role.Offset, 0)
		codec.Slice(c, (*[]knowledge.Alternative)(&role.Requirement), f.serializeAlternative)
	})
}

func (f format) serializeAlternative(c *codec.Coder, alternative *knowledge.Alternative) {
	codec.Unsigned(c, &alternative.Acceptors)
	hasWitnesses := alternative.Witnesses.GetSubjects() != 0
	codec.Bool(c, &hasWitnesses)
	for witness := 0; hasWitnesses && witness < f.siteCount; witness++ {
		codec.Unsigned(c, &alternative.Witnesses[witness])
	}
}
