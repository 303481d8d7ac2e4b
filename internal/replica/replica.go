package replica

import (
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// activityWindow is how long after its last proposal a partition keeps to Limits.ActiveInterval.
const activityWindow = 3 * time.Second

// genesis is the stable position of an empty store.
var genesis = order.Position{Epoch: 1}

// Replica is one site's replica of one partition.
//
// Invariants:
//  1. epochs are consecutive, and the first is floor's.
//  2. durable <= checkpointed <= stable <= frontier.
//  3. floor <= stable, or else nothing executes until a snapshot is installed.
type Replica struct {
	site            knowledge.Site
	siteCount       int
	machine         StateMachine
	limits          Limits
	random          func() uint64
	getSendBudget   func(knowledge.Site) int
	hasSlowMessage  func(knowledge.Site, time.Duration) bool
	isClientCommand func([]byte) bool
	format          format
	now             Clock
	counters        Counters
	clientConflicts uint64
	siteWrites      [knowledge.MaxSites]uint64

	// Identity. version counts this incarnation's flushes, and was bootVersion when this run began.
	cluster              ClusterID
	member               Member
	version, bootVersion DiskVersion
	verification         verification
	divergence           divergence

	// Peers. The sets include this site.
	peers                       []peer
	heard, connected, confirmed knowledge.SiteSet
	hasQueuedMessages           bool
	quorumAt, quorumLostAt      time.Duration // when connected last was, and last was not, a majority

	epochs        []*epoch
	pastDecisions []decision // of the last discarded epochs, ascending
	issuingEpoch  order.Epoch
	retainedBytes int
	// fenceEpoch is the highest epoch known to be in use here or at a barrier's replier. Its fences apply.
	fenceEpoch order.Epoch

	// Execution. Every proposal at or below frontier is held or aborted.
	frontier, stable, checkpointed, durable, floor, restored order.Position
	keys                                                     keyTable
	runnable                                                 []*proposal               // candidates for execution
	deferred                                                 []*proposal               // wait for deferredBehind
	postponed                                                []*proposal               // wait for a prefetch
	deferredBehind                                           *proposal                 // a pending global proposal, or nil
	uncleared                                                []*proposal               // own, committed and above the frontier
	prefetchedPayloads                                       [prefetchBatchSize][]byte // a buffer
	outcomes                                                 outcomeTables
	checkpointAt, storeFlushAt, currentAt                    time.Duration
	isFlushingStore                                          bool

	requestState
	readState
	recoveryState
	pauseState
	backlogState

	// Flushing.
	output             Output
	isSyncing          bool
	isUrgent           bool // there is something that a peer or client waits for
	isMetadataChanged  bool
	hasDeferredMessage bool // the last flush sent nothing to some peer
	syncedOffset       LogOffset
	lastFlush          Clock
	activeUntil        time.Duration
	slowLinksUntil     time.Duration
	firstIssuedStream  streamID
	dormancy
}

// New returns a replica that continues from its store's checkpoint and its log's records, in the order
// written. With no records it is a new incarnation. An error that wraps ErrIncompleteLog means that the
// log is damaged; any other, that it has a format which this binary cannot read.
func New(options Options, now Clock, checkpoint Checkpoint, records []Record) (*Replica, error) {
	self := knowledge.NewSiteSet(options.Site)
	r := &Replica{
		site:            options.Site,
		siteCount:       options.SiteCount,
		machine:         options.Machine,
		limits:          options.Limits,
		random:          options.Random,
		getSendBudget:   options.GetSendBudget,
		hasSlowMessage:  options.HasSlowMessage,
		isClientCommand: options.IsClientCommand,
		format:          format{siteCount: options.SiteCount},
		now:             now,
		member:          Member{Incarnation: IncarnationID(options.Random()), Boot: BootID(options.Random())},
		peers:           make([]peer, options.SiteCount),
		heard:           self, connected: self, confirmed: self,
		quorumAt:          now.Monotonic,
		floor:             genesis,
		currentAt:         now.Monotonic - time.Hour,
		isMetadataChanged: true,
		pauseState:        pauseState{readMonotonic: options.ReadMonotonic},
		dormancy:          dormancy{wokenAt: now.Monotonic},
	}
	r.keys.states, r.sessions = hashindex.New[keyState](uint64(r.member.Boot)), hashindex.New[request](uint64(r.member.Boot))
	// Replicas that start together would otherwise flush their stores together.
	r.storeFlushAt = now.Monotonic - time.Duration(uint64(r.member.Boot)%uint64(r.limits.StoreFlushInterval))
	if err := r.restoreCheckpoint(checkpoint); err != nil {
		return nil, fmt.Errorf("restore checkpoint %v: %w", checkpoint.Position, err)
	}
	if err := r.replayRecords(records); err != nil {
		return nil, fmt.Errorf("replay %d log records: %w", len(records), err)
	}
	if len(records) == 0 {
		r.verifyNewIncarnation()
	} else {
		r.applyDiskProof(options.DiskProof)
	}
	return r, nil
}

// Step processes the inputs so far: it decides, executes and answers what it can. If a
// flush is due it returns that flush's work, and otherwise nil.
func (r *Replica) Step(now Clock) *Output {
	r.processInputs(now)
	if r.isSyncing || now.Monotonic < r.GetDeadline() {
		return nil
	}
	return r.buildFlush()
}

// ExecuteLog executes and checkpoints what the records of New decide. The driver calls it once, before any
// input, so that no snapshot of the store lacks a write that is stable in the log.
func (r *Replica) ExecuteLog(now Clock) {
	for r.processInputs(now); r.cancelPostponement() || r.IsPaused(); {
		r.processInputs(now)
	}
	r.writeCheckpoint()
}

func (r *Replica) processInputs(now Clock) {
	if now.Monotonic-r.now.Monotonic > r.getSilenceTimeout(r.isDormant) {
		r.progressAt = now.Monotonic // This process was paused, which is no stall of the cluster.
	} else if r.IsPaused() {
		r.progressAt += now.Monotonic - r.now.Monotonic
	}
	r.now = now
	r.updateConnectivity()
	r.updateIssuingEpoch()
	for _, e := range r.epochs {
		r.integrateEntries(e)
		r.decideProposals(e)
	}
	if !r.stable.IsBefore(r.floor) {
		if !r.isExecutionPaused {
			r.advanceFrontier()
		}
		r.resumePostponed()
		r.executeAndAdvance()
		r.completeReads()
	}
	r.expireRequests()
	r.advanceInstances()
}

// buildFlush adds this replica's new facts, and builds one log record and one message for each peer.
func (r *Replica) buildFlush() *Output {
	r.isUrgent = false
	r.startNeededBallots()
	r.startBarrier()
	r.assignRequests()
	for _, e := range r.epochs {
		e.syncingEntry = nil
		if r.canVote(e) {
			r.appendEntry(e)
		}
	}
	if r.isChecked() {
		r.version++
	}
	r.updateDormancy()
	r.encodeMessages()
	if r.GetLinkDelay() > slowLinksDelay {
		r.slowLinksUntil = r.now.Monotonic + slowLinksMemory
	}
	r.output.ShouldFlushStore = r.checkpointStore()
	r.compactLog()
	r.encodeRecord()
	r.output.DiskProof = DiskProof{r.member.Incarnation, r.verification.lineage, r.version}
	r.isSyncing, r.lastFlush = true, r.now
	return &r.output
}

// NotifySynced reports that the last Output's record is durable at offset and its messages are sent.
func (r *Replica) NotifySynced(offset LogOffset) {
	r.isSyncing, r.syncedOffset = false, offset
	r.deliverOwnPaxosMessages()
}

func (r *Replica) markMetadataChanged() {
	r.isMetadataChanged, r.isUrgent = true, true
}

func (r *Replica) getMajority() int { return knowledge.GetMajority(r.siteCount) }

func (r *Replica) getOtherSites() knowledge.SiteSet {
	return knowledge.NewFullSiteSet(r.siteCount).Without(r.site)
}
