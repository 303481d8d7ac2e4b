package replica

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/slab"
)

// A stream's archive holds its stable proposals until the truncation position passes them, for a census or a lagging
// peer. That is several seconds of traffic, so it has no pointer for each proposal that the garbage
// collector would have to follow. See journal/design/proposal-archive.md.

const (
	// maxChunkBytes ends a chunk. The remaining proposals wait for the next one.
	maxChunkBytes = 16 << 20
	// chunkOverheadBytes and archivedOverheadBytes approximate the memory of a chunk and of one of its
	// proposals, apart from their keys and payloads.
	chunkOverheadBytes, archivedOverheadBytes = 256, 40
	// archiveLookahead is how many proposals ahead archiving prefetches.
	archiveLookahead = 4
	// archiveSaving is what archiving takes off proposal.getSize.
	archiveSaving = proposalOverheadBytes - archivedOverheadBytes
)

// archiveChunk is consecutive proposals through the sequence last.
type archiveChunk struct {
	last    sequence
	headers []archivedHeader
	bodies  []byte
}

// archivedHeader is the part of a proposal that is not its body. Only voteExceptions still change.
type archivedHeader struct {
	timestamp order.Timestamp
	offset    LogOffset
	bodyStart uint32
	size      uint32 // of proposal.getSize
	voteExceptions
	state proposalState
}

// archiveProposals archives every stream up to stable. It returns buffer for reuse.
func (l *epochLog) archiveProposals(stable order.Position, buffer []byte) []byte {
	for _, e := range l.retained {
		for index := range e.streams {
			s := &e.streams[index]
			previousCount := s.archivedCount
			buffer = s.archiveProposals(stable, buffer)
			if addedCount := int(s.archivedCount - previousCount); addedCount > 0 {
				l.retainedBytes += chunkOverheadBytes - addedCount*archiveSaving
			}
		}
	}
	return buffer
}

// archiveProposals moves the proposals of s that are at or below stable to its archive, except the last
// held one, which bounds the timestamp of the next. It returns buffer for reuse.
func (s *stream) archiveProposals(stable order.Position, buffer []byte) []byte {
	count, size := 0, 0
	for ; count+1 < len(s.proposals) && size < maxChunkBytes; count++ {
		cacheline.Prefetch(s.proposals[min(count+archiveLookahead, len(s.proposals)-1)])
		p := s.proposals[count]
		if stable.IsBefore(p.getPosition()) || p.isPending() {
			break
		}
		size += p.getSize()
		cacheline.PrefetchSlice(p.predecessors)
		cacheline.PrefetchSlice(p.keys)
		cacheline.PrefetchSlice(p.payload)
	}
	if count == 0 {
		return buffer
	}
	chunk := archiveChunk{last: s.getLastArchived() + sequence(count), headers: make([]archivedHeader, count)}
	encoder := codec.NewEncoder(buffer[:0])
	for index, p := range s.proposals[:count] {
		chunk.headers[index] = archivedHeader{p.timestamp, p.offset, uint32(len(encoder.GetBytes())), uint32(p.getSize()), p.voteExceptions, p.state}
		s.getFormat().serializeProposalBody(encoder, p, nil, 0)
	}
	chunk.bodies = slices.Clone(encoder.GetBytes())
	s.archive, s.archivedCount = append(s.archive, chunk), s.archivedCount+sequence(count)
	clear(s.proposals[:count])
	s.proposals = s.proposals[count:]
	return encoder.GetBytes()
}

func (s *stream) getFormat() format { return format{siteCount: len(s.epoch.logs)} }

// findArchived returns the chunk and the header of an archived proposal.
func (s *stream) findArchived(number sequence) (*archiveChunk, *archivedHeader) {
	chunk := &s.archive[sort.Search(len(s.archive), func(index int) bool { return s.archive[index].last >= number })]
	return chunk, &chunk.headers[len(chunk.headers)-1-int(chunk.last-number)]
}

func (s *stream) copyArchivedProposal(number sequence) *proposal {
	chunk, h := s.findArchived(number)
	p := &proposal{timestamp: h.timestamp, stream: s, sequence: number, offset: h.offset, voteExceptions: h.voteExceptions, state: h.state}
	s.getFormat().serializeProposalBody(codec.NewDecoder(chunk.bodies[h.bodyStart:]), p, &slab.Allocator[order.KeyHash]{}, 0)
	if p.getSize() != int(h.size) {
		panic(fmt.Sprintf("archived proposal %v has size %d; expected %d", p.getID(), p.getSize(), h.size))
	}
	return p
}

// getVoteExceptions returns those of a held proposal above base, for modification.
func (s *stream) getVoteExceptions(number sequence) *voteExceptions {
	if number > s.getLastArchived() {
		return &s.getProposal(number).voteExceptions
	}
	_, h := s.findArchived(number)
	return &h.voteExceptions
}

// getHeadersThrough returns the retained proposals through last without decoding them. Only the timestamp, the vote exceptions
// and the state of each header are valid.
func (s *stream) getHeadersThrough(last sequence) iter.Seq2[sequence, archivedHeader] {
	return func(yield func(sequence, archivedHeader) bool) {
		number := s.base
		for index := range s.archive {
			for _, h := range s.archive[index].headers {
				if number++; number > last || !yield(number, h) {
					return
				}
			}
		}
		for _, p := range s.proposals {
			if number++; number > last || !yield(number, archivedHeader{timestamp: p.timestamp, voteExceptions: p.voteExceptions, state: p.state}) {
				return
			}
		}
	}
}

// discardPrefix raises the base to count, which may lie beyond the held proposals, and returns the
// retained bytes that this frees.
func (s *stream) discardPrefix(count sequence) (size int) {
	for s.base < count && len(s.archive) > 0 {
		chunk := &s.archive[0]
		size += int(chunk.headers[0].size) - archiveSaving
		s.base, s.archivedCount = s.base+1, s.archivedCount-1
		if chunk.headers = chunk.headers[1:]; len(chunk.headers) == 0 {
			s.archive[0], s.archive = archiveChunk{}, s.archive[1:]
			size += chunkOverheadBytes
		}
	}
	discarded := s.proposals[:min(count, s.getCount())-s.base]
	for _, p := range discarded {
		size += p.getSize()
	}
	clear(discarded)
	s.base, s.proposals = count, s.proposals[len(discarded):]
	return size
}
