package replica

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/scheduler"
)

// barrierNumber counts the barriers of one boot. A reply to one also answers all before it.
type barrierNumber uint64

// barrier serves the reads that arrived before it was sent.
type barrier struct {
	number   barrierNumber
	deadline time.Duration
	reads    []*request
	// senders has the sender of each site's reply. See getRepliers.
	senders [knowledge.MaxSites]Member
	// The replies name every proposal of the epochs below firstEpoch, and those that named covers.
	firstEpoch order.Epoch
	named      []replicationProgress
	// timeoutBound, unless zero, is not below the timestamp of any write that had timed out when the barrier was sent (rule 7).
	timeoutBound order.Timestamp
	// sentAt is the monotonic time of timeoutBound. replierTime is the earliest header time of the other sites' replies, or zero
	// once one does not prove that this replica's clock was behind. See correctTimeoutBound.
	sentAt      time.Duration
	replierTime order.Timestamp

	// While stream, this site's main stream, is open above read upper bound, no replica can execute a proposal
	// above read upper bound. openers are the repliers that had not closed it further. See getReadUpperBound.
	stream         *stream
	readUpperBound order.Timestamp
	openers        knowledge.SiteSet
}

// readQueue has the barrier reads. Each moves from unsent to a barrier, and then to waiting unless it can be answered.
//
// Invariant: the numbers of barriers are consecutive, and end with lastBarrier.
type readQueue struct {
	unsent      []*request
	barriers    []*barrier
	waiting     []waitingRead // for a proposal or a predecessor
	lastBarrier barrierNumber
	watches     readWatches
	local       localReadQueue

	isPaused  bool // the time slice of completeReads has ended
	isLoading bool // a waiting read has long rows left to load or copy
	// isAwaitingRows means that a waiting read has rows that are being read from disk.
	isAwaitingRows bool
	// scanSliceEnd ends the evaluation of reads without keys in one step, once hasScanned is set.
	scanSliceEnd time.Duration
	hasScanned   bool
}

// addBarrier moves the unsent reads to a new barrier.
func (q *readQueue) addBarrier(deadline time.Duration) *barrier {
	q.lastBarrier++
	b := &barrier{number: q.lastBarrier, deadline: deadline, reads: q.unsent}
	q.barriers, q.unsent = append(q.barriers, b), make([]*request, 0, len(q.unsent))
	return b
}

func (q *readQueue) removeFirstBarrier() {
	if first := q.barriers[0].number; first+barrierNumber(len(q.barriers)-1) != q.lastBarrier {
		failInvariant("%d barriers from number %d do not end with lastBarrier %d", len(q.barriers), first, q.lastBarrier)
	}
	q.barriers[0], q.barriers = nil, q.barriers[1:]
}

type waitingRead struct {
	request *request
	// limit is the last proposal that the read must wait for.
	limit order.Position
	// batchLimit covers the proposals that limit omits because they were in a batch. It applies once a batch is canceled.
	batchLimit order.Position
}

// getBarrierEpoch returns the epoch from which this replica's progress reports are evidence for a barrier, or
// zero if there is none. Another run or incarnation of the replica may have held more of the epochs before it.
// A frozen latest epoch may have a successor in which a copy of another replier's disk votes.
func (r *Replica) getBarrierEpoch() (first order.Epoch) {
	if latest := r.epochs.getLatest(); latest == nil || latest.isFrozen() {
		return 0
	}
	unfinished := r.positions.stable.Epoch
	if r.positions.stable.Timestamp == order.MaxTimestamp {
		unfinished++
	}
	for _, e := range slices.Backward(r.epochs.retained) {
		if e.configuration.Members[r.site] != r.identity.member {
			break
		}
		first = max(e.number, unfinished)
	}
	return first
}

// updateBarriers starts one barrier for all reads that arrived since the last flush, and adds this replica's missing replies.
func (r *Replica) updateBarriers() {
	if len(r.reads.unsent) > 0 || r.reads.local.needsBarrier(r.now.Monotonic) {
		r.startBarrier()
	}
	if count := len(r.reads.barriers); count > 0 && r.reads.barriers[count-1].senders[r.site] != r.identity.member {
		r.addBarrierReply(r.site, r.reads.lastBarrier, r.getBarrierEpoch(), r.collectProgressReports())
	}
}

