package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// epoch is what a replica holds of one epoch.
type epoch struct {
	number        order.Epoch
	configuration *Configuration
	digest        epochDigest
	learnedAt     time.Duration
	leasesEndAt   time.Duration // zero until startLeaseWait
	streams       []stream
	logs          []voteLog
	seal          *seal
	instances     [topicCount]instance
	// cursors[site] is what this replica has sent to that site. Its own element tracks its disk.
	cursors []cursor
	// rewriteCursor is what the last rewrite of the log has stored again.
	rewriteCursor cursor
	// learnedTimestamp is learnedAt by the protocol clock.
	learnedTimestamp order.Timestamp
	// isUsedByMajority is set once a majority has switched to the epoch, or has frozen its predecessor.
	isUsedByMajority bool
	// syncingEntry is this replica's entry in the last flush, or nil.
	syncingEntry *entry

	// views[w][b] is the last entry of b that w has logged, as far as this replica can tell.
	views        [knowledge.MaxSites][knowledge.MaxSites]*entry
	areViewsSet  bool
	hasNewEntry  bool // an entry was integrated since proposals were last decided
	hasNewFacts  bool // a vote or close was integrated since this replica's last entry
	hasDelegates bool
	usesEvidence bool // the fast path needs know facts, so they are sent without delay
}

func newEpoch(configuration *Configuration) *epoch {
	roles := configuration.Scheme.Roles
	e := &epoch{
		number:        configuration.Epoch,
		configuration: configuration,
		digest:        configuration.computeDigest(),
		streams:       make([]stream, laneCount*len(roles)),
		logs:          make([]voteLog, len(roles)),
		cursors:       make([]cursor, len(roles)),
		usesEvidence:  configuration.Scheme.EarlyVotes,
	}
	for index := range e.streams {
		id := streamID(index)
		s := &e.streams[index]
		*s = stream{id: id, epoch: e, origin: id.getSite(), role: &roles[id.getSite()], horizon: order.MaxTimestamp}
		if configuration.Scheme.Live.Has(id.getSite()) {
			s.origin, s.horizon = s.role.Origin, 0
			s.hasWitnesses = s.role.Requirement.HasWitnesses()
			e.usesEvidence = e.usesEvidence || s.hasWitnesses
			e.hasDelegates = e.hasDelegates || s.origin != id.getSite()
		}
	}
	for site := range e.logs {
		e.logs[site].baseEntry = emptyEntry
	}
	return e
}

func (e *epoch) getStream(site knowledge.Site, lane lane) *stream {
	return &e.streams[laneCount*int(site)+int(lane)]
}

// getEnd returns the position above all of the epoch's proposals.
func (e *epoch) getEnd() order.Position {
	return order.Position{Epoch: e.number, Timestamp: order.MaxTimestamp}
}

// getHorizon returns the timestamp through which every proposal of the epoch is held or aborted.
func (e *epoch) getHorizon() order.Timestamp {
	horizon := order.MaxTimestamp
	for index := range e.streams {
		horizon = min(horizon, e.streams[index].horizon)
	}
	return horizon
}

// getDefaultVote returns the vote that an entry gives a proposal of s unless it lists an exception.
func (e *epoch) getDefaultVote(s *stream) voteKind {
	if e.configuration.Scheme.EarlyVotes && s.id.getLane() == mainLane {
		return voteEarly
	}
	return voteAccept
}

// isFrozen reports whether this replica has promised to add no fact to the epoch.
func (e *epoch) isFrozen() bool {
	return e.seal != nil || e.instances[topicSeal].acceptor.Promised.Round > 0
}

// updateIssuingEpoch moves on to the highest epoch whose switch time has come or whose predecessor
// this replica can no longer propose in. A clock error delays that by at most the switch lead.
func (r *Replica) updateIssuingEpoch() {
	for _, e := range r.epochs.retained {
		previous := r.epochs.getEpoch(e.number - 1)
		// With the offset, the end of a stream reaches each site as early as a close in e would.
		timestamp := r.now.Timestamp.Add(e.configuration.Scheme.Roles[r.site].Offset)
		isDue := e.configuration.SwitchTime <= timestamp || r.now.Monotonic-e.learnedAt >= r.getSwitchLead()
		if e.number > r.epochs.issuing && (isDue || previous == nil || previous.isFrozen()) {
			r.epochs.issuing = e.number
			r.cadence.isUrgent = true
		}
	}
}

// isOverdue reports whether every site should have switched from e to its successor more than grace ago.
func (r *Replica) isOverdue(e *epoch, grace time.Duration) bool {
	next := r.epochs.getEpoch(e.number + 1)
	return next != nil && r.now.Monotonic-next.learnedAt > r.getSwitchLead()+grace+r.getSlowLinksAllowance()
}

// isVoter reports whether e names this run of the replica as a voter (rule 6).
func (r *Replica) isVoter(e *epoch) bool { return e.configuration.hasVoter(r.site, r.identity.member) }

// canVote reports whether this replica may add facts to e now.
func (r *Replica) canVote(e *epoch) bool {
	return r.isVoter(e) && !e.isFrozen() && r.links.isChecked() && r.now.Timestamp != 0 && !r.isHalted()
}

// addConfiguration appends the epoch that follows the latest one, and ignores any other.
func (r *Replica) addConfiguration(configuration *Configuration) {
	if configuration.Epoch != r.epochs.getLatestNumber()+1 {
		return
	}
	if previous := r.epochs.getLatest(); previous != nil {
		previous.instances[topicNext] = instance{}
		r.recordFailures(previous.configuration, configuration)
	}
	r.appendEpoch(configuration)
}

func (r *Replica) appendEpoch(configuration *Configuration) *epoch {
	if latest := r.epochs.getLatest(); latest == nil || !slices.Equal(latest.configuration.Members, configuration.Members) {
		r.reportNewBoot()
	}
	e := newEpoch(configuration)
	e.learnedAt, e.learnedTimestamp = r.now.Monotonic, r.now.Timestamp
	r.epochs.appendEpoch(e)
	r.identity.cluster = configuration.Cluster
	r.identity.verifyEpoch(e, r.site)
	r.reconfiguration.dropRequests()
	r.progress.restartTimeout(r.now.Monotonic)
	r.counters.Epochs++
	r.markMetadataChanged()
	return e
}
