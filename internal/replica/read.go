package replica

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// barrierNumber counts the barriers of one boot. A reply to one also answers all before it.
type barrierNumber uint64

// barrier serves the reads that arrived before it was sent.
type barrier struct {
	number   barrierNumber
	deadline time.Duration
	reads    []*request
	// incarnations has the sender of each site's reply. See getRepliers.
	incarnations [knowledge.MaxSites]IncarnationID
	// The replies name every proposal of the epochs below firstEpoch, and those that named covers.
	firstEpoch order.Epoch
	named      []holding

	// While stream, this site's main stream, is open above ceiling, no replica can execute a proposal
	// above ceiling. openers are the repliers that had not closed it further. See getCeiling.
	stream  *stream
	ceiling order.Timestamp
	openers knowledge.SiteSet
}

// readState is the part of a Replica that tracks barrier reads.
type readState struct {
	unsentReads  []*request
	barriers     []*barrier
	waitingReads []waitingRead // past their barrier, and waiting for a proposal or a predecessor
	lastBarrier  barrierNumber
	// evaluatedPayload is the last read of the current completeReads, during which nothing executes. Equal ones share evaluatedReply.
	evaluatedPayload, evaluatedReply []byte
}

type waitingRead struct {
	request *request
	// limit is the last proposal that the read must wait for.
	limit order.Position
}

// getBarrierEpoch returns the epoch from which this replica's holdings are evidence for a barrier, or
// zero if there is none. Another run or incarnation of the replica may have held more of the epochs before it.
func (r *Replica) getBarrierEpoch() (first order.Epoch) {
	unfinished := r.stable.Epoch
	if r.stable.Timestamp == order.MaxTimestamp {
		unfinished++
	}
	for _, e := range slices.Backward(r.epochs) {
		if e.configuration.Members[r.site] != r.member {
			break
		}
		first = max(e.number, unfinished)
	}
	return first
}

// startBarrier starts one barrier for all reads that arrived since the last flush.
func (r *Replica) startBarrier() {
	if len(r.unsentReads) == 0 {
		return
	}
	r.lastBarrier++
	b := &barrier{number: r.lastBarrier, deadline: r.now.Monotonic + r.limits.RequestTimeout, reads: r.unsentReads}
	if e := r.getIssuingEpoch(); e != nil && r.canVote(e) && !e.configuration.Scheme.EarlyVotes {
		if s := e.getStream(r.site, mainLane); s.origin == r.site && s.horizon != order.MaxTimestamp {
			b.stream, b.ceiling = s, max(s.horizon, e.logs[r.site].getLast().closed[s.id])
		}
	}
	r.barriers = append(r.barriers, b)
	r.unsentReads = make([]*request, 0, len(r.unsentReads))
	r.addBarrierReply(r.site, r.lastBarrier, r.getBarrierEpoch(), r.collectHoldings())
}

// addBarrierReply counts the reply of site for each barrier through number that still needs one.
func (r *Replica) addBarrierReply(site knowledge.Site, number barrierNumber, firstEpoch order.Epoch, holdings []holding) {
	h, incarnation := &r.peers[site].header, r.member.Incarnation
	if site != r.site {
		incarnation = h.member.Incarnation
	}
	if h.latestEpoch > r.getLatestEpochNumber() {
		return
	}
	for _, b := range r.barriers {
		if b.number > number || firstEpoch == 0 {
			return
		}
		if b.incarnations[site] == incarnation || r.getRepliers(b).Count() >= r.getMajority() {
			continue
		}
		b.incarnations[site], b.openers = incarnation, b.openers.Without(site)
		r.fenceEpoch = max(r.fenceEpoch, h.issuingEpoch)
		b.firstEpoch = max(b.firstEpoch, firstEpoch)
		if b.isOpenAt(site, firstEpoch, holdings) {
			b.openers = b.openers.With(site)
		}
		for index := range holdings {
			if named := findHolding(b.named, holdings[index].epoch); named != nil {
				named.mergeHolding(&holdings[index])
			} else {
				b.named = append(b.named, holdings[index])
			}
		}
	}
}

