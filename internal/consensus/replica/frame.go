package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Under load a proposal is encoded once, by its origin. Messages, log records and the archive copy or keep its frame.

// minFramedCount proposals outweigh the overhead of an archiveChunk.
const minFramedCount = 4

// encodeFrame gives a frame to consecutive proposals that this replica has just issued, unless they are few or one is large.
// It returns buffer for reuse.
func (f format) encodeFrame(issued []*proposal, buffer []byte) []byte {
	if len(issued) < minFramedCount || slices.ContainsFunc(issued, func(p *proposal) bool { return len(p.payload) > maxUnsplitBytes }) {
		return buffer
	}
	encoder, previous := codec.NewEncoder(buffer[:0]), order.Timestamp(0)
	bodyEnds := make([]int, 0, prefetchBatchSize)
	for _, p := range issued {
		codec.Signed(encoder, &p.timestamp, previous)
		previous, p.bodyStart = p.timestamp, uint32(len(encoder.GetBytes()))
		f.serializeProposalBody(encoder, p)
		bodyEnds = append(bodyEnds, len(encoder.GetBytes()))
	}
	frame := slices.Clone(encoder.GetBytes())
	for index, p := range issued {
		end := bodyEnds[index]
		p.frame, p.payload = frame, frame[end-len(p.payload):end:end] // A body ends with its payload.
	}
	return encoder.GetBytes()
}

// copyFromFrame encodes consecutive proposals from the body of the first up to the body of the last with the same frame,
// whose index it returns.
func copyFromFrame(encoder *codec.Coder, proposals []*proposal) (lastIndex int) {
	first := proposals[0]
	if first.frame == nil {
		return 0
	}
	for lastIndex+1 < len(proposals) && proposals[lastIndex+1].getFrameAddress() == first.getFrameAddress() {
		lastIndex++
	}
	encoded := first.frame[first.bodyStart:proposals[lastIndex].bodyStart]
	codec.RawBytes(encoder, &encoded, len(encoded))
	return lastIndex
}
