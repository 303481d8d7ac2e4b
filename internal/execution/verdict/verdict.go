// Package verdict has the inputs that the participants of a separable transaction exchange, and the decision that each derives
// from them. "Rule VN" cites docs/transaction-safety.md.
//
// Such an input is a Verdict. Once its subtransaction has led its queues, the participant's result follows.
package verdict

import (
	"math"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// formatVersion differs from that of an input with rows.
const formatVersion = 2

// assemblerFlag is in the first byte, above the Outcome.
const assemblerFlag = 8

// TimeMargin is the distance from a participant's lower end up to which its verdict states tombstones and deadlines. Participants whose
// lower ends are twice that apart therefore exchange rows. Results depend on it, so it is part of the log's format.
const TimeMargin order.Milliseconds = 250

// Outcome is that of one participant's instructions, or of the transaction. A higher one takes precedence.
type Outcome uint8

// The outcomes.
const (
	// Passes means that the writes take effect.
	Passes Outcome = iota
	// Fails means that a check or a command fails. Only expired keys are removed, and the token records the failure.
	Fails
	// LacksKeys voids the attempt, since a refund needs an undeclared counter (rule 9).
	LacksKeys
	// NeedsRows voids the attempt. The next one exchanges rows.
	NeedsRows
	// HasToken means that the token's record is the reply. No row changes.
	HasToken
)

// IsVoid reports whether an attempt with this outcome has no effect.
func (o Outcome) IsVoid() bool { return o == LacksKeys || o == NeedsRows }

// Verdict depends only on the committed proposals of its partition (rule V2).
type Verdict struct {
	Outcome Outcome
	// IsAssembler is set for the one participant that merges the results into the reply, and stores the token (rule V7).
	IsAssembler bool
	// After the removal of its expired keys, the participant has no tombstone after Tombstone, and no deadline before Deadline.
	Tombstone, Deadline order.Milliseconds
	// TimeBounds are those of the subtransaction's payload.
	TimeBounds []byte
}

func serializeVerdict(c *codec.Coder, v *Verdict) {
	flags := codec.VersionAndFlags(c, "verdict", formatVersion, uint8(v.Outcome)|codec.SelectFlag[uint8](v.IsAssembler, assemblerFlag))
	if v.Outcome, v.IsAssembler = Outcome(flags&^assemblerFlag), flags&assemblerFlag != 0; v.Outcome > HasToken {
		c.Fail("verdict has the unknown outcome %d", v.Outcome)
	}
	codec.Signed(c, &v.Tombstone, 0)
	codec.Signed(c, &v.Deadline, v.Tombstone)
	codec.Bytes(c, &v.TimeBounds)
}

// AppendTo appends the encoding of v to buffer.
func (v *Verdict) AppendTo(buffer []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	serializeVerdict(encoder, v)
	return encoder.GetBytes()
}

// StartsInput reports whether input starts with a verdict. Otherwise it is empty or has rows.
func StartsInput(input []byte) bool { return codec.HasVersion(input, formatVersion) }

// IsAssemblerInput reports whether input, which starts with a verdict, is that of the assembler.
func IsAssemblerInput(input []byte) bool { return input[0]&assemblerFlag != 0 }

// SplitInput returns the verdict of input, and the result, which is empty until it is known. Both alias input.
func SplitInput(input []byte) (decoded Verdict, result []byte, err error) {
	decoder := codec.NewDecoder(input)
	serializeVerdict(decoder, &decoded)
	codec.RawBytes(decoder, &result, len(decoder.GetBytes()))
	return decoded, result, decoder.Finish()
}

// Summary combines the inputs of some participants of an attempt.
type Summary struct {
	// MissingCount is the number of participants without a verdict, and MissingResultCount of those without a result.
	MissingCount, MissingResultCount int
	// HasAssembler is set if one of the verdicts is the assembler's.
	HasAssembler bool
	// Tombstone is the latest of the verdicts.
	Tombstone order.Milliseconds
	deadline  order.Milliseconds
	outcome   Outcome
}

// Summarize returns the Summary of inputs without the one at omittedIndex, which may be -1. An input that is not known is nil.
func Summarize(inputs [][]byte, omittedIndex int) (Summary, error) {
	s := Summary{Tombstone: math.MinInt64, deadline: math.MaxInt64}
	for index, input := range inputs {
		if index == omittedIndex {
			continue
		}
		if input == nil {
			s.MissingCount, s.MissingResultCount = s.MissingCount+1, s.MissingResultCount+1
			continue
		}
		decoded, result, err := SplitInput(input)
		if err != nil {
			return s, err
		}
		if s.AddVerdict(&decoded); len(result) == 0 {
			s.MissingResultCount++
		}
	}
	return s, nil
}

// AddVerdict adds the verdict of a participant that s omits.
func (s *Summary) AddVerdict(added *Verdict) {
	s.outcome, s.HasAssembler = max(s.outcome, added.Outcome), s.HasAssembler || added.IsAssembler
	s.Tombstone, s.deadline = max(s.Tombstone, added.Tombstone), min(s.deadline, added.Deadline)
}

// GetOutcome returns the outcome of the transaction if s has all verdicts. A further verdict can only raise it.
func (s *Summary) GetOutcome() Outcome {
	if s.Tombstone >= s.deadline { // Rule V8: no instant has the keys of all participants as they have judged them.
		return max(s.outcome, NeedsRows)
	}
	return s.outcome
}

// Pending is a committed proposal that has not executed, in a forecast of verdicts (rule V3).
type Pending struct {
	Position order.Position
	Keys     []order.KeyHash
	// LedKeys are those of Keys on which no pending proposal precedes it. A continued forecast must read their rows again (rule V11).
	LedKeys []order.KeyHash
	// Payload is nil if the proposal may do anything to its keys, or HasNoEffect is set.
	Payload     []byte
	HasNoEffect bool
	// Inputs are the known ones of a subtransaction, by participant.
	Inputs [][]byte
	// Predecessors are the indexes, in the same call, of the proposals that it names (rule 8). MayBeVoid is set unless all others have taken effect.
	Predecessors []int
	MayBeVoid    bool

	// The forecast sets the following fields. Both hold for every outcome of the earlier proposals.

	// HasAllKeys means that it needs no undeclared key (rule 9).
	HasAllKeys bool
	// Verdict is the encoded one of a subtransaction, or nil if it is undetermined.
	Verdict []byte
}
