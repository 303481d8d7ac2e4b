package transaction

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// AttemptID names one attempt of a transaction. It is random, and is also a key of each subtransaction, so that the garbage
// collection of an input follows its subtransaction.
type AttemptID = order.KeyHash

// Participant is a partition of an attempt, with the epoch of its subtransaction.
type Participant struct {
	Partition slotmap.PartitionID
	Epoch     order.Epoch
}

// Envelope precedes the command in the payload of a subtransaction. It is equal in all subtransactions of an attempt.
type Envelope struct {
	Attempt      AttemptID
	Timestamp    order.Timestamp
	Participants []Participant
}

func serializeParticipant(c *codec.Coder, p *Participant) {
	codec.Unsigned(c, &p.Partition)
	codec.Unsigned(c, &p.Epoch)
}

func serializeEnvelope(c *codec.Coder, e *Envelope) {
	codec.Fixed(c, &e.Attempt)
	codec.Signed(c, &e.Timestamp, 0)
	if count := codec.Length(c, len(e.Participants)); c.IsDecoding() {
		e.Participants = slices.Grow(e.Participants[:0], count)[:count]
	}
	for index := range e.Participants {
		serializeParticipant(c, &e.Participants[index])
	}
}

func (e *Envelope) findParticipant(partition slotmap.PartitionID) (index int) {
	return slices.IndexFunc(e.Participants, func(p Participant) bool { return p.Partition == partition })
}

func (e *Envelope) getPosition(index int) order.Position {
	return order.Position{Epoch: e.Participants[index].Epoch, Timestamp: e.Timestamp}
}

// GetEpoch returns the epoch of the subtransaction in partition, which must be a participant.
func (e *Envelope) GetEpoch(partition slotmap.PartitionID) order.Epoch {
	return e.Participants[e.findParticipant(partition)].Epoch
}

// WrapCommand returns the payload of a subtransaction.
func (e *Envelope) WrapCommand(command []byte) []byte {
	const typicalEnvelopeBytes = 64
	envelope := codec.NewEncoder(make([]byte, 0, typicalEnvelopeBytes))
	serializeEnvelope(envelope, e)
	encoded := envelope.GetBytes()
	encoder := codec.NewEncoder(make([]byte, 0, 2+len(encoded)+len(command)))
	codec.Bytes(encoder, &encoded)
	return append(encoder.GetBytes(), command...)
}

// splitPayload inverts WrapCommand.
func splitPayload(payload []byte) (encodedEnvelope, command []byte) {
	decoder := codec.NewDecoder(payload)
	codec.Bytes(decoder, &encodedEnvelope)
	return encodedEnvelope, decoder.GetBytes()
}

// UnwrapCommand returns the command in the payload of a subtransaction.
func UnwrapCommand(payload []byte) (command []byte) {
	_, command = splitPayload(payload)
	return command
}

// DecodeEnvelope returns the zero value for a malformed payload, whose subtransaction therefore has no effect.
func DecodeEnvelope(payload []byte) (decoded Envelope) {
	decoded.decodePayload(payload)
	return decoded
}

// decodePayload is DecodeEnvelope that uses the capacity of e.Participants.
func (e *Envelope) decodePayload(payload []byte) {
	encoded, _ := splitPayload(payload)
	decoder := codec.NewDecoder(encoded)
	if serializeEnvelope(decoder, e); decoder.Finish() != nil {
		*e = Envelope{}
	}
}

// DecodeAttemptID returns the Attempt of DecodeEnvelope.
func DecodeAttemptID(payload []byte) (attempt AttemptID) {
	encoded, _ := splitPayload(payload)
	codec.Fixed(codec.NewDecoder(encoded), &attempt)
	return attempt
}
