package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// attemptID names one attempt of a transaction. It is random, and is also a key of each piece, so that the collection
// of an input follows its piece.
type attemptID = order.KeyHash

// participant is a partition of an attempt, with the epoch of its piece.
type participant struct {
	partition slotmap.PartitionID
	epoch     order.Epoch
}

// envelope precedes the command in the payload of a piece. It is equal in all pieces of an attempt.
type envelope struct {
	attempt      attemptID
	timestamp    order.Timestamp
	participants []participant
}

func serializeParticipant(c *codec.Coder, p *participant) {
	codec.Unsigned(c, &p.partition)
	codec.Unsigned(c, &p.epoch)
}

func serializeEnvelope(c *codec.Coder, e *envelope) {
	codec.Fixed(c, &e.attempt)
	codec.Signed(c, &e.timestamp, 0)
	if count := codec.Length(c, len(e.participants)); c.IsDecoding() {
		e.participants = make([]participant, count)
	}
	for index := range e.participants {
		serializeParticipant(c, &e.participants[index])
	}
}

func (e *envelope) findParticipant(partition slotmap.PartitionID) (index int) {
	return slices.IndexFunc(e.participants, func(p participant) bool { return p.partition == partition })
}

func (e *envelope) getPosition(index int) order.Position {
	return order.Position{Epoch: e.participants[index].epoch, Timestamp: e.timestamp}
}

// wrapCommand returns the payload of a piece.
func (e *envelope) wrapCommand(command []byte) []byte {
	encoded := appendEncoded(nil, e, serializeEnvelope)
	return append(appendEncoded(make([]byte, 0, 2+len(encoded)+len(command)), &encoded, codec.Bytes), command...)
}

// splitPiecePayload inverts wrapCommand.
func splitPiecePayload(payload []byte) (encodedEnvelope, command []byte) {
	decoder := codec.NewDecoder(payload)
	codec.Bytes(decoder, &encodedEnvelope)
	return encodedEnvelope, decoder.GetBytes()
}

// decodeEnvelope returns the zero value for a malformed piece, which therefore has no effect.
func (p *proposal) decodeEnvelope() (decoded envelope) {
	encoded, _ := splitPiecePayload(p.payload)
	decoder := codec.NewDecoder(encoded)
	if serializeEnvelope(decoder, &decoded); decoder.Finish() != nil {
		return envelope{}
	}
	return decoded
}

func (p *proposal) decodeAttemptID() (attempt attemptID) {
	encoded, _ := splitPiecePayload(p.payload)
	codec.Fixed(codec.NewDecoder(encoded), &attempt)
	return attempt
}

// getCommand returns the part of the payload that the state machine reads.
func (p *proposal) getCommand() []byte {
	if p.isPiece || p.isCollection {
		return p.unwrapCommand()
	}
	return p.payload
}

func (p *proposal) unwrapCommand() (command []byte) {
	if p.isPiece {
		_, command = splitPiecePayload(p.payload)
	}
	return command
}
