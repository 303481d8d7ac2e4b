package command

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Every participant runs the whole program in rounds. Each run reads the first rounds of all inputs, so it is the same at
// every site. Its reads of further own rows form the next round. See journal/design/transaction-execution.md.

var errPieceAsProposal = errors.New("the payload is a piece of a transaction, which needs its inputs")

// ExecutePiece is Execute for a piece with time bounds. inputs has the longest known input of each participant, or nil.
// It changes state only if it finishes. Until then, the rows of the declared keys must not change between calls.
func ExecutePiece(state State, position order.Position, declared []order.KeyHash, payload []byte, inputs [][]byte, needsReply bool) (order.PieceResult, error) {
	if UsesVerdicts(payload) {
		return executeSubtransaction(state, position, declared, payload, inputs, needsReply)
	}
	decoded, isPiece := decodePiece(payload)
	if !isPiece || getPayloadRules(payload).clusterVersion == 0 || int(decoded.index) >= len(inputs) {
		return order.PieceResult{}, fmt.Errorf("the payload is not a piece with time bounds and an index below %d", len(inputs))
	}
	rounds, err := decodeInputs(inputs)
	if err != nil {
		return order.PieceResult{}, err
	}
	run := pieceRun{piece: decoded, position: position, eventState: state}
	run.timeBounds, run.version = combineTimeBounds(decoded.encodedTimeBounds)
	run.state = pieceState{State: state, header: &run.pieceHeader, declared: sortDistinct(slices.Clone(declared)), rows: map[string]inputRow{}}
	accesses := newAccessLog(state, payload)
	if accesses != nil {
		accesses.recordInput(rounds[decoded.index])
		run.state.State = accesses
	}
	result, err := run.runRounds(inputs[decoded.index], rounds)
	if !needsReply {
		result.Reply = nil
	}
	return result, cmp.Or(err, accesses.checkAccesses(declared, payload))
}

// pieceRun is the state of one call of ExecutePiece.
type pieceRun struct {
	piece
	position   order.Position
	version    uint8
	timeBounds interval
	state      pieceState
	eventState State // may be an EventState
	// flags is the union of those of the rounds that state has.
	flags uint8
}

func (r *pieceRun) runRounds(input []byte, rounds [][]inputRound) (result order.PieceResult, err error) {
	for addedCount := 0; ; {
		roundCount := len(rounds[r.index])
		if slices.ContainsFunc(rounds, func(other []inputRound) bool { return len(other) < roundCount }) {
			return order.PieceResult{Input: input}, nil
		}
		result = order.PieceResult{Input: input, IsFinished: true, HasEffect: true}
		hasToken := roundCount > 0 && slices.ContainsFunc(rounds, r.hasDecisiveToken)
		if !hasToken && roundCount > 0 && rounds[r.index][roundCount-1].flags&roundLacksKeys != 0 {
			r.addRounds(rounds, addedCount, roundCount-1) // The repeated run finds the same keys.
			_, err = r.runProgram(roundCount - 1)
			result.HasEffect, result.Undeclared = false, sortDistinct(r.state.undeclared)
			return result, err
		}
		switch r.addRounds(rounds, addedCount, roundCount); {
		case hasToken: // The program reads nothing else.
		case r.flags&roundLacksKeys != 0:
			result.HasEffect = false
			return result, nil
		case r.flags&roundIsOversized != 0:
			result.Reply, err = r.refuseProgram(errInputSize)
			return result, err
		}
		if result.Reply, err = r.runProgram(roundCount); err != nil || !r.state.isIncomplete {
			return result, err
		}
		if roundCount >= maxInputRounds {
			result.Reply, err = r.refuseProgram(errInputRounds)
			return result, err
		}
		input = appendInputRound(input, &r.state.nextRound)
		rounds[r.index], addedCount = append(rounds[r.index], r.state.nextRound), roundCount
	}
}

// hasDecisiveToken reports whether input has a record of the token that keeps the program from running.
func (r *pieceRun) hasDecisiveToken(input []inputRound) bool {
	if !input[0].token.IsPartialAbort() && !input[0].token.IsScoped() {
		return input[0].flags&roundHasToken != 0
	}
	var decoded program
	if decoded.decodePayload(r.transaction) != nil { // runProgram reports the error.
		return true
	}
	_, isDecisive := decoded.selectRecord(&input[0].token)
	return isDecisive
}

// addRounds adds the rounds in [start, end) of each participant to the state.
func (r *pieceRun) addRounds(rounds [][]inputRound, start, end int) {
	if start == 0 && end > 0 {
		encodedTimeBounds := make([][]byte, 0, 8)
		for _, input := range rounds {
			encodedTimeBounds = append(encodedTimeBounds, input[0].encodedTimeBounds)
		}
		r.timeBounds, r.version = combineTimeBounds(encodedTimeBounds...)
	}
	for _, input := range rounds {
		for index := start; index < end; index++ {
			round := &input[index]
			if r.flags |= round.flags; round.flags&roundHasToken != 0 {
				r.state.token = &round.token
			}
			for _, row := range round.rows {
				r.state.rows[string(row.storageKey)] = row
			}
		}
	}
}

