package replica

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file decides for which epochs a disk is proven to hold everything that its replica sent (rule 14).

// DiskProof names the last record whose messages may have been sent. The driver keeps it in storage that
// survives a restart of the process, and that neither survives a reboot nor is restored with the disk.
// The zero value proves nothing.
type DiskProof struct {
	Incarnation IncarnationID
	Boot        BootID
	Version     DiskVersion
	// IsTrusted is set if the proof is an operator's statement; see TrustLog.
	IsTrusted bool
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
	// lineage is the last boot that started without a proof.
	lineage BootID
	// writer is the boot that wrote the last record, and predecessor the boot whose proof it started with.
	writer, predecessor BootID
	// firstEpoch is the first epoch for which the replica is verified.
	firstEpoch order.Epoch
}

func serializeVerification(c *codec.Coder, coded *verification, formatVersion uint8) {
	codec.Fixed(c, &coded.lineage)
	if formatVersion >= 4 {
		codec.Fixed(c, &coded.writer)
		codec.Fixed(c, &coded.predecessor)
	}
	codec.Unsigned(c, &coded.firstEpoch)
}

// identity names this replica, and states how far its disk can be trusted.
//
// Invariants:
//  1. member.Boot belongs to verification.lineage, and is verification.writer.
//  2. bootVersion <= version.
type identity struct {
	cluster ClusterID
	member  Member
	// version counts this incarnation's flushes, and was bootVersion when this run began.
	version, bootVersion DiskVersion
	verification         verification
}

// getDiskProof returns the proof for the record of the current flush.
func (id *identity) getDiskProof() DiskProof {
	boot := id.member.Boot
	if (boot^id.verification.lineage)&lineageMask != 0 || boot != id.verification.writer || id.version < id.bootVersion {
		failInvariant("identity %+v has a boot of another lineage or writer, or a version below bootVersion", *id)
	}
	return DiskProof{Incarnation: id.member.Incarnation, Boot: boot, Version: id.version}
}

// verifyNewIncarnation verifies an incarnation that has not acted yet for every epoch.
func (id *identity) verifyNewIncarnation() {
	id.verification = verification{lineage: id.member.Boot, writer: id.member.Boot, firstEpoch: genesis.Epoch}
}

// applyDiskProof compares the replayed log with proof. After a crash between a sync and its messages, the log is one
// record ahead, and that can be the first record of its writer.
func (id *identity) applyDiskProof(proof DiskProof) (isRolledBack bool) {
	isSameIncarnation := proof.Incarnation == id.member.Incarnation
	isSameWriter := proof.Boot == id.verification.writer || proof.Boot == id.verification.predecessor
	isIntact := isSameIncarnation && isSameWriter && (id.version == proof.Version || id.version == proof.Version+1)
	if !isIntact {
		id.verification = verification{lineage: id.member.Boot, firstEpoch: noEpoch}
	} else if proof.IsTrusted {
		id.verification = verification{lineage: id.member.Boot, firstEpoch: trustedEpoch}
	}
	id.member.Boot = id.member.Boot<<lineageBitCount | id.verification.lineage&lineageMask
	id.verification.writer, id.verification.predecessor = id.member.Boot, proof.Boot
	return isSameIncarnation && id.version < proof.Version
}

// verifyEpoch follows the learning of e. No earlier boot has acted in an epoch that names this one.
// A boot of another lineage may have run on a copy of the disk, whose actions the local proof does not cover.
func (id *identity) verifyEpoch(e *epoch, site knowledge.Site) {
	named := e.configuration.Members[site]
	isOtherLineage := named.Incarnation == id.member.Incarnation && named.Boot&lineageMask != id.member.Boot&lineageMask
	switch {
	case named == id.member:
		id.verification.firstEpoch = max(min(id.verification.firstEpoch, e.number), genesis.Epoch)
	case isOtherLineage && id.verification.firstEpoch != trustedEpoch && id.isVerified(e):
		id.verification.firstEpoch = noEpoch
	}
}

func (id *identity) isVerified(e *epoch) bool { return id.verification.firstEpoch <= e.number }

// TrustDisk records the operator's statement that the disk of this incarnation was never rolled back.
func (r *Replica) TrustDisk() {
	r.identity.verification.firstEpoch = trustedEpoch
	r.markMetadataChanged()
}