func (r *Replica) startBarrier() {
	b := r.reads.addBarrier(r.now.Monotonic + r.limits.GetMaxRequestTimeout())
	if b.timeoutBound = r.computeTimeoutBound(b.reads); b.timeoutBound != 0 {
		b.sentAt, b.replierTime = r.now.Monotonic, order.MaxTimestamp
	}
	r.watchReads(b.reads, false)
	r.reads.local.attachBarrier(b)
	if e := r.epochs.getIssuing(); e != nil && r.canVote(e) && !e.configuration.Scheme.EarlyVotes {
		if s := e.getStream(r.site, mainLane); s.origin == r.site && s.horizon != order.MaxTimestamp {
			b.stream, b.readUpperBound = s, max(s.horizon, e.logs[r.site].getLast().closed[s.id], b.timeoutBound)
		}
	}
}

// addBarrierReply counts the reply of site for each barrier through number that still needs one.
func (r *Replica) addBarrierReply(site knowledge.Site, number barrierNumber, firstEpoch order.Epoch, progressReports []replicationProgress) {
	for _, b := range r.reads.barriers {
		if b.number > number {
			return
		}
		r.countReply(b, site, firstEpoch, progressReports)
	}
}

func (r *Replica) countReply(b *barrier, site knowledge.Site, firstEpoch order.Epoch, progressReports []replicationProgress) {
	h, sender := &r.peers[site].header, r.identity.member
	if site != r.site {
		sender = h.member
	}
	if h.latestEpoch > r.epochs.getLatestNumber() {
		return
	}
	if site != r.site && firstEpoch > h.issuingEpoch { // This reply of a joining site would make the reads wait for its switch time.
		return
	}
	if firstEpoch == 0 || b.senders[site] == sender || r.getRepliers(b).Count() >= r.getMajority() {
		return
	}
	b.senders[site], b.openers = sender, b.openers.Without(site)
	r.epochs.fenced = max(r.epochs.fenced, h.issuingEpoch)
	b.firstEpoch = max(b.firstEpoch, firstEpoch)
	if b.isOpenAt(site, firstEpoch, progressReports) {
		b.openers = b.openers.With(site)
	}
	r.correctTimeoutBound(b, site)
	for index := range progressReports {
		if named := findReplicationProgress(b.named, progressReports[index].epoch); named != nil {
			named.mergeReplicationProgress(&progressReports[index])
		} else {
			b.named = append(b.named, progressReports[index])
		}
	}
}

// isAnswered reports whether b names every proposal that was executed before it was sent, and this replica holds them.
func (r *Replica) isAnswered(b *barrier) bool {
	return r.getRepliers(b).Count() >= r.getMajority() && r.holdsNamedProposals(b)
}

// getRepliers returns the sites whose reply to b is from the boot that the latest epoch names. A
// replaced incarnation or boot may still run, and lacks what its successor has accepted.
func (r *Replica) getRepliers(b *barrier) (repliers knowledge.SiteSet) {
	if latest := r.epochs.getLatest(); latest != nil {
		for site, member := range latest.configuration.Members {
			if b.senders[site] == member {
				repliers = repliers.With(knowledge.Site(site))
			}
		}
	}
	return repliers
}

// isOpenAt reports whether a reply proves that site had neither frozen the epoch of the barrier's stream
// nor closed that stream above the read upper bound.
func (b *barrier) isOpenAt(site knowledge.Site, firstEpoch order.Epoch, progressReports []replicationProgress) bool {
	if b.stream == nil || firstEpoch > b.stream.epoch.number {
		return false
	}
	held, log := findReplicationProgress(progressReports, b.stream.epoch.number), &b.stream.epoch.logs[site]
	return held != nil && !held.isFrozen && log.getCount() >= held.entries[site] && log.getLast().closed[b.stream.id] <= b.readUpperBound
}

// getReadUpperBound returns a position above which nothing had been executed anywhere when b was sent. That
// is known if the acceptors of one alternative of this site's stream were all still open: a proposal
// just above the read upper bound was then possible, on any key. It keeps a read of a hot key from waiting for
// writes that were issued after it.
func (b *barrier) getReadUpperBound() order.Position {
	if b.stream != nil && slices.ContainsFunc(b.stream.role.Requirement, func(a knowledge.Alternative) bool { return b.openers.HasAll(a.Acceptors) }) {
		return order.Position{Epoch: b.stream.epoch.number, Timestamp: b.readUpperBound}
	}
	return order.Position{Epoch: math.MaxUint64}
}

// completeReads answers the reads for which every proposal that their barrier names on their keys is
// executed or aborted.
func (r *Replica) completeReads() {
	r.reads.isLoading, r.reads.isAwaitingRows, r.reads.hasScanned = false, false, false
	r.retryWaitingReads()
	r.startLocalReads()
	r.completeLocalGroups()
	r.reads.isPaused = false
	for sliceEnd := r.executor.slicer.startTimeSlice(); len(r.reads.barriers) > 0 && !r.reads.isPaused; {
		b := r.reads.barriers[0]
		if r.isAnswered(b) && r.holdsTimedOutProposals(b) {
			r.reads.local.moveReadsTo(b)
			r.completeBarrier(b, b.getReadUpperBound())
		} else if r.now.Monotonic <= b.deadline {
			break
		}
		r.reads.removeFirstBarrier()
		r.reads.isPaused = r.executor.slicer.shouldPause(sliceEnd)
	}
	if !r.executor.isBatchRunning {
		r.executor.endEvaluations()
	}
}

