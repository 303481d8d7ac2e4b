package replica

import (
	"math"
	"sort"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// replicationProgress states how much of an epoch a replica holds, without gaps.
type replicationProgress struct {
	epoch              order.Epoch
	proposals          [maxStreams]sequence
	entries            [knowledge.MaxSites]logIndex
	isFrozen, isSealed bool
	// sources are the sites whose streams and vote logs the addressee should relay, besides its own.
	sources knowledge.SiteSet
}

// cursor is what a peer will hold of an epoch once the messages in flight arrive.
type cursor struct {
	replicationProgress
	forwarded  [laneCount]sequence
	isComplete bool // the peer takes no more data of this epoch
}

// sentMessage is a message with data that its receiver has not acknowledged.
type sentMessage struct {
	number messageNumber
	size   int
}

func (p *peer) acknowledgeMessages(number messageNumber) {
	p.transfers.acknowledgeReferences(number)
	for len(p.inFlight) > 0 && p.inFlight[0].number <= number {
		p.inFlightBytes -= p.inFlight[0].size
		p.inFlight = p.inFlight[1:]
	}
}

func (e *epoch) getReplicationProgress() replicationProgress {
	held := replicationProgress{epoch: e.number, isFrozen: e.isFrozen(), isSealed: e.seal != nil}
	for index := range e.streams {
		held.proposals[index] = e.streams[index].getCount()
	}
	for site := range e.logs {
		held.entries[site] = e.logs[site].getCount()
	}
	return held
}

// mergeReplicationProgress raises h to cover other.
func (h *replicationProgress) mergeReplicationProgress(other *replicationProgress) {
	for index := range h.proposals {
		h.proposals[index] = max(h.proposals[index], other.proposals[index])
	}
	for site := range h.entries {
		h.entries[site] = max(h.entries[site], other.entries[site])
	}
	h.isSealed = h.isSealed || other.isSealed
}

func findReplicationProgress(progressReports []replicationProgress, number order.Epoch) *replicationProgress {
	for index := range progressReports {
		if progressReports[index].epoch == number {
			return &progressReports[index]
		}
	}
	return nil
}

// collectProgressReports returns a replication progress for each epoch that is not both sealed and finished. An epoch
// that finished without a seal may still need one, for a replica that saw less of it.
func (r *Replica) collectProgressReports() []replicationProgress {
	progressReports := make([]replicationProgress, 0, len(r.epochs.retained))
	for _, e := range r.epochs.retained {
		if e.seal == nil || !r.positions.isFinished(e) {
			progressReports = append(progressReports, e.getReplicationProgress())
		}
	}
	return progressReports
}

// updateCursors applies the last header of site. With shouldRewind, all that was sent beyond it is
// sent again.
func (r *Replica) updateCursors(site knowledge.Site, shouldRewind bool) {
	p := &r.peers[site]
	if shouldRewind {
		p.sentEpoch = 0
	}
	p.sentEpoch = max(p.sentEpoch, p.header.latestEpoch)
	for _, e := range r.epochs.retained {
		c := &e.cursors[site]
		if shouldRewind {
			*c = cursor{}
		}
		held := findReplicationProgress(p.header.progressReports, e.number)
		c.isComplete = held == nil && e.number <= p.header.latestEpoch
		if held != nil {
			c.mergeReplicationProgress(held)
			c.sources = held.sources
		}
	}
}

// collectMessageData adds to message what site lacks, and reports whether that was all of it.
func (r *Replica) collectMessageData(site knowledge.Site, message *Message, initialBudget int) bool {
	p := &r.peers[site]
	defer func() { message.transfers = p.transfers.finishSection(r.now.Monotonic - r.limits.RequestTimeout) }()
	if !r.links.connected.Has(site) || p.header.stable.IsBefore(r.positions.truncationPosition) {
		if r.links.heard.Has(site) {
			message.seals = r.epochs.collectSeals(&p.header) // It compares them with its history before it takes a snapshot.
		}
		return false
	}
	if len(r.epochs.retained) == 0 {
		return true
	}
	collector := collector{data: &message.data, budget: initialBudget, author: r.site, receiver: p, now: r.now.Monotonic}
	collector.isForNonVoter = !r.epochs.getLatest().configuration.Scheme.Live.Has(site)
	collector.needsBase = p.sentEpoch+1 < r.epochs.retained[0].number
	for _, e := range r.epochs.retained {
		if e.number > p.sentEpoch {
			message.configurations = append(message.configurations, *e.configuration)
			p.sentEpoch = e.number
		}
		c := &e.cursors[site]
		if c.isComplete {
			continue
		}
		if e.seal != nil && !c.isSealed {
			message.seals = append(message.seals, *e.seal)
			c.isSealed = true
		}
		collector.collectRuns(e, c, knowledge.NewSiteSet(r.site))
		if own := e.getStream(r.site, mainLane); own.origin == site {
			message.forwards = collector.appendForwards(message.forwards, e, c, r.site)
		}
		collector.collectRuns(e, c, c.sources.Without(r.site)|r.findStoppedSources(e).Without(site)) // Relays get what is left.
	}
	if collector.needsBase {
		message.base = r.epochs.buildBase(r.positions.truncationPosition)
	}
	collector.budget -= p.transfers.addWaitingChunks(min(collector.budget, p.linkBudget/spreadBudgetDivisor), r.now.Monotonic)
	if size := initialBudget - collector.budget; size > 0 {
		p.inFlight = append(p.inFlight, sentMessage{p.sentNumber, size})
		p.inFlightBytes += size
	}
	r.counters.RelayedRuns += collector.relayedCount
	r.cadence.isUrgent = r.cadence.isUrgent || collector.isTruncated && initialBudget > 0
	return !collector.isTruncated
}

// collectUnstoredData returns the proposals and entries that are not in a log record yet, and their approximate size.
func (r *Replica) collectUnstoredData() (unstored data, size int) {
	unstored = r.spareRuns
	collector := collector{data: &unstored, budget: math.MaxInt}
	for _, e := range r.epochs.retained {
		collector.collectRuns(e, &e.cursors[r.site], knowledge.NewFullSiteSet(r.siteCount))
	}
	return unstored, math.MaxInt - collector.budget
}

// collector gathers the data that lies beyond cursors, within a budget of bytes, and advances them.
type collector struct {
	data         *data
	budget       int
	author       knowledge.Site
	receiver     *peer // nil for the log
	now          time.Duration
	relayedCount uint64
	isTruncated  bool
	needsBase    bool // a cursor was below what is retained
	// isForNonVoter orders a backlog by timestamp.
	isForNonVoter bool
}

func (k *collector) collectRuns(e *epoch, c *cursor, sources knowledge.SiteSet) {
	if !c.isSealed { // A seal replaces the vote logs.
		k.collectEntries(e, c, sources)
	}
	for k.budget > 0 && k.isForNonVoter {
		oldest := e.findOldestUnsentArchived(c, sources)
		if oldest == order.MaxTimestamp {
			break
		}
		k.collectProposals(e, c, sources, oldest.Add(backlogRunDuration))
	}
	k.collectProposals(e, c, sources, order.MaxTimestamp)
}

// backlogRunDuration is the range of timestamps after which a backlog changes to the next stream. Its receiver can execute only
// as far as it has every stream. See journal/bugs/backlog-starves-later-streams.md.
const backlogRunDuration = 100 * time.Millisecond

// findOldestUnsentArchived returns the lowest timestamp of the archived proposals of sources beyond c, or order.MaxTimestamp.
func (e *epoch) findOldestUnsentArchived(c *cursor, sources knowledge.SiteSet) order.Timestamp {
	oldest := order.MaxTimestamp
	for index := range e.streams {
		if s := &e.streams[index]; sources.Has(s.origin) && max(c.proposals[index], s.base) < s.getLastArchived() {
			oldest = min(oldest, s.getTimestamp(max(c.proposals[index], s.base)+1))
		}
	}
	return oldest
}

func (k *collector) collectProposals(e *epoch, c *cursor, sources knowledge.SiteSet, through order.Timestamp) {
	for index := range e.streams {
		s := &e.streams[index]
		if !sources.Has(s.origin) || c.proposals[index] >= s.getCount() {
			continue
		}
		k.needsBase = k.needsBase || c.proposals[index] < s.base
		first := max(c.proposals[index], s.base) + 1
		var proposals []*proposal
		if through != order.MaxTimestamp {
			if first <= s.getCount() && s.getTimestamp(first) <= through {
				proposals = k.takeProposals(first, max(s.countThrough(through), first), s.getProposal)
			}
		} else if proposals = k.takeSuffix(s, first); proposals == nil {
			proposals = k.takeProposals(first, s.getCount(), s.getProposal)
		}
		c.proposals[index] = first - 1 + sequence(len(proposals))
		if len(proposals) > 0 {
			k.data.proposalRuns = append(k.data.proposalRuns, proposalRun{first: proposalID{e.number, s.id, first}, proposals: proposals})
		}
	}
}

func (k *collector) collectEntries(e *epoch, c *cursor, sources knowledge.SiteSet) {
	for site := range sources.All() {
		if int(site) >= len(e.logs) || c.entries[site] >= e.logs[site].getCount() {
			continue
		}
		log := &e.logs[site]
		k.needsBase = k.needsBase || c.entries[site] < log.base
		first := max(c.entries[site], log.base) + 1
		entries := log.entries[first-1-log.base:]
		// Entries are small and unblock decisions, so they get up to half of the budget, and a few are sent even without one.
		if limit := max(k.budget/2/entryWireBytes, 2); len(entries) > limit {
			entries, k.isTruncated = entries[:limit], true
		}
		k.budget -= len(entries) * entryWireBytes
		c.entries[site] = first - 1 + logIndex(len(entries))
		k.data.entryRuns = append(k.data.entryRuns, entryRun{e.number, site, first, entries})
		if site != k.author {
			k.relayedCount++
		}
	}
}

// entryWireBytes approximates the encoded size of an entry.
const entryWireBytes = 96

// getWireSize approximates the encoded size of a proposal.
func getWireSize(keys []order.KeyHash, payload []byte) int { return len(payload) + 16*len(keys) }

// takeSuffix returns the proposals of s from first on without a copy, or nil if any is archived, large or beyond the budget.
func (k *collector) takeSuffix(s *stream, first sequence) []*proposal {
	if first <= s.getLastArchived() {
		return nil
	}
	suffix, budget := s.proposals[first-1-s.getLastArchived():], k.budget
	for _, p := range suffix {
		if budget <= 0 || len(p.payload) > maxUnsplitBytes {
			return nil
		}
		budget -= getWireSize(p.keys, p.payload)
	}
	k.budget = budget
	return suffix
}

// takeProposals returns as many of the proposals from first to last as the budget allows. The last one may exceed it, unless its payload is large.
func (k *collector) takeProposals(first, last sequence, getProposal func(sequence) *proposal) []*proposal {
	proposals := make([]*proposal, 0, min(last+1-first, 256))
	for number := first; number <= last; number++ {
		if k.budget <= 0 {
			k.isTruncated = true
			break
		}
		p := getProposal(number)
		size := getWireSize(p.keys, p.payload)
		if len(p.payload) > maxUnsplitBytes && k.receiver != nil {
			p, size = k.receiver.transfers.splitProposal(p, k.budget, k.receiver.sentNumber, k.now)
		}
		if k.budget -= size; p == nil {
			k.isTruncated = true
			break
		}
		proposals = append(proposals, p)
	}
	return proposals
}

// getUnforwarded returns the part of the backlog after the sequence forwarded.
func (s *stream) getUnforwarded(forwarded sequence) []*proposal {
	index := sort.Search(len(s.backlog), func(index int) bool { return s.backlog[index].sequence > forwarded })
	return s.backlog[index:]
}

// appendForwards appends the unissued proposals of site's streams that its delegate has not been sent.
func (k *collector) appendForwards(runs []forwardRun, e *epoch, c *cursor, site knowledge.Site) []forwardRun {
	for lane := range lane(laneCount) {
		unsent := e.getStream(site, lane).getUnforwarded(c.forwarded[lane])
		getUnsent := func(number sequence) *proposal { return unsent[number-1] }
		if proposals := k.takeProposals(1, sequence(len(unsent)), getUnsent); len(proposals) > 0 {
			runs = append(runs, newForwardRun(proposals, unsent, k.receiver))
			c.forwarded[lane] = proposals[len(proposals)-1].sequence
		}
	}
	return runs
}
