package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// The log has the partners' inputs of each piece that has taken effect, and each void attempt, until the store has the result (rule X25). A replay
// therefore reaches the writes behind that piece even if the partners have lost their disks.

// inputRecordVersion is the first format version of a log record with inputs.
const inputRecordVersion = 6

// partnerInputs has the inputs of an attempt by participant, or none if it is void. The replica's own is empty.
type partnerInputs struct {
	attempt attemptID
	inputs  [][]byte
}

type retainedInputs struct {
	// resultPosition is that of the first checkpoint with the piece's result.
	resultPosition order.Position
	offset         LogOffset // no later than the record that stores encoded
	encoded        []byte    // partnerInputs
}

// inputLog has the inputs of the pieces whose results may not be durable, in execution order.
type inputLog struct {
	entries   []retainedInputs
	byteCount int
	// The first loggedCount entries are in the log. A running rewrite must pass the first rewriteCount.
	loggedCount, rewriteCount int
	dependencies              inputDependencies
}

func serializePartnerInputs(c *codec.Coder, coded *partnerInputs) {
	codec.Fixed(c, &coded.attempt)
	codec.Slice(c, &coded.inputs, codec.Bytes)
}

// retainPartnerInputs follows the final state of c, which is executed or void.
func (r *Replica) retainPartnerInputs(c *piece) {
	if r.selectRecordVersion() < inputRecordVersion {
		return
	}
	retained := partnerInputs{attempt: c.attempt}
	if !c.isVoid {
		retained.inputs = slices.Clone(c.inputs)
		retained.inputs[c.ownIndex] = nil
	}
	added := retainedInputs{c.getPosition(c.ownIndex), r.flush.syncedOffset, appendEncoded(nil, &retained, serializePartnerInputs)}
	if next := r.positions.stable.GetNext(); added.resultPosition.IsBefore(next) { // The piece was suspended.
		added.resultPosition = next
	}
	l := &r.transactions.inputLog
	l.entries, l.byteCount = append(l.entries, added), l.byteCount+len(added.encoded)
	l.dependencies.retained++
	r.checkpoints.unflushedBytes += len(added.encoded)
}

// collectUnlogged returns the inputs for the next record, which exceed maxBytes by at most one piece's.
func (l *inputLog) collectUnlogged(maxBytes int) (collected [][]byte) {
	for ; l.loggedCount < len(l.entries) && maxBytes > 0; l.loggedCount++ {
		collected = append(collected, l.entries[l.loggedCount].encoded)
		maxBytes -= len(l.entries[l.loggedCount].encoded)
	}
	l.dependencies.logged = max(l.dependencies.logged, l.dependencies.retained-InputNumber(len(l.entries)-l.loggedCount))
	return collected
}

func (l *inputLog) startRewrite() { l.loggedCount, l.rewriteCount = 0, len(l.entries) }

func (l *inputLog) isRewriting() bool { return l.loggedCount < l.rewriteCount }

// limitOffset returns offset, or that of the first entry if it is lower.
func (l *inputLog) limitOffset(offset LogOffset) LogOffset {
	if len(l.entries) == 0 {
		return offset
	}
	return min(offset, l.entries[0].offset)
}

func (l *inputLog) discardThrough(durable order.Position) {
	for len(l.entries) > 0 && !durable.IsBefore(l.entries[0].resultPosition) {
		l.byteCount, l.loggedCount, l.rewriteCount = l.byteCount-len(l.entries[0].encoded), max(l.loggedCount-1, 0), max(l.rewriteCount-1, 0)
		l.entries[0], l.entries = retainedInputs{}, l.entries[1:]
	}
}

// replayInputs passes logged inputs to the pieces that are pending after the replay of their proposals.
func (r *Replica) replayInputs(logged [][]byte) error {
	for _, encoded := range logged {
		var decoded partnerInputs
		if err := decodeInto(encoded, &decoded, serializePartnerInputs); err != nil {
			return err
		}
		if c := r.transactions.pieces.pending[decoded.attempt]; c != nil && len(decoded.inputs) <= len(c.participants) {
			c.isVoid = c.isVoid || len(decoded.inputs) == 0
			for index, input := range decoded.inputs {
				c.recordAnswer(&answer{kind: answerInput, producer: c.participants[index].partition, input: input})
			}
			r.resumePiece(c)
		}
	}
	return nil
}
