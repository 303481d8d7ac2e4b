package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file runs one participant's instructions of a separable transaction (rules V2, V5 and V8).

// ErrWrongVerdict is wrapped by the error of ExecutePiece or ForecastVerdicts if a verdict contradicts the published one (rule V5).
var ErrWrongVerdict = errors.New("wrong verdict")

// acquireSubtransaction is acquireExecutor for a payload for which UsesVerdicts holds.
func acquireSubtransaction(state State, position order.Position, payload []byte, participantCount int) (*executor, error) {
	x, err := acquireExecutor(state, order.Interval{}, payload)
	if err == nil {
		err = x.program.validateInstructions(payload)
	}
	x.position, x.rules = position, *getPayloadRules(payload)
	if s := &x.program.subtransaction; err == nil && (!x.program.header.usesVerdicts || s.participantIndex >= participantCount || x.rules.clusterVersion < 2) {
		err = fmt.Errorf("the payload is not a separable piece of cluster version 2 or later with an index below %d", participantCount)
	}
	return x, err
}

// executeSubtransaction is ExecutePiece for a payload for which UsesVerdicts holds.
func executeSubtransaction(state State, position order.Position, declared []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) (order.PieceResult, error) {
	x, err := acquireSubtransaction(state, position, payload, len(inputs))
	defer x.returnToPool()
	if err != nil {
		return order.PieceResult{}, err
	}
	x.declared = declared
	x.events.startRecording(state)
	accesses := newAccessLog(state, payload)
	x.attachAccessLog(accesses)
	result, err := x.runSubtransaction(inputs, needsReply)
	if !result.HasEffect {
		x.events.buffer.DiscardEvents()
	}
	return result, cmp.Or(err, accesses.checkAccesses(declared, payload))
}

func (x *executor) runSubtransaction(inputs [][]byte, needsReply bool) (result order.PieceResult, err error) {
	s := &x.program.subtransaction
	summary, err := verdict.Summarize(inputs, s.participantIndex)
	if err != nil {
		return result, err
	}
	own, ownResult := x.evaluateOwnKeys()
	if summary.AddVerdict(&own); summary.MissingCount == 0 && summary.GetOutcome() <= verdict.Fails {
		x.mergeTimeBounds(inputs, summary.Tombstone)
	}
	if own.Outcome == verdict.Passes {
		own.Outcome, ownResult = x.evaluateOwnInstructions()
	}
	if x.hasCorruptCollection() {
		return result, x.failure
	}
	if x.failure != nil || x.hasUnknownTime { // The whole program gives the error.
		own.Outcome = verdict.NeedsRows
	}
	result.Input = x.encodeInput(&own, &ownResult)
	if published := inputs[s.participantIndex]; !bytes.HasPrefix(result.Input, published) {
		return result, fmt.Errorf("%w: the input is %q, but %q was published", ErrWrongVerdict, result.Input, published)
	}
	if summary.MissingCount > 0 {
		return result, nil
	}
	summary.AddVerdict(&own)
	outcome := summary.GetOutcome()
	if result.IsFinished = true; outcome.IsVoid() {
		result.NeedsRows, result.Undeclared = outcome == verdict.NeedsRows, sortDistinct(x.undeclared)
		return result, nil
	}
	x.commitOutcome(outcome)
	if result.HasEffect, result.NeedsResults = true, s.isAssembler && summary.MissingResultCount > 0; summary.MissingResultCount == 0 {
		result.Reply, err = x.assembleReply(inputs, &ownResult, outcome, needsReply)
	}
	return result, err
}

// evaluateOwnKeys returns the verdict that the token and the removal of the expired keys give. With Passes, the instructions decide.
func (x *executor) evaluateOwnKeys() (own verdict.Verdict, result participantResult) {
	own = x.program.newVerdict()
	if x.now.latest < x.now.earliest {
		own.Outcome = verdict.NeedsRows
		return own, result
	}
	if x.program.tokenKey != nil {
		switch stored, isStored := x.findStoredToken(); {
		case !isStored:
		case needsWholeProgram(&stored):
			own.Outcome = verdict.NeedsRows
			return own, result
		default:
			x.executeWithToken()
			own.Outcome = verdict.HasToken
			return own, participantResult{failure: bytes.Clone(x.reply.Buffer)}
		}
	}
	x.loadKeys()
	storedBytes := 0
	for _, e := range x.fetchProgramEntries() {
		own.Tombstone, storedBytes = max(own.Tombstone, e.Tombstone), storedBytes+e.GetLength()
		if e.Deadline != 0 {
			own.Deadline = min(own.Deadline, e.Deadline)
		}
	}
	if storedBytes > MaxRewrittenBytes {
		own.Outcome = verdict.NeedsRows
	} else if x.undeclared != nil {
		own.Outcome = verdict.LacksKeys
	}
	return own, result
}

// newVerdict returns the verdict Passes for keys without a tombstone or deadline near the payload's lower end.
func (p *program) newVerdict() verdict.Verdict {
	return verdict.Verdict{
		IsAssembler: p.subtransaction.isAssembler, TimeBounds: p.subtransaction.encodedTimeBounds,
		Tombstone: p.timeBounds.earliest - verdict.TimeMargin, Deadline: p.timeBounds.earliest + verdict.TimeMargin,
	}
}