// isVerified reports whether the replica that site last showed is verified for e.
func (r *Replica) isVerified(site knowledge.Site, e *epoch) bool {
	if site == r.site {
		return r.identity.isVerified(e)
	}
	return r.peers[site].header.verifiedEpoch <= e.number
}

// getConnectedAcceptors returns the connected replicas that are Paxos acceptors of e.
func (r *Replica) getConnectedAcceptors(e *epoch) (acceptors knowledge.Quorum) {
	for site := range r.links.connected.All() {
		if r.getMember(site).Incarnation == e.configuration.Members[site].Incarnation {
			acceptors = acceptors.With(site, r.isVerified(site, e))
		}
	}
	acceptors.Lost = r.findLostSites(e)
	return acceptors
}

// findLostSites returns the connected sites at which another incarnation has replaced the member of e, and has not caught up.
// A delayed header of an earlier incarnation cannot know e.
func (r *Replica) findLostSites(e *epoch) (lost knowledge.SiteSet) {
	for site := range r.links.connected.All() {
		latestEpoch, durable := r.peers[site].header.latestEpoch, r.peers[site].header.durable
		if site == r.site {
			latestEpoch, durable = r.epochs.getLatestNumber(), r.positions.durable
		}
		if r.getMember(site).Incarnation != e.configuration.Members[site].Incarnation && durable.Epoch <= e.number && e.number <= latestEpoch {
			lost = lost.With(site)
		}
	}
	return lost
}

// mayRecoverWith reports whether the first phase of a ballot in e may end with members. Each member beyond a
// sufficient quorum covers one more rolled-back disk. So a quorum that depends on unverified disks waits for every
// acceptor that can answer.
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
	return true
}

func (r *Replica) maySitesBeStarting() bool {
	return r.now.Monotonic-r.links.quorumLostAt < r.limits.RequestTimeout
}

// findInconclusiveEpoch returns the oldest unfinished epoch in which this replica's census reached no verdict, or zero.
func (r *Replica) findInconclusiveEpoch() order.Epoch {
	for _, e := range r.epochs.retained {
		if e.instances[topicSeal].inconclusive.Sites != 0 && !r.positions.isFinished(e) {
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
	for site := range r.links.getConnectedPeers().All() {
		if r.peers[site].header.inconclusiveEpoch == e.number {
			return true
		}
	}
	return e.instances[topicSeal].inconclusive.Sites != 0
}

// dependsOnUnverifiedDisk reports whether an unfinished epoch may lack the members for its seal: a census had no verdict,
// the connected majority is not sufficient, or this replica would not count in a bare one.
func (r *Replica) dependsOnUnverifiedDisk() bool {
	return slices.ContainsFunc(r.epochs.retained, func(e *epoch) bool {
		return e.seal == nil && !r.positions.isFinished(e) &&
			(r.hasInconclusiveCensus(e) || e != r.epochs.getLatest() && (!r.isVerified(r.site, e) || r.lacksVerifiedAcceptors(e)))
	})
}

func (r *Replica) lacksVerifiedAcceptors(e *epoch) bool {
	acceptors := r.getConnectedAcceptors(e)
	return acceptors.Sites.Count() >= r.getMajority() && !acceptors.IsSufficient(r.siteCount)
}

// findBlockingUnverifiedSites returns the unverified replicas that keep a connected majority from recovering, and the
// least number of further rebooted sites with which it can.
func (r *Replica) findBlockingUnverifiedSites() (unverified knowledge.SiteSet, missingCount int) {
	if r.maySitesBeStarting() {
		return 0, 0 // An operator must not be asked to trust a disk during an ordinary start.
	}
	for _, e := range r.epochs.retained {
		acceptors := r.getConnectedAcceptors(e)
		isOpen := e == r.epochs.getLatest() || e.seal == nil && !r.positions.isFinished(e)
		if isOpen && (r.lacksVerifiedAcceptors(e) || r.hasInconclusiveCensus(e)) {
			unverified |= acceptors.Sites &^ acceptors.Verified
			missingCount = max(missingCount, acceptors.CountMissingMembers(r.siteCount), 1)
		}
	}
	return unverified, missingCount
}