// retryWaitingReads examines only the first of consecutive reads that wait for one proposal.
func (r *Replica) retryWaitingReads() {
	blockingLimit := order.Position{Epoch: math.MaxUint64}
	r.reads.waiting = slices.DeleteFunc(r.reads.waiting, func(w waitingRead) bool {
		if w.limit == blockingLimit {
			return false
		}
		if len(w.request.Keys) == 1 && !w.request.isProposal && !r.hasReachedReadLimit(w) {
			blockingLimit = w.limit
			return false
		}
		return r.tryRead(w)
	})
}

func (r *Replica) completeBarrier(b *barrier, readUpperBound order.Position) {
	var limit, batchLimit order.Position
	var limitKeys []order.KeyHash
	if r.executor.isBatchRunning {
		batchLimit = r.executor.highestBatched
	}
	for group := range slices.Chunk(b.reads, prefetchBatchSize) {
		r.prefetchReads(group)
		for _, q := range group {
			if q.isProposal {
				continue
			}
			if len(q.Keys) == 0 || !slices.Equal(q.Keys, limitKeys) {
				limit, limitKeys = r.findReadLimit(b, readUpperBound, r.listAwaitedKeys(q)), q.Keys
			}
			w := waitingRead{q, limit, batchLimit}
			if limit.IsBefore(q.snapshotPosition) {
				w.limit = q.snapshotPosition
			}
			if !r.tryRead(w) {
				r.reads.waiting = append(r.reads.waiting, w)
			}
		}
	}
}

// restartWaitingReads gives them a new barrier, after a snapshot has replaced the state.
func (q *readQueue) restartWaitingReads() {
	q.watches.restoredAfter = q.watches.lastNumber
	for _, w := range q.waiting {
		q.unsent = append(q.unsent, w.request)
	}
	q.waiting = nil
}

// holdsNamedProposals reports whether this replica knows the keys of every proposal that b names and
// that may commit.
func (r *Replica) holdsNamedProposals(b *barrier) bool {
	if !r.isFrontierVisible() {
		return false
	}
	if r.positions.frontier.IsBefore(order.Position{Epoch: b.firstEpoch - 1, Timestamp: order.MaxTimestamp}) {
		return false
	}
	for index := range b.named {
		named := &b.named[index]
		if named.epoch < r.positions.frontier.Epoch {
			continue
		}
		e := r.epochs.getEpoch(named.epoch)
		if e == nil {
			return false
		}
		for id := range e.streams {
			if s := &e.streams[id]; s.getCount() < named.proposals[id] && s.horizon != order.MaxTimestamp {
				return false
			}
		}
	}
	return true
}

func (b *barrier) namesProposal(p *proposal) bool {
	id := p.getID()
	if id.epoch < b.firstEpoch || p.timestamp <= b.timeoutBound {
		return true
	}
	named := findReplicationProgress(b.named, id.epoch)
	return named != nil && id.sequence <= named.proposals[id.stream]
}

// findReadLimit returns the position of the last pending proposal on keys that b names, up to read upper bound.
// With no keys, it returns the position of the last such proposal on any key, pending or not.
func (r *Replica) findReadLimit(b *barrier, readUpperBound order.Position, keys []order.KeyHash) order.Position {
	var limit order.Position
	raiseLimit := func(p *proposal) (isNamed bool) {
		if isNamed = b.namesProposal(p); isNamed && limit.IsBefore(p.getPosition()) {
			limit = p.getPosition()
		}
		return isNamed
	}
	for _, key := range keys {
		queue := r.scheduler.GetQueue(key)
		for _, p := range slices.Backward(queue[:scheduler.CountThrough(queue, readUpperBound)]) {
			if p.IsEnqueued() && raiseLimit(r.scheduler.GetProposal(p.Entry)) {
				break
			}
		}
	}
	if len(keys) > 0 {
		return limit
	}
	for _, e := range r.epochs.retained {
		for index := range e.streams {
			for _, p := range slices.Backward(e.streams[index].proposals) {
				if !readUpperBound.IsBefore(p.getPosition()) && raiseLimit(p) {
					break
				}
			}
		}
	}
	return limit
}

