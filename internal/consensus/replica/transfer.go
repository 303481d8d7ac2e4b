package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A transfer sends one large payload over one link in chunks, so that votes and closes pass it. A proposal that
// ends with that payload then carries a reference instead. See journal/design/large-payloads.md.

// maxUnsplitBytes is the largest payload that may exceed a link's budget.
const maxUnsplitBytes = 16 << 10

// transferNumber counts the transfers on one link in one boot.
type transferNumber uint64

// transferPosition is an offset in the payload of a transfer.
type transferPosition struct {
	number transferNumber
	offset uint32
}

type payloadChunk struct {
	start transferPosition
	data  []byte
}

// payloadReference states that a proposal of the same message continues with a whole transfer, which ends at end.
type payloadReference struct {
	proposal proposalID
	end      transferPosition
}

// transferSection is the part of a message about transfers. It is absent if its sender has none on that link.
type transferSection struct {
	// open are the transfers that the receiver must keep.
	open       []transferNumber
	chunks     []payloadChunk
	references []payloadReference
	// held are the ends of what the sender has received in the other direction.
	held []transferPosition
}

type outgoingTransfer struct {
	sent      transferPosition
	payload   []byte
	startedAt time.Duration
	// neededAt is the last flush in which a request or a proposal waited for the transfer.
	neededAt time.Duration
	// referringMessage has the reference, or is zero.
	referringMessage messageNumber
}

func (t *outgoingTransfer) getUnsentBytes() int { return len(t.payload) - int(t.sent.offset) }

type incomingTransfer struct {
	received transferPosition
	chunks   [][]byte
}

// transferLink has the transfers to and from one peer.
type transferLink struct {
	outgoing   []*outgoingTransfer
	incoming   []*incomingTransfer
	lastNumber transferNumber
	section    transferSection // of the message that is being built
}

// findOutgoing returns the transfer without a reference that payload ends with, or nil. The time bounds precedes a request's payload.
func (l *transferLink) findOutgoing(payload []byte) *outgoingTransfer {
	for _, t := range l.outgoing {
		if start := len(payload) - len(t.payload); t.referringMessage == 0 && start >= 0 && string(payload[start:]) == string(t.payload) {
			return t
		}
	}
	return nil
}

// requireTransfer returns the transfer of payload, or nil if it has none and needs none within budget.
func (l *transferLink) requireTransfer(payload []byte, budget int, now time.Duration) *outgoingTransfer {
	t := l.findOutgoing(payload)
	if t == nil {
		if len(payload) <= budget {
			return nil
		}
		l.lastNumber++
		t = &outgoingTransfer{sent: transferPosition{number: l.lastNumber}, payload: payload, startedAt: now}
		l.outgoing = append(l.outgoing, t)
	}
	t.neededAt = now
	return t
}

// addChunk adds up to budget bytes of t to the message, and returns their number.
func (l *transferLink) addChunk(t *outgoingTransfer, budget int) int {
	size := min(t.getUnsentBytes(), max(budget, 0))
	if size > 0 {
		l.section.chunks = append(l.section.chunks, payloadChunk{t.sent, t.payload[t.sent.offset:][:size]})
		t.sent.offset += uint32(size)
	}
	return size
}

// splitProposal returns what a message with budget carries for p, which has a large payload, and the bytes that this takes.
// It returns nil until the last chunk is sent.
func (l *transferLink) splitProposal(p *proposal, budget int, message messageNumber, now time.Duration) (sent *proposal, size int) {
	t := l.requireTransfer(p.payload, budget, now)
	if t == nil {
		return p, getWireSize(p.keys, p.payload)
	}
	if size = l.addChunk(t, budget); t.getUnsentBytes() > 0 {
		return nil, size
	}
	t.referringMessage = message
	l.section.references = append(l.section.references, payloadReference{p.getID(), t.sent})
	prefix := p.payload[:len(p.payload)-len(t.payload)]
	sent = &proposal{timestamp: p.timestamp, stream: p.stream, sequence: p.sequence, isRead: p.isRead, predecessors: p.predecessors, keys: p.keys, payload: prefix}
	sent.isPiece, sent.isCollection = p.isPiece, p.isCollection
	return sent, size + getWireSize(p.keys, prefix)
}

// addWaitingChunks spends budget on the transfers that this flush needs, oldest first. It returns the bytes added.
func (l *transferLink) addWaitingChunks(budget int, now time.Duration) (size int) {
	for _, t := range l.outgoing {
		if t.neededAt == now {
			size += l.addChunk(t, budget-size)
		}
	}
	return size
}

