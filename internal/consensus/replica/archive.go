package replica

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A stream's archive holds its stable proposals until the truncation position passes them, for a census or a lagging
// peer. That is several seconds of traffic, so it has no pointer for each proposal that the garbage
// collector would have to follow. See journal/design/proposal-archive.md.

const (
	// maxArchivedBytes bounds what a stream archives at one checkpoint. The remaining proposals wait for the next one.
	maxArchivedBytes = 16 << 20
	// A frame is archived in place if its header, votes and duplicates are at most this fraction of it.
	otherFrameBytesDivisor = 4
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
	last          sequence
	headers       []archivedHeader
	bodies        []byte // a frame, or a copy of the bodies
	overheadBytes int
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

// retainFrame lets the archive keep the frame of run instead of a copy of added, a suffix of run, if they fill most of it.
func (run *proposalRun) retainFrame(added []*proposal) {
	if run.frame == nil || len(added) == 0 {
		return
	}
	otherBytes := len(run.frame) - (run.endOffset - int(added[0].bodyStart))
	if otherBytes > len(run.frame)/otherFrameBytesDivisor {
		return
	}
	for _, p := range added {
		p.frame = run.frame
	}
	added[len(added)-1].otherFrameBytes = uint32(otherBytes)
}

// getFrameAddress identifies p.frame. It is nil without one.
func (p *proposal) getFrameAddress() *byte {
	if p.frame == nil {
		return nil
	}
	return &p.frame[0]
}

// archiveProposals archives every stream up to stable. It returns buffer for reuse.
func (l *epochLog) archiveProposals(stable order.Position, buffer []byte) []byte {
	for _, e := range l.retained {
		for index := range e.streams {
			s := &e.streams[index]
			archived := s.proposals[:s.countArchivable(stable)]
			buffer = l.appendChunks(s, archived, buffer)
			for _, p := range archived {
				l.freeProposals.releaseProposal(p)
			}
			clear(archived)
			s.proposals = s.proposals[len(archived):]
		}
	}
	return buffer
}

// countArchivable counts the proposals of s that are at or below stable, except the last held one, which bounds the timestamp of the next.
func (s *stream) countArchivable(stable order.Position) (count int) {
	for size := 0; count+1 < len(s.proposals) && size < maxArchivedBytes; count++ {
		cacheline.Prefetch(s.proposals[min(count+archiveLookahead, len(s.proposals)-1)])
		p := s.proposals[count]
		if stable.IsBefore(p.getPosition()) || p.isPending() {
			break
		}
		if size += p.getSize(); p.frame == nil {
			cacheline.PrefetchSlice(p.keys)
			cacheline.PrefetchSlice(p.payload)
		}
	}
	return count
}

// appendChunks appends archived to the archive of s, with a new chunk wherever the frame changes. It returns buffer for reuse.
func (l *epochLog) appendChunks(s *stream, archived []*proposal, buffer []byte) []byte {
	if len(archived) == 0 {
		return buffer
	}
	headers, encoder := make([]archivedHeader, 0, len(archived)), codec.NewEncoder(buffer[:0])
	for index, p := range archived {
		bodies := p.frame
		if bodies == nil {
			p.bodyStart = uint32(len(encoder.GetBytes()))
			s.getFormat().serializeProposalBody(encoder, p)
		}
		headers = append(headers, archivedHeader{p.timestamp, p.offset, p.bodyStart, uint32(p.getSize()), p.voteExceptions, p.state})
		if index+1 < len(archived) && archived[index+1].getFrameAddress() == p.getFrameAddress() {
			continue
		}
		if bodies == nil {
			bodies = slices.Clone(encoder.GetBytes())
			*encoder = *codec.NewEncoder(encoder.GetBytes()[:0])
		}
		s.archivedCount += sequence(len(headers))
		chunk := archiveChunk{s.getLastArchived(), headers, bodies, chunkOverheadBytes + int(p.otherFrameBytes)}
		l.retainedBytes += chunk.overheadBytes - len(headers)*archiveSaving
		s.archive, headers = append(s.archive, chunk), headers[len(headers):]
	}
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
	s.getFormat().serializeProposalBody(codec.NewDecoder(chunk.bodies[h.bodyStart:]), p)
	if p.getSize() != int(h.size) {
		panic(fmt.Sprintf("archived proposal %v has size %d; expected %d", p.getID(), p.getSize(), h.size))
	}
	return p
}

// getTimestamp returns that of a held proposal above base, without decoding it.
func (s *stream) getTimestamp(number sequence) order.Timestamp {
	if number > s.getLastArchived() {
		return s.getProposal(number).timestamp
	}
	_, h := s.findArchived(number)
	return h.timestamp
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
			size += chunk.overheadBytes
			s.archive[0], s.archive = archiveChunk{}, s.archive[1:]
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
