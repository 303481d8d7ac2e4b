package replica

import (
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Counters count events since the replica started.
type Counters struct {
	Proposals          uint64 // issued by this replica
	Forwards           uint64 // sent to a delegate
	Executions         uint64
	ConflictExecutions uint64 // of writes that met another pending write on one of their keys
	Rejections         uint64 // votes of this replica
	Exclusions         uint64 // of known proposals
	HorizonExclusions  uint64 // of a late stream's possible proposals, by deadline closes
	EarlyClearances    uint64 // proposals that early votes allowed to execute ahead of the frontier
	VoidedSuccessors   uint64 // proposals with no effect under rule 8
	UndeclaredKeys     uint64 // proposals with no effect under rule 9
	BarrierReads       uint64
	LocalReads         uint64
	ProposedReads      uint64
	RelayedRuns        uint64 // runs of another site's data that this replica sent on
	Resends            uint64
	Ballots            uint64 // Paxos ballots started
	AdoptedVotes       uint64 // ballots that had to propose an earlier ballot's value
	DeferredAccepts    uint64 // seals that waited for their proposals under rule 4
	Censuses           uint64
	SealCommits        uint64 // proposals that only a seal decided
	SealAborts         uint64
	Epochs             uint64
	Compactions        uint64
	AdoptedBases       uint64
	Snapshots          uint64
	ExecutedPieces     uint64
	VoidPieces         uint64
	UnissuedPieces     uint64 // of this site, which needed another round of offers
	LatePieces         uint64 // issued after the timestamp of their attempt
	InputQueries       uint64
	RelayedInputs      uint64 // that a peer has supplied before this site's partner
	CollectedInputs    uint64
	CollectedAnswers   uint64 // to queries for a collected input
	Suspensions        uint64
	Rollbacks          uint64 // times that this replica's disk was proven to be rolled back
	// Guards counts this site's requests that have proposed one, and InconclusiveGuards those of them that had no effect.
	Guards, InconclusiveGuards uint64
	// EarlyVerdicts were published before their pieces led their queues. ForecastProposals sums the lengths of the forecasts.
	EarlyVerdicts     uint64
	ForecastProposals uint64
	// DeferredReplies counts the pieces that stored their writes before they had the partners' results.
	DeferredReplies uint64
}

// clientTraffic counts the executed writes, other than this site's background requests.
type clientTraffic struct {
	siteWrites      [knowledge.MaxSites]uint64
	clientConflicts uint64
}

// Status describes a replica to operators and to the driver.
type Status struct {
	// Configuration is that of the latest known epoch, or nil. It must not be modified.
	Configuration *Configuration
	// SlotTable is that of the epoch that this site proposes in.
	SlotTable slotmap.Table
	Member    Member
	// IsServing is the value of Replica.IsServing.
	IsServing bool
	// These are the values of Replica.IsCoordinator and Replica.ShouldSweep.
	IsCoordinator, ShouldSweep bool
	// HasSlowLinks is set while the links have recently carried less than the load.
	HasSlowLinks bool
	// Stalls has peerdelay.Stalls.Tail of each site, or zero for one that redirects its clients and that no write waits for.
	Stalls [knowledge.MaxSites]time.Duration
	// IsBootstrapped is set once every peer has reported that it knows an epoch, which it has then synced.
	IsBootstrapped bool
	Connected      knowledge.SiteSet
	// UnverifiedSites keep a connected majority from resuming, until MissingSiteCount further sites answer or their disks are trusted.
	UnverifiedSites  knowledge.SiteSet
	MissingSiteCount int
	// IsVerified is set if this replica is verified for every epoch that its durable store has not finished.
	IsVerified bool
	// IsHalted is set while the replica refuses service because replicas disagree. DisputedSites have another
	// history than this one, and include its own site if a seal has. HasWrongRows is the effect of HaltForWrongRows.
	IsHalted, HasWrongRows bool
	DisputedSites          knowledge.SiteSet
	// Everything at or below Stable is executed or aborted, at or below Durable is in the durable store,
	// and at or below TruncationPosition is discarded from the log.
	Stable, Durable, TruncationPosition order.Position
	RetainedBytes                       int
	RetainedEpochCount                  int
	RequestCount                        int
	// SuspendedCount is the number of proposals at or below Stable that still wait for another partition.
	SuspendedCount int
	Counters       Counters
	// SiteWrites divides Counters.Executions by the site of the client, and ClientConflicts is
	// Counters.ConflictExecutions. Both omit this site's background requests.
	SiteWrites      [knowledge.MaxSites]uint64
	ClientConflicts uint64
	// ClientReads counts the reads of all sites that have Options.MaxClockError.
	ClientReads uint64
	// CommonClockError is the MaxClockError with which a new scheme should be leased, or zero.
	CommonClockError time.Duration
}

// GetStatus returns the replica's current status.
func (r *Replica) GetStatus() Status {
	status := Status{
		Member:             r.identity.member,
		SlotTable:          r.epochs.getSlotTableAt(r.epochs.issuing),
		IsServing:          r.IsServing(),
		HasSlowLinks:       r.hasSlowLinks(),
		Connected:          r.links.connected,
		IsVerified:         r.identity.verification.firstEpoch <= r.positions.durable.Epoch,
		IsHalted:           r.isHalted(),
		HasWrongRows:       r.divergence.hasWrongRows,
		DisputedSites:      r.divergence.getDisputedSites(),
		Stable:             r.positions.stable,
		Durable:            r.positions.durable,
		TruncationPosition: r.positions.truncationPosition,
		RetainedBytes:      r.epochs.retainedBytes + r.transactions.inputLog.GetByteCount(),
		RetainedEpochCount: len(r.epochs.retained),
		RequestCount:       r.requests.count,
		SuspendedCount:     r.transactions.suspension.GetCount(),
		Counters:           r.counters,
		SiteWrites:         r.traffic.siteWrites,
		ClientConflicts:    r.traffic.clientConflicts,
		ClientReads:        r.leases.ownReadCount + r.leases.peerReadCount,
	}
	status.UnverifiedSites, status.MissingSiteCount = r.findBlockingUnverifiedSites()
	if latest := r.epochs.getLatest(); latest != nil {
		status.Configuration = latest.configuration
		status.IsCoordinator, status.ShouldSweep = r.IsCoordinator(), r.ShouldSweep()
		status.CommonClockError = r.findCommonClockError()
		status.IsBootstrapped = true
		status.Stalls = r.getRelevantStalls(latest)
		for site := range r.getOtherSites().All() {
			status.IsBootstrapped = status.IsBootstrapped && r.peers[site].header.latestEpoch != 0
		}
	}
	return status
}

// IsServing reports whether the replica takes writes: it is live in the current epoch and reaches
// both a majority of its voters and its origin. If it is stalled, it must also reach the acceptors for a seal.
// A replica that is not serving holds requests until they time out.
func (r *Replica) IsServing() bool {
	current := r.epochs.getIssuing()
	return r.needsOnlyOrigin(current) && r.links.connected.Has(current.getStream(r.site, mainLane).origin)
}

// needsOnlyOrigin is IsServing without the link to this site's origin. current is the issuing epoch, or nil.
func (r *Replica) needsOnlyOrigin(current *epoch) bool {
	return current != nil && r.isVoter(current) && r.links.hasQuorum() && r.reachesVoters(current) && !r.isBelowTruncationPosition() && !r.dependsOnUnverifiedDisk() &&
		(!r.isStalled() || r.getConnectedAcceptors(current).IsSufficient(r.siteCount))
}

// GetHeardSites returns this site, and those whose replicas do not count as silent.
func (r *Replica) GetHeardSites() knowledge.SiteSet { return r.links.heard }

// isStalled reports whether the stable position has stood still for longer than activityWindow.
func (r *Replica) isStalled() bool { return r.now.Monotonic-r.progress.advancedAt > activityWindow }

// GetStaleness returns how long the replica's state has not been following the cluster's.
func (r *Replica) GetStaleness(now Clock) time.Duration {
	if r.isHalted() {
		return math.MaxInt64
	}
	return now.Monotonic - r.progress.currentAt
}