// finishSection returns the section of the message, or nil. It abandons the transfers that were last needed before minNeededAt.
func (l *transferLink) finishSection(minNeededAt time.Duration) *transferSection {
	l.outgoing = slices.DeleteFunc(l.outgoing, func(t *outgoingTransfer) bool { return t.neededAt < minNeededAt })
	if len(l.outgoing)+len(l.incoming) == 0 {
		return nil
	}
	section := l.section
	l.section = transferSection{}
	for _, t := range l.outgoing {
		section.open = append(section.open, t.sent.number)
	}
	for _, t := range l.incoming {
		section.held = append(section.held, t.received)
	}
	return &section
}

func (l *transferLink) acknowledgeReferences(acknowledged messageNumber) {
	l.outgoing = slices.DeleteFunc(l.outgoing, func(t *outgoingTransfer) bool { return t.referringMessage != 0 && t.referringMessage <= acknowledged })
}

// rewindTransfers continues each transfer from what the peer's section holds.
func (l *transferLink) rewindTransfers(section *transferSection) {
	for _, t := range l.outgoing {
		t.referringMessage, t.sent.offset = 0, min(t.sent.offset, section.getHeldOffset(t.sent.number))
	}
}

func (s *transferSection) getHeldOffset(number transferNumber) uint32 {
	if s != nil {
		for _, held := range s.held {
			if held.number == number {
				return held.offset
			}
		}
	}
	return 0
}

// completePayloads stores the chunks of message, and resolves its references. If one lacks a chunk, it removes all
// proposals from message and returns false.
func (l *transferLink) completePayloads(message *Message, isNewBoot bool) bool {
	section := message.transfers
	if section == nil || isNewBoot {
		l.incoming = nil
	}
	if section == nil {
		return true
	}
	l.incoming = slices.DeleteFunc(l.incoming, func(t *incomingTransfer) bool { return !slices.Contains(section.open, t.received.number) })
	for _, chunk := range section.chunks {
		l.storeChunk(chunk)
	}
	for _, reference := range section.references {
		p, index := message.findProposal(reference.proposal), l.findIncoming(reference.end.number)
		if p == nil || index < 0 || l.incoming[index].received != reference.end {
			message.proposalRuns, message.forwards = nil, nil
			return false
		}
		p.payload = slices.Concat(append([][]byte{p.payload}, l.incoming[index].chunks...)...)
	}
	return true
}

func (l *transferLink) findIncoming(number transferNumber) int {
	return slices.IndexFunc(l.incoming, func(t *incomingTransfer) bool { return t.received.number == number })
}

// storeChunk appends the part of chunk that continues its transfer.
func (l *transferLink) storeChunk(chunk payloadChunk) {
	index := l.findIncoming(chunk.start.number)
	if index < 0 {
		index, l.incoming = len(l.incoming), append(l.incoming, &incomingTransfer{received: transferPosition{number: chunk.start.number}})
	}
	t := l.incoming[index]
	if added, _ := getUnheldSuffix(chunk.data, uint64(chunk.start.offset)+1, uint64(t.received.offset)); len(added) > 0 {
		t.chunks = append(t.chunks, added)
		t.received.offset += uint32(len(added))
	}
}

// findProposal returns the issued or forwarded proposal of m with the given ID, or nil.
func (m *Message) findProposal(id proposalID) *proposal {
	runs := slices.Clip(m.proposalRuns)
	for _, forwarded := range m.forwards {
		runs = append(runs, forwarded.proposalRun)
	}
	for _, run := range runs {
		if index := id.sequence - run.first.sequence; run.first.epoch == id.epoch && run.first.stream == id.stream && index < sequence(len(run.proposals)) {
			return run.proposals[index]
		}
	}
	return nil
}

func serializeTransferPosition(c *codec.Coder, position *transferPosition) {
	codec.Unsigned(c, &position.number)
	codec.Unsigned(c, &position.offset)
}

func (f format) serializeTransferSection(c *codec.Coder, section *transferSection) {
	codec.Slice(c, &section.open, codec.Unsigned[transferNumber])
	codec.Slice(c, &section.chunks, func(c *codec.Coder, chunk *payloadChunk) {
		serializeTransferPosition(c, &chunk.start)
		codec.Bytes(c, &chunk.data)
	})
	codec.Slice(c, &section.references, func(c *codec.Coder, reference *payloadReference) {
		f.serializeProposalID(c, &reference.proposal)
		serializeTransferPosition(c, &reference.end)
	})
	codec.Slice(c, &section.held, serializeTransferPosition)
}