// acquireExecutor returns an executor of the transaction on the inputs so far. The caller must return it to its pool, after an error too.
func (r *pieceRun) acquireExecutor() (*executor, error) {
	s := &r.state
	x, err := acquireExecutor(s, order.Interval{}, r.transaction)
	if err == nil {
		err = x.program.validateAsTransaction(r.transaction)
	}
	if err != nil {
		return x, err
	}
	x.piece, x.position, x.declared, x.rules = s, r.position, x.program.hashClientKeys(), rulesByVersion[r.version]
	x.now, x.program.isTimeBounded = r.timeBounds, true
	return x, nil
}

// refuseProgram returns the reply for a limit on the inputs. From cluster version 2 on, it records that under the program's token.
func (r *pieceRun) refuseProgram(limit error) (reply []byte, err error) {
	r.state.isIncomplete = false
	x, err := r.acquireExecutor()
	defer x.returnToPool()
	if err != nil {
		return nil, err
	}
	if x.reply.WriteError(limit); x.program.tokenKey != nil && x.GetClusterVersion() >= 2 {
		previous, _ := x.findToken()
		x.storeFailure(&previous)
	}
	return x.copyReply(), x.failure
}

func (r *pieceRun) runProgram(roundCount int) (reply []byte, err error) {
	s, isFirstRound := &r.state, roundCount == 0
	s.isIncomplete, s.nextRound = isFirstRound, inputRound{}
	x, err := r.acquireExecutor()
	defer x.returnToPool()
	if err != nil {
		return nil, err
	}
	if x.events.startRecording(r.eventState); x.events.buffer != nil {
		x.events.buffer.HasSlot = r.hasSlot
	}
	switch {
	case isFirstRound:
		s.nextRound = inputRound{flags: roundIsFirst, encodedTimeBounds: r.encodedTimeBounds}
		x.readFirstRound(&s.nextRound)
	case x.now.isConflicting && x.program.needsLatest():
		x.reply.WriteConstant(replyConflictingTimes)
	case x.program.tokenKey != nil:
		x.executeWithToken()
	default:
		x.executeProgram()
	}
	if s.undeclared != nil {
		s.nextRound.flags, s.nextRound.rows = s.nextRound.flags|roundLacksKeys, nil
		if x.program.hasScript() && !isFirstRound {
			s.undeclared = appendSlotKeys(s.undeclared, r.slots)
		}
	} else if s.isIncomplete && roundCount >= firstReadaheadRound {
		x.readCollectionsAhead(roundCount)
	}
	if s.isIncomplete {
		x.events.buffer.DiscardEvents()
	} else if x.hasCorruptCollection() {
		return nil, x.failure
	}
	return x.copyReply(), s.failure
}

// validateAsTransaction is validateProgram for the program inside a piece.
func (p *program) validateAsTransaction(payload []byte) error {
	isInternal := slices.ContainsFunc(p.instructions, func(i registry.Instruction) bool {
		return hasTrait(&i, registry.TraitInternal|registry.TraitStandalone)
	})
	if isInternal || p.isPiece || p.isTimeBounded || p.step != nil {
		return errors.New("the piece contains another payload than a client's command or transaction")
	}
	return p.validateProgram(payload)
}

// readFirstRound reads the own token and records. It also runs the commands as if the other participants' keys were absent,
// which reads the pages and long values of each command whose keys are all here.
func (x *executor) readFirstRound(round *inputRound) {
	s := x.piece
	if x.program.tokenKey != nil && s.ownsRow(x.program.tokenKey) {
		token, isStored := x.findStoredToken()
		if s.failure = x.failure; isStored {
			round.flags, round.token = round.flags|roundHasToken, token
			if _, isDecisive := x.program.selectRecord(&token); isDecisive {
				if x.GetClusterVersion() >= 2 {
					round.rows = nil // They are the token's rows, with a second copy of its reply.
				}
				return
			}
			if token.IsScoped() { // Another user's reply must not exhaust the inputs.
				round.token.LimitEarlierReply()
				round.rows = nil
			}
		}
	}
	x.loadKeys()
	hasOmittedRows := false
	for _, e := range x.fetchProgramEntries() {
		x.applyExpiry(e)
		hasOmittedRows = hasOmittedRows || e.LargeValue != nil || len(e.Refunds) > 0 || e.tracked != nil && e.tracked.decodeSummary().PageCount > 0
	}
	x.copiedBytes, x.scripts = 0, scriptTotals{}
	for index := 0; hasOmittedRows && index < len(x.program.instructions); index++ {
		if i := &x.program.instructions[index]; i.Opcode == registry.OpcodeCheck {
			x.loadOnlyEntry(i).MeetsConditions(i)
		} else if !hasTrait(i, registry.TraitScript) {
			x.runInstruction(i)
		}
	}
}