// tryRead evaluates w or adds it to the next batch, unless it must wait. It reports whether w has stopped being a waiting read.
func (r *Replica) tryRead(w waitingRead) bool {
	q := w.request
	if q.isProposal {
		return true
	}
	if q.prefetchTicket != 0 && !r.executor.hasPrefetchedRead(q) {
		r.reads.isAwaitingRows = true
		return false
	}
	if r.executor.isBatchRunning {
		return r.addReadTask(w)
	}
	if q.hasUnfinishedPredecessor() || !r.hasReachedReadLimit(w) {
		return false
	}
	if r.executor.replyBytes >= maxStepReplyBytes || !r.executor.loadLongRows(q.Keys, q.Payload, &q.loadCursor) {
		r.reads.isLoading = true
		return false
	}
	if !q.wasOffloaded && q.isLarge() {
		return r.offloadRead(w)
	}
	if status := r.checkRequest(q); status != ClaimValid {
		return r.refuseRead(q, status)
	}
	if len(q.Keys) == 0 {
		if r.shouldDelayScans != nil && r.shouldDelayScans() {
			return false
		}
		if !r.hasTimeToScan() {
			r.reads.isLoading = true
			return false
		}
		r.writeCheckpoint()
	}
	start := r.executor.measureUsage(q.IsMeasured, Usage{})
	reply, ok := r.executor.evaluateRead(q.Payload, q.ObserveRows)
	q.usage = r.executor.measureUsage(q.IsMeasured, start)
	r.answerRead(q, reply, ok)
	return true
}

// hasTimeToScan precedes each evaluation of a read without keys. The first of a step starts a time slice.
func (r *Replica) hasTimeToScan() bool {
	if r.reads.hasScanned {
		return !r.executor.slicer.shouldPause(r.reads.scanSliceEnd)
	}
	r.reads.hasScanned, r.reads.scanSliceEnd = true, r.executor.slicer.startTimeSlice()
	return true
}

// refuseRead finishes q if status is final, and reports whether it is.
func (r *Replica) refuseRead(q *request, status ClaimStatus) bool {
	switch status {
	case ClaimMoved:
		q.deliverResult(OutcomeMoved, nil)
	case ClaimRestoring:
		q.deliverResult(OutcomeRestoring, nil)
	case ClaimPending, ClaimValid, ClaimPaused:
		return false
	}
	r.finishRequest(q)
	return true
}

// answerRead takes the results of evaluateRead.
func (r *Replica) answerRead(q *request, reply []byte, ok bool) {
	if !ok || r.reads.watches.hasChanged(q) || r.hasChangedSlot(q) {
		if !ok || !r.restartLocalRead(q) {
			r.repeatRead(q)
		}
		return
	}
	if q.isLocal {
		r.counters.LocalReads++
	} else {
		r.counters.BarrierReads++
	}
	q.deliverResult(OutcomeExecuted, reply)
	q.isReusable = q.unlinkSuccessors()
	r.finishRequest(q)
}

// repeatRead is for a read that has found an expired or changed key. Every replica would queue and execute each key of its
// proposal, so a large one first takes new barriers for a quarter of its timeout, while the sweep removes expired keys.
func (r *Replica) repeatRead(q *request) {
	if !r.prefersNewBarrier(q) {
		r.convertWithSuccessors(q)
		return
	}
	q.wasOffloaded = false
	r.queueForBarrier(q)
}

func (r *Replica) prefersNewBarrier(q *request) bool {
	return q.isLarge() && q.deadline-r.now.Monotonic >= r.limits.RequestTimeout*3/4
}

// convertWithSuccessors is convertToProposal for q and the reads that wait for it (rule 8). Each of those is evaluated
// only after its predecessors, so it would otherwise cost its pipeline a round trip of its own.
func (r *Replica) convertWithSuccessors(q *request) {
	isVisited := map[*request]bool{}
	for pending := []*request{q}; len(pending) > 0; pending = pending[1:] {
		for _, successor := range pending[0].successors {
			if !isVisited[successor] && !successor.isProposal && !r.prefersNewBarrier(successor) {
				isVisited[successor], pending = true, append(pending, successor)
			}
		}
		r.convertToProposal(pending[0])
	}
}

func (r *Replica) hasReachedReadLimit(w waitingRead) bool {
	if r.positions.frontier.IsBefore(w.request.snapshotPosition) {
		return false
	}
	if !r.positions.stable.IsBefore(w.limit) && r.GetCompletePosition() == r.positions.stable {
		return true
	}
	return len(w.request.Keys) > 0 && !slices.ContainsFunc(r.listAwaitedKeys(w.request), func(key order.KeyHash) bool {
		queue := r.scheduler.GetQueue(key)
		return len(queue) > 0 && !w.limit.IsBefore(queue[0].Position)
	})
}