// mergeTimeBounds selects the interval from which all participants date deadlines and the token. It expires no further key (rule V8).
// Each partner must have a valid verdict in inputs. tombstone is the latest of all verdicts.
func (x *executor) mergeTimeBounds(inputs [][]byte, tombstone order.Milliseconds) {
	s, encodedTimeBounds := &x.program.subtransaction, make([][]byte, 0, 8)
	for index, input := range inputs {
		partner := verdict.Verdict{TimeBounds: s.encodedTimeBounds}
		if index != s.participantIndex {
			partner, _, _ = verdict.SplitInput(input)
		}
		encodedTimeBounds = append(encodedTimeBounds, partner.TimeBounds)
	}
	x.now, _ = combineTimeBounds(encodedTimeBounds...)
	x.raiseInterval(tombstone)
}

// evaluateOwnInstructions follows loadKeys, and leaves the modifications in x.entries.
func (x *executor) evaluateOwnInstructions() (verdict.Outcome, participantResult) {
	p, s := x.program, &x.program.subtransaction
	for index := range p.instructions {
		if check := &p.instructions[index]; check.Opcode == registry.OpcodeCheck && !x.loadOnlyEntry(check).MeetsConditions(check) {
			wholeIndex := p.getWholeIndex(index)
			return verdict.Fails, participantResult{failureRank: uint32(1 + wholeIndex), failure: encodeCheckError(wholeIndex, check)}
		}
	}
	result := participantResult{replies: x.subtransactionReplies[:0]}
	x.copiedBytes = 0
	for index := range p.instructions {
		wholeIndex := p.getWholeIndex(index)
		x.reply.ClearBuffer()
		if x.runInstruction(&p.instructions[index]); s.hasCheck && x.reply.FirstError != nil {
			failure := registry.EncodeError(newAbortError(wholeIndex, x.reply.FirstError))
			return verdict.Fails, participantResult{failureRank: uint32(1+wholeIndex) + s.instructionCount, failure: failure}
		}
		if string(x.reply.Buffer) != resp.OK {
			result.replies = appendInstructionReply(result.replies, wholeIndex, x.reply.Buffer)
		}
	}
	x.subtransactionReplies = result.replies
	return verdict.Passes, result
}

// commitOutcome stores the modifications that the outcome of the transaction leaves.
func (x *executor) commitOutcome(outcome verdict.Outcome) {
	if outcome != verdict.Passes {
		x.discardEntries()
	}
	if outcome == verdict.Fails { // The removal of the expired keys remains.
		merged := x.now
		x.now = x.program.timeBounds
		x.loadKeys()
		x.now = merged
	}
	x.commitEntries()
}

// AssembleReply finishes a piece whose PieceResult had NeedsResults. inputs has the result of each participant. It accesses only the token.
func AssembleReply(state State, position order.Position, payload []byte, inputs [][]byte, needsReply bool) (reply []byte, err error) {
	x, err := acquireSubtransaction(state, position, payload, len(inputs))
	defer x.returnToPool()
	if err != nil {
		return nil, err
	}
	summary, err := verdict.Summarize(inputs, -1)
	if err != nil || summary.MissingResultCount > 0 || summary.GetOutcome().IsVoid() || !x.program.subtransaction.isAssembler {
		return nil, cmp.Or(err, errors.New("the piece is not the assembler of an effective attempt with all results"))
	}
	x.mergeTimeBounds(inputs, summary.Tombstone)
	return x.assembleReply(inputs, nil, summary.GetOutcome(), needsReply)
}

// assembleReply merges the results, and records the reply under the token, if that is here. ownResult, unless nil, replaces the own one of inputs.
func (x *executor) assembleReply(inputs [][]byte, ownResult *participantResult, outcome verdict.Outcome, needsReply bool) (reply []byte, err error) {
	p := x.program
	if !needsReply && (p.tokenKey == nil || outcome == verdict.HasToken) {
		return nil, nil
	}
	results := make([]participantResult, 0, 8)
	for index, input := range inputs {
		if index == p.subtransaction.participantIndex && ownResult != nil {
			results = append(results, *ownResult)
			continue
		}
		decoded, err := decodeParticipantResult(input)
		if err != nil {
			return nil, fmt.Errorf("input of participant %d: %w", index, err)
		}
		results = append(results, decoded)
	}
	x.reply.ClearBuffer()
	mergeResults(&x.reply, results, int(p.subtransaction.instructionCount))
	if p.tokenKey != nil && outcome != verdict.HasToken {
		if previous, _ := x.findStoredToken(); outcome == verdict.Passes {
			x.storeToken(rowformat.TokenRecord{IsCommitted: true, HasDigest: true, Reply: x.reply.Buffer}, &previous)
		} else {
			x.storeFailure(&previous)
		}
	}
	if needsReply {
		reply = bytes.Clone(x.reply.Buffer)
	}
	return reply, x.failure
}