// getRepliers returns the sites whose reply to b is from the incarnation that the latest epoch names. A
// replaced incarnation may still run, and lacks what its successor has accepted.
func (r *Replica) getRepliers(b *barrier) (repliers knowledge.SiteSet) {
	if latest := r.getLatestEpoch(); latest != nil {
		for site, member := range latest.configuration.Members {
			if b.incarnations[site] == member.Incarnation {
				repliers = repliers.With(knowledge.Site(site))
			}
		}
	}
	return repliers
}

// isOpenAt reports whether a reply proves that site had neither frozen the epoch of the barrier's stream
// nor closed that stream above the ceiling.
func (b *barrier) isOpenAt(site knowledge.Site, firstEpoch order.Epoch, holdings []holding) bool {
	if b.stream == nil || firstEpoch > b.stream.epoch.number {
		return false
	}
	held, log := findHolding(holdings, b.stream.epoch.number), &b.stream.epoch.logs[site]
	return held != nil && !held.isFrozen && log.getCount() >= held.entries[site] && log.getLast().closed[b.stream.id] <= b.ceiling
}

// getCeiling returns a position above which nothing had been executed anywhere when b was sent. That
// is known if the acceptors of one alternative of this site's stream were all still open: a proposal
// just above the ceiling was then possible, on any key. It keeps a read of a hot key from waiting for
// writes that were issued after it.
func (b *barrier) getCeiling() order.Position {
	if b.stream != nil && slices.ContainsFunc(b.stream.role.Requirement, func(a knowledge.Alternative) bool { return b.openers.HasAll(a.Acceptors) }) {
		return order.Position{Epoch: b.stream.epoch.number, Timestamp: b.ceiling}
	}
	return order.Position{Epoch: math.MaxUint64}
}

// completeReads answers the reads for which every proposal that their barrier names on their keys is
// executed or aborted.
func (r *Replica) completeReads() {
	r.isReadLoading, r.replyBytes = false, 0
	r.retryWaitingReads()
	r.areReadsPaused = false
	for sliceEnd := r.startTimeSlice(); len(r.barriers) > 0 && !r.areReadsPaused; {
		b := r.barriers[0]
		if r.getRepliers(b).Count() >= r.getMajority() && r.holdsNamedProposals(b) {
			r.completeBarrier(b)
		} else if r.now.Monotonic <= b.deadline {
			break
		}
		r.barriers[0], r.barriers = nil, r.barriers[1:]
		r.areReadsPaused = r.shouldPause(sliceEnd)
	}
	r.evaluatedPayload, r.evaluatedReply = nil, nil
}

