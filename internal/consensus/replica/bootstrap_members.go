package replica

import (
	"errors"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// ErrBootstrapMembersLost means that the partition's replicas are empty, but earlier ones may have acknowledged writes.
var ErrBootstrapMembersLost = errors.New("its replicas are empty, and most are not those with which the cluster was founded")

// CheckBootstrapMembers precedes Bootstrap in the same step. bootstrap members has the incarnation of each site from before the partition could
// be bootstrapped. An acknowledged write is on a majority, so there is none if a majority of bootstrap members are still empty.
// It returns ErrBootstrapMembersLost if all replicas are connected and empty, and no majority of them is in bootstrap members.
func (r *Replica) CheckBootstrapMembers(bootstrapMembers []IncarnationID) error {
	bootstrapMemberCount := 0
	for site := range knowledge.NewFullSiteSet(r.siteCount).All() {
		h := r.getHeader(site)
		if !r.links.connected.Has(site) || h.latestEpoch != 0 {
			return nil // Bootstrap refuses, and names the cause.
		}
		if int(site) < len(bootstrapMembers) && h.member.Incarnation == bootstrapMembers[site] {
			bootstrapMemberCount++
		}
	}
	if bootstrapMemberCount < r.getMajority() {
		return ErrBootstrapMembersLost
	}
	return nil
}

// mayCarryLostBootstrap reports whether this replica is empty, and the last message of p names a cluster but does not answer
// the latest resend request. Each change of the site's boot raises that. The sender may since have been wiped, and its
// successor may found another cluster because this replica has shown itself empty.
func (r *Replica) mayCarryLostBootstrap(p *peer, isNewBoot bool) bool {
	h := &p.header
	return r.identity.cluster == 0 && h.cluster != 0 &&
		(isNewBoot || h.echoedBoot != r.identity.member.Boot || h.echoedResend != p.resendRequest)
}
