package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// epochLog has the epochs from that of the truncation position on, with their proposals and vote logs.
//
// Invariants:
//  1. The numbers of retained are consecutive.
//  2. retainedBytes is not negative, and is zero if retained is empty.
type epochLog struct {
	retained      []*epoch
	pastDecisions []decision // of the last discarded epochs, ascending
	retainedBytes int
	freeProposals proposalPool
	issuing       order.Epoch // in which this site proposes
	// fenced is the highest epoch known to be in use here or at a barrier's replier. Its fences apply.
	fenced order.Epoch
	// minDeadline must precede the deadline of a client's write in the issuing epoch (rule 22).
	minDeadline order.Timestamp
}

func (l *epochLog) appendEpoch(e *epoch) {
	if len(l.retained) > 0 && e.number != l.getLatestNumber()+1 {
		failInvariant("epoch %d is appended after epoch %d", e.number, l.getLatestNumber())
	}
	l.retained = append(l.retained, e)
}

// discardOldest keeps only the decision of the first retained epoch.
func (l *epochLog) discardOldest() {
	e := l.retained[0]
	for index := range e.streams {
		l.discardProposals(&e.streams[index], e.streams[index].getCount())
	}
	for site := range e.logs {
		l.discardEntries(&e.logs[site], e.logs[site].getCount(), emptyEntry)
	}
	l.addPastDecision(e)
	l.retained[0], l.retained = nil, l.retained[1:]
	if l.retainedBytes < 0 || len(l.retained) == 0 && l.retainedBytes != 0 {
		failInvariant("retainedBytes is %d for the %d epochs after epoch %d", l.retainedBytes, len(l.retained), e.number)
	}
}

func (l *epochLog) discardProposals(s *stream, count sequence) {
	l.retainedBytes -= s.discardPrefix(count)
}

func (l *epochLog) appendProposal(s *stream, added *proposal, offset LogOffset) {
	added.stream, added.sequence, added.offset = s, s.getCount()+1, offset
	s.proposals = slab.AppendToQueue(s.proposals, &s.proposalStorage, added)
	l.retainedBytes += added.getSize()
}

func (l *epochLog) appendEntry(log *voteLog, added *entry, offset LogOffset) {
	added.offset = offset
	log.entries = append(log.entries, added)
	l.retainedBytes += entryBytes
}

// discardEntries raises the base of log to index, which may lie beyond the held entries.
func (l *epochLog) discardEntries(log *voteLog, index logIndex, baseEntry *entry) {
	if index <= log.base {
		return
	}
	discarded := log.entries[:min(index, log.getCount())-log.base]
	l.retainedBytes -= len(discarded) * entryBytes
	clear(discarded)
	log.base, log.baseEntry, log.entries = index, baseEntry, log.entries[len(discarded):]
	log.integrated = max(log.integrated, index)
}

// getEpoch returns a retained epoch, or nil.
func (l *epochLog) getEpoch(number order.Epoch) *epoch {
	if len(l.retained) == 0 || number < l.retained[0].number || number > l.getLatestNumber() {
		return nil
	}
	return l.retained[number-l.retained[0].number]
}

// getLatest returns the highest known epoch, or nil before the replica knows any.
func (l *epochLog) getLatest() *epoch {
	if len(l.retained) == 0 {
		return nil
	}
	return l.retained[len(l.retained)-1]
}

func (l *epochLog) getLatestNumber() order.Epoch {
	if latest := l.getLatest(); latest != nil {
		return latest.number
	}
	return 0
}

// getIssuing returns the epoch that this site's new proposals belong to, or nil.
func (l *epochLog) getIssuing() *epoch { return l.getEpoch(l.issuing) }
