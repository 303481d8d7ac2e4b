package replica

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// This file decides for which epochs a disk is proven to hold everything that its replica sent (rule 14).

// DiskProof names the last record whose messages may have been sent. The driver keeps it in storage that
// survives a restart of the process, and that neither survives a reboot nor is restored with the disk.
// The zero value proves nothing.
type DiskProof struct {
	Incarnation IncarnationID
	Lineage     BootID
	Version     DiskVersion
}

// noEpoch is above every epoch.
const noEpoch order.Epoch = math.MaxUint64

// trustedEpoch is below every epoch. It is the firstEpoch of a trusted disk, until an epoch names its replica.
const trustedEpoch order.Epoch = 0

// The boots of one lineage share their lowest lineageBitCount bits.
const (
	lineageBitCount        = 32
	lineageMask     BootID = 1<<lineageBitCount - 1
)

// verification is durable. It holds for a log that the DiskProof confirms.
type verification struct {
	// lineage is the last boot that started without a proof. Within a lineage, no version is used twice.
	lineage BootID
	// firstEpoch is the first epoch for which the replica is verified.
	firstEpoch order.Epoch
}

func codeVerification(c *codec.Coder, coded *verification) {
	codec.Fixed(c, &coded.lineage)
	codec.Unsigned(c, &coded.firstEpoch)
}

// verifyNewIncarnation verifies an incarnation that has not acted yet for every epoch.
func (r *Replica) verifyNewIncarnation() {
	r.verification = verification{lineage: r.member.Boot, firstEpoch: genesis.Epoch}
}

// applyDiskProof compares the replayed log with proof. The log is one version ahead after a crash between a sync and its messages.
func (r *Replica) applyDiskProof(proof DiskProof) {
	isSameIncarnation := proof.Incarnation == r.member.Incarnation
	isIntact := isSameIncarnation && proof.Lineage == r.verification.lineage && (r.version == proof.Version || r.version == proof.Version+1)
	if !isIntact {
		r.verification = verification{lineage: r.member.Boot, firstEpoch: noEpoch}
	}
	r.member.Boot = r.member.Boot<<lineageBitCount | r.verification.lineage&lineageMask
	if isSameIncarnation && r.version < proof.Version {
		r.startIncarnation()
	}
}

// verifyEpoch follows the learning of e. No earlier boot has acted in an epoch that names this one.
// A boot of another lineage may have run on a copy of the disk, whose actions the local proof does not cover.
func (r *Replica) verifyEpoch(e *epoch) {
	named := e.configuration.Members[r.site]
	isOtherLineage := named.Incarnation == r.member.Incarnation && named.Boot&lineageMask != r.member.Boot&lineageMask
	switch {
	case named == r.member:
		r.verification.firstEpoch = max(min(r.verification.firstEpoch, e.number), genesis.Epoch)
	case isOtherLineage && r.verification.firstEpoch != trustedEpoch && r.isVerified(r.site, e):
		r.verification.firstEpoch = noEpoch
	}
}

// TrustDisk records the operator's statement that the disk of this incarnation was never rolled back.
func (r *Replica) TrustDisk() {
	r.verification.firstEpoch = trustedEpoch
	r.markMetadataChanged()
}

// isVerified reports whether the replica that site last showed is verified for e.
func (r *Replica) isVerified(site knowledge.Site, e *epoch) bool {
	if site == r.site {
		return r.verification.firstEpoch <= e.number
	}
	return r.peers[site].header.verifiedEpoch <= e.number
}

// getConnectedAcceptors returns the connected replicas that are Paxos acceptors of e.
func (r *Replica) getConnectedAcceptors(e *epoch) (acceptors knowledge.Quorum) {
	for site := range r.connected.All() {
		if r.getMember(site).Incarnation == e.configuration.Members[site].Incarnation {
			acceptors = acceptors.With(site, r.isVerified(site, e))
		}
	}
	return acceptors
}

// mayRecoverWith reports whether the first phase of a ballot in e may end with members. Each member beyond a
// sufficient quorum covers one more rolled-back disk. So a quorum that depends on unverified disks waits for every
// acceptor that can answer, and, unless it covers two such disks, for the sites that may still be starting.
func (r *Replica) mayRecoverWith(e *epoch, members knowledge.Quorum) bool {
	if !members.IsSufficient(r.siteCount) {
		return false
	}
	if members.HasVerifiedMajority(r.siteCount) {
		return true
	}
	for site := range (r.getConnectedAcceptors(e).Sites & r.getQuorateSites() &^ members.Sites).All() {
		if site == r.site || r.peers[site].header.latestEpoch >= e.number {
			return false
		}
	}
	return members.Sites.Count() >= min(r.getMajority()+2, r.siteCount) || !r.maySitesBeStarting()
}

func (r *Replica) maySitesBeStarting() bool {
	return r.now.Monotonic-r.quorumLostAt < r.limits.RequestTimeout
}

// findInconclusiveEpoch returns the oldest unfinished epoch in which this replica's census reached no verdict, or zero.
func (r *Replica) findInconclusiveEpoch() order.Epoch {
	for _, e := range r.epochs {
		if e.instances[topicSeal].inconclusive.Sites != 0 && !r.isFinished(e) {
			return e.number
		}
	}
	return 0
}

// hasInconclusiveCensus includes the censuses of peers, since this replica's own ballots may all be preempted.
func (r *Replica) hasInconclusiveCensus(e *epoch) bool {
	if !e.isFrozen() || e.seal != nil {
		return false
	}
	for site := range r.getConnectedPeers().All() {
		if r.peers[site].header.inconclusiveEpoch == e.number {
			return true
		}
	}
	return e.instances[topicSeal].inconclusive.Sites != 0
}

// dependsOnUnverifiedDisk reports whether an unfinished epoch may lack the members for its seal: a census had no verdict,
// the connected majority is not sufficient, or this replica would not count in a bare one.
func (r *Replica) dependsOnUnverifiedDisk() bool {
	return slices.ContainsFunc(r.epochs, func(e *epoch) bool {
		return e.seal == nil && !r.isFinished(e) &&
			(r.hasInconclusiveCensus(e) || e != r.getLatestEpoch() && (!r.isVerified(r.site, e) || r.lacksVerifiedAcceptors(e)))
	})
}

func (r *Replica) lacksVerifiedAcceptors(e *epoch) bool {
	acceptors := r.getConnectedAcceptors(e)
	return acceptors.Sites.Count() >= r.getMajority() && !acceptors.IsSufficient(r.siteCount)
}

// findBlockingUnverifiedSites returns the unverified replicas that keep a connected majority from recovering.
func (r *Replica) findBlockingUnverifiedSites() (unverified knowledge.SiteSet) {
	if r.maySitesBeStarting() {
		return 0 // An operator must not be asked to trust a disk during an ordinary start.
	}
	for _, e := range r.epochs {
		acceptors := r.getConnectedAcceptors(e)
		isOpen := e == r.getLatestEpoch() || e.seal == nil && !r.isFinished(e)
		if isOpen && (r.lacksVerifiedAcceptors(e) || r.hasInconclusiveCensus(e)) {
			unverified |= acceptors.Sites &^ acceptors.Verified
		}
	}
	return unverified
}
