package replica

import (
	"iter"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/execution/scheduler"
)

// sequence numbers the proposals of a stream, from 1.
type sequence uint64

// lane distinguishes a site's two streams. Retries carry a timestamp lead, and have a lane of their
// own so that the lead does not delay the site's other writes.
type lane uint8

const (
	mainLane lane = iota
	retryLane
	laneCount = 2
)

// streamID is the index of a stream in its epoch. It is also the low bits of the stream's timestamps.
type streamID uint8

const (
	maxStreams   = laneCount * knowledge.MaxSites
	streamIDMask = order.TimestampStep - 1
)

func (s streamID) getSite() knowledge.Site { return knowledge.Site(s / laneCount) }
func (s streamID) getLane() lane           { return lane(s % laneCount) }

// proposalID names a proposal in a partition.
type proposalID struct {
	epoch    order.Epoch
	stream   streamID
	sequence sequence
}

// proposalState only moves forward, except that a snapshot or the end of a batch returns executed proposals to committed.
type proposalState uint8

const (
	stateUndecided proposalState = iota
	stateCommitted
	stateExecuted
	stateNoEffect // committed, but skipped under rule 8 or 9
	stateAborted
	stateRestored // at or below the checkpoint that the state machine was restored from
)

// proposalOverheadBytes approximates the memory of a proposal apart from its payload.
const proposalOverheadBytes = 256

// inlineKeyCount makes a proposal fill four cache lines.
const inlineKeyCount = 5

// tally is the sites whose integrated vote logs accept a proposal, and those that do so with an early vote.
type tally struct {
	accepted, early knowledge.SiteSet
}

// voteExceptions has the sites whose integrated vote on a proposal is not its stream's default, and those of them that reject it.
type voteExceptions struct {
	exceptional, rejected knowledge.SiteSet
}

// proposal is one attempt to order a request. Several passes read only the fields through the flags of schedule, which share a cache line.
type proposal struct {
	// Until the origin issues the proposal, timestamp holds its retry lead.
	timestamp order.Timestamp
	stream    *stream
	sequence  sequence
	request   *request // set at the client's site while this is the request's attempt
	voteExceptions
	state                    proposalState
	isRead                   bool
	isPiece                  bool // its payload starts with an envelope
	isCollection             bool // its payload is a collection
	isSuspended              bool // it is a suspendedProposal
	isApplied                bool // it is a pending piece whose writes are stored, or are in a batch (rule V7)
	isInBatch                bool // it is stateExecuted, but its batch has not ended
	needsTimeBoundsWitnesses bool // see TimeBoundsWriter
	hasTimelyTimeBounds      bool // this replica's clock had not passed its time bounds when it arrived (rule T9)
	isObserved               bool // see observePendingWrites
	schedule                 scheduler.Entry

	predecessors   []proposalID
	keys           []order.KeyHash
	payload        []byte
	offset         LogOffset // no later than the record that stores the proposal
	prefetchTicket PrefetchTicket

	// frame is nil unless the archive will keep the received message or the result of encodeFrame, which has the body at bodyStart.
	// The last proposal of a frame accounts for its otherFrameBytes.
	frame                      []byte
	bodyStart, otherFrameBytes uint32
	block                      *proposalBlock // nil unless it is from a proposalPool
	// inlineKeys backs the keys of most decoded proposals.
	inlineKeys [inlineKeyCount]order.KeyHash
}

func (p *proposal) getPosition() order.Position {
	return order.Position{Epoch: p.stream.epoch.number, Timestamp: p.timestamp}
}

func (p *proposal) getID() proposalID {
	return proposalID{epoch: p.stream.epoch.number, stream: p.stream.id, sequence: p.sequence}
}

func (p *proposal) isPending() bool { return p.state <= stateCommitted }

func (p *proposal) getSize() int { return len(p.payload) + 8*len(p.keys) + proposalOverheadBytes }

// stream is what a replica holds of one stream. A site outside the scheme's live set has empty streams.
type stream struct {
	id           streamID
	epoch        *epoch
	origin       knowledge.Site
	role         *scheme.Role
	hasWitnesses bool

	// archive and then proposals hold sequences base+1 onwards, without gaps. Those up to base are below the truncation position.
	base            sequence
	archive         []archiveChunk
	archivedCount   sequence // in archive
	proposals       []*proposal
	proposalStorage []*proposal
	// Every proposal at or below horizon is held, or excluded, or was never issued.
	horizon order.Timestamp
	// voted has the last sequence on which each site's integrated vote log votes.
	voted [knowledge.MaxSites]sequence
	// committers is the last set of acceptors that committed a proposal without witnesses, or empty.
	committers knowledge.SiteSet
	// lastUnconfirmed is the last proposal that needs time bounds witnesses. A peer has voted through witnessed, if the stream is this site's.
	lastUnconfirmed, witnessed sequence
	// Through these sequences, proposals are decided, are at or below the frontier, and are not pending.
	decided, cleared, resolved sequence

	// backlog holds the proposals that follow the held ones and are not issued yet. The clients' site
	// numbers them, up to assigned, and the origin gives them timestamps.
	backlog  []*proposal
	deferral deferral // of backlog, at the origin
	assigned sequence
	// forwardDeadlines ends with the deadlines of backlog, at a delegate.
	forwardDeadlines []order.Timestamp
}

// getLastArchived returns the sequence that precedes the first of s.proposals.
func (s *stream) getLastArchived() sequence { return s.base + s.archivedCount }

// getCount returns the sequence of the last held proposal.
func (s *stream) getCount() sequence { return s.getLastArchived() + sequence(len(s.proposals)) }

// getProposal returns a held proposal above base. For an archived one it returns a copy.
func (s *stream) getProposal(number sequence) *proposal {
	if last := s.getLastArchived(); number > last {
		return s.proposals[number-last-1]
	}
	return s.copyArchivedProposal(number)
}

// getProposalsAfter returns the retained proposals above the given sequence, as getProposal does.
func (s *stream) getProposalsAfter(number sequence) iter.Seq2[sequence, *proposal] {
	return func(yield func(sequence, *proposal) bool) {
		for next := max(number, s.base) + 1; next <= s.getCount(); next++ {
			if !yield(next, s.getProposal(next)) {
				return
			}
		}
	}
}

// countThrough returns the sequence of the last held proposal at or below timestamp, or base.
func (s *stream) countThrough(timestamp order.Timestamp) sequence {
	return s.base + sequence(sort.Search(int(s.getCount()-s.base), func(index int) bool {
		return s.getTimestamp(s.base+1+sequence(index)) > timestamp
	}))
}

// countStable is countThrough for a position in any epoch.
func (s *stream) countStable(stable order.Position) sequence {
	switch {
	case stable.Epoch < s.epoch.number:
		return s.base
	case stable.Epoch > s.epoch.number:
		return s.getCount()
	}
	return s.countThrough(stable.Timestamp)
}

// sequenceRange is the sequences from first to last, inclusive.
type sequenceRange struct {
	first, last sequence
}

// sequenceSet is a sorted list of disjoint ranges.
type sequenceSet []sequenceRange

// addRange adds a range that follows every sequence in the set.
func (s *sequenceSet) addRange(first, last sequence) {
	if count := len(*s); count > 0 && (*s)[count-1].last+1 == first {
		(*s)[count-1].last = last
		return
	}
	*s = append(*s, sequenceRange{first, last})
}

func (s sequenceSet) hasSequence(number sequence) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].last >= number })
	return index < len(s) && s[index].first <= number
}
