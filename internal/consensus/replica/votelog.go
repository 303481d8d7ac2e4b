package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// logIndex numbers the entries of a vote log, from 1.
type logIndex uint64

// voteKind is a replica's vote on one proposal.
type voteKind uint8

const (
	voteAccept voteKind = iota
	voteEarly
	voteReject
)

// voteException marks votes that differ from their stream's default vote.
type voteException struct {
	stream streamID
	sequenceRange
	kind voteKind
}

// closeGranularityBits is the number of low bits that are zero in an entry's time and finite closes,
// which keeps their encoding short.
const closeGranularityBits = 16

func truncateTimestamp(timestamp order.Timestamp) order.Timestamp {
	return timestamp >> closeGranularityBits << closeGranularityBits
}

// entryBytes approximates the memory of an entry.
const entryBytes = 416

// entry holds the facts that one replica added to one epoch in one flush. Its counters are cumulative.
type entry struct {
	time       order.Timestamp              // the author's protocol clock
	voted      [maxStreams]sequence         // accept or reject, for each proposal through this sequence
	closed     [maxStreams]order.Timestamp  // close(stream, T), which follows this entry's votes
	known      [knowledge.MaxSites]logIndex // know(site, index)
	exceptions []voteException              // for this entry's new votes, ascending within each stream

	offset LogOffset // no later than the record that stores the entry
}

// emptyEntry is the state of a vote log before its first entry.
var emptyEntry = &entry{}

// voteLog is what a replica holds of one site's vote log.
type voteLog struct {
	// entries holds indexes base+1 onwards, without gaps. Entries up to base vote only on proposals below
	// the truncation position, and baseEntry is the last of them.
	base      logIndex
	baseEntry *entry
	entries   []*entry
	// Entries through integrated have been counted. Later ones wait for a proposal or a sync.
	integrated logIndex
}

// getCount returns the index of the last held entry.
func (l *voteLog) getCount() logIndex { return l.base + logIndex(len(l.entries)) }

// getEntry returns the entry at a held index. A discarded index gives emptyEntry, which is exact for
// votes above the truncation position and an underestimate for closes.
func (l *voteLog) getEntry(index logIndex) *entry {
	switch {
	case index > l.base:
		return l.entries[index-l.base-1]
	case index == l.base:
		return l.baseEntry
	default:
		return emptyEntry
	}
}

// getLast returns the last held entry.
func (l *voteLog) getLast() *entry { return l.getEntry(l.getCount()) }

// getLatest returns the last integrated entry.
func (l *voteLog) getLatest() *entry { return l.getEntry(l.integrated) }