// retryWaitingReads examines only the first of consecutive reads that wait for one proposal.
func (r *Replica) retryWaitingReads() {
	blockingLimit := order.Position{Epoch: math.MaxUint64}
	r.waitingReads = slices.DeleteFunc(r.waitingReads, func(w waitingRead) bool {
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

func (r *Replica) completeBarrier(b *barrier) {
	ceiling := b.getCeiling()
	var limit order.Position
	var limitKeys []order.KeyHash
	for group := range slices.Chunk(b.reads, prefetchBatchSize) {
		r.prefetchReads(group)
		for _, q := range group {
			if q.isProposal {
				continue
			}
			if len(q.Keys) == 0 || !slices.Equal(q.Keys, limitKeys) {
				limit, limitKeys = r.findReadLimit(b, ceiling, q.Keys), q.Keys
			}
			if w := (waitingRead{q, limit}); !r.tryRead(w) {
				r.waitingReads = append(r.waitingReads, w)
			}
		}
	}
}

// restartWaitingReads gives them a new barrier.
func (r *Replica) restartWaitingReads() {
	for _, w := range r.waitingReads {
		r.unsentReads = append(r.unsentReads, w.request)
	}
	r.waitingReads = nil
}

// holdsNamedProposals reports whether this replica knows the keys of every proposal that b names and
// that may commit.
func (r *Replica) holdsNamedProposals(b *barrier) bool {
	if r.frontier.IsBefore(order.Position{Epoch: b.firstEpoch - 1, Timestamp: order.MaxTimestamp}) {
		return false
	}
	for index := range b.named {
		named := &b.named[index]
		if named.epoch < r.frontier.Epoch {
			continue
		}
		e := r.getEpoch(named.epoch)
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
	if id.epoch < b.firstEpoch {
		return true
	}
	named := findHolding(b.named, id.epoch)
	return named != nil && id.sequence <= named.proposals[id.stream]
}

// findReadLimit returns the position of the last pending proposal on keys that b names, up to ceiling.
// With no keys, it returns the position of the last such proposal on any key, pending or not.
func (r *Replica) findReadLimit(b *barrier, ceiling order.Position, keys []order.KeyHash) order.Position {
	var limit order.Position
	raiseLimit := func(proposals []*proposal) {
		count := sort.Search(len(proposals), func(index int) bool { return ceiling.IsBefore(proposals[index].getPosition()) })
		for _, p := range slices.Backward(proposals[:count]) {
			if (p.isPending() || len(keys) == 0) && b.namesProposal(p) {
				if limit.IsBefore(p.getPosition()) {
					limit = p.getPosition()
				}
				return
			}
		}
	}
	for _, key := range keys {
		raiseLimit(r.keys.getQueue(key))
	}
	if len(keys) == 0 {
		for _, e := range r.epochs {
			for index := range e.streams {
				raiseLimit(e.streams[index].proposals)
			}
		}
	}
	return limit
}

// tryRead evaluates w unless it must wait, and reports whether it has stopped being a waiting read.
func (r *Replica) tryRead(w waitingRead) bool {
	q := w.request
	if q.isProposal {
		return true
	}
	if q.hasUnfinishedPredecessor() || !r.hasReachedReadLimit(w) {
		return false
	}
	if r.replyBytes >= maxStepReplyBytes || !r.loadLongRows(q.Keys, q.Payload, &q.loadCursor) {
		r.isReadLoading = true
		return false
	}
	switch r.checkRequest(q) {
	case ClaimPending:
		return false
	case ClaimMoved:
		q.deliverResult(OutcomeMoved, nil)
		r.finishRequest(q)
		return true
	case ClaimRestoring:
		q.deliverResult(OutcomeRestoring, nil)
		r.finishRequest(q)
		return true
	case ClaimValid:
	}
	if len(q.Keys) == 0 {
		r.writeCheckpoint()
	}
	reply, ok := r.evaluateRead(q.Payload)
	if !ok {
		r.convertToProposal(q)
		return true
	}
	r.counters.BarrierReads++
	q.deliverResult(OutcomeExecuted, reply)
	q.isReusable = q.unlinkSuccessors()
	r.finishRequest(q)
	return true
}

func (r *Replica) evaluateRead(payload []byte) (reply []byte, ok bool) {
	if r.evaluatedReply != nil && string(payload) == string(r.evaluatedPayload) {
		return r.evaluatedReply, true
	}
	if reply, ok = r.machine.Read(payload); ok {
		r.evaluatedPayload, r.evaluatedReply = payload, slices.Clip(reply)
		r.replyBytes += len(reply)
	}
	return slices.Clip(reply), ok
}

func (r *Replica) hasReachedReadLimit(w waitingRead) bool {
	if !r.stable.IsBefore(w.limit) {
		return true
	}
	return len(w.request.Keys) > 0 && !slices.ContainsFunc(w.request.Keys, func(key order.KeyHash) bool {
		queue := r.keys.getQueue(key)
		return len(queue) > 0 && !w.limit.IsBefore(queue[0].getPosition())
	})
}
