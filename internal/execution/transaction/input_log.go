package transaction

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// The log has the partners' inputs of each subtransaction that has taken effect, and each void attempt, until the store has the result (rule X25). A replay
// therefore reaches the writes behind that subtransaction even if the partners have lost their disks.

// PartnerInputs has the inputs of an attempt by participant, or none if it is void. The replica's own is empty.
type PartnerInputs struct {
	Attempt AttemptID
	Inputs  [][]byte
}

type retainedInputs struct {
	// resultPosition is that of the first checkpoint with the subtransaction's result.
	resultPosition order.Position
	offset         uint64 // no later than the record that stores encoded
	encoded        []byte // PartnerInputs
}

// InputLog has the inputs of the subtransactions whose results may not be durable, in execution order. The zero value is empty.
type InputLog struct {
	entries   []retainedInputs
	byteCount int
	buffer    []byte // of RetainInputs
	// The first loggedCount entries are in the log. A running rewrite must pass the first rewriteCount.
	loggedCount, rewriteCount int
	dependencies              inputDependencies
}

// SerializePartnerInputs codes an element of the result of CollectUnlogged.
func SerializePartnerInputs(c *codec.Coder, coded *PartnerInputs) {
	codec.Fixed(c, &coded.Attempt)
	if count := codec.Length(c, len(coded.Inputs)); c.IsDecoding() && count > 0 {
		coded.Inputs = make([][]byte, count)
	}
	for index := range coded.Inputs {
		codec.Bytes(c, &coded.Inputs[index])
	}
}

// GetPartnerInputs returns what the InputLog needs of s, which is finished.
func (s *Subtransaction) GetPartnerInputs() PartnerInputs {
	retained := PartnerInputs{Attempt: s.envelope.Attempt}
	if !s.isVoid {
		retained.Inputs = slices.Clone(s.inputs)
		retained.Inputs[s.ownIndex] = nil
	}
	return retained
}

// RetainInputs keeps retained until a checkpoint at resultPosition is durable. offset is no later than the next record.
// It returns the encoded size.
func (l *InputLog) RetainInputs(retained PartnerInputs, resultPosition order.Position, offset uint64) (size int) {
	encoder := codec.NewEncoder(l.buffer[:0])
	SerializePartnerInputs(encoder, &retained)
	l.buffer = encoder.GetBytes()
	added := retainedInputs{resultPosition, offset, slices.Clone(l.buffer)}
	l.entries, l.byteCount = append(l.entries, added), l.byteCount+len(added.encoded)
	l.dependencies.retained++
	return len(added.encoded)
}

// GetByteCount returns the encoded size of the retained inputs.
func (l *InputLog) GetByteCount() int { return l.byteCount }

// CollectUnlogged returns the inputs for the next record, which exceed maxBytes by at most one subtransaction's.
func (l *InputLog) CollectUnlogged(maxBytes int) (collected [][]byte) {
	for ; l.loggedCount < len(l.entries) && maxBytes > 0; l.loggedCount++ {
		collected = append(collected, l.entries[l.loggedCount].encoded)
		maxBytes -= len(l.entries[l.loggedCount].encoded)
	}
	l.dependencies.logged = max(l.dependencies.logged, l.dependencies.retained-InputNumber(len(l.entries)-l.loggedCount))
	return collected
}

// StartRewrite makes CollectUnlogged return all retained inputs again.
func (l *InputLog) StartRewrite() { l.loggedCount, l.rewriteCount = 0, len(l.entries) }

// IsRewriting holds from StartRewrite until CollectUnlogged has returned those inputs.
func (l *InputLog) IsRewriting() bool { return l.loggedCount < l.rewriteCount }

// LimitOffset returns offset, or that of the first entry if it is lower.
func (l *InputLog) LimitOffset(offset uint64) uint64 {
	if len(l.entries) == 0 {
		return offset
	}
	return min(offset, l.entries[0].offset)
}

// DiscardThrough follows a rise of the durable position.
func (l *InputLog) DiscardThrough(durable order.Position) {
	for len(l.entries) > 0 && !durable.IsBefore(l.entries[0].resultPosition) {
		l.byteCount, l.loggedCount, l.rewriteCount = l.byteCount-len(l.entries[0].encoded), max(l.loggedCount-1, 0), max(l.rewriteCount-1, 0)
		l.entries[0], l.entries = retainedInputs{}, l.entries[1:]
	}
}

// ReplayInputs passes logged inputs to the subtransactions that are pending after the replay of their proposals.
func (x *Exchange) ReplayInputs(logged [][]byte) error {
	for _, encoded := range logged {
		var decoded PartnerInputs
		if err := codec.DecodeInto(encoded, &decoded, SerializePartnerInputs); err != nil {
			return err
		}
		if s := x.table.pending[decoded.Attempt]; s != nil && len(decoded.Inputs) <= len(s.inputs) {
			s.isVoid = s.isVoid || len(decoded.Inputs) == 0
			for index, input := range decoded.Inputs {
				s.recordAnswer(&answer{kind: answerInput, producer: s.envelope.Participants[index].Partition, input: input})
			}
			x.host.ResumeSubtransaction(s)
		}
	}
	return nil
}
