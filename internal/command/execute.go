package command

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// executor holds the state of one call of Execute or Read. Modifications stay in entries until
// commitEntries, so a proposal that fails or finds an undeclared key changes nothing.
type executor struct {
	state       State
	largeValues LargeValueState // state, if it is one
	piece       *pieceState     // state, if it is one
	position    order.Position
	now         interval
	declared    []order.KeyHash
	program     *program // decoded, or one of a Lookahead
	decoded     program
	reply       registry.Reply

	// rules are those of the payload that is being executed.
	rules payloadRules
	// scriptTime is zero until advanceScriptTime has run, last for the script scriptTimeCaller.
	scriptTime       int64
	scriptTimeCaller *registry.Instruction
	// nonceCount counts the calls of generateNonce.
	nonceCount uint64
	// isReading is set by Read, which modifies nothing, and without an invocation loads every key into one entry.
	isReading bool
	// hasSeenExpired is set when isReading and a key is past its deadline.
	hasSeenExpired bool
	// hasUnknownTime is set when the reply depends on a time, or on an order of deadlines, that is uncertain (rule T14).
	hasUnknownTime bool
	// latestTombstone is the latest of the records that were fetched.
	latestTombstone order.Milliseconds
	// refundCount counts toward maxDueRefunds.
	refundCount int
	undeclared  []order.KeyHash
	// caller is the running OpcodeInvoke, or nil.
	caller *registry.Instruction
	// copiedBytes counts toward maxCopiedBytes.
	copiedBytes int
	scripts     scriptTotals
	// lateKeys are the keys outside KEYS whose expiry or tombstone a script has met. loadKeys loads them too.
	lateKeys [][]byte
	// failure is the error of the first row that could not be decoded.
	failure error

	entries     entrySet
	collections collectionState
	events      eventRecorder
	// sortedDeclared is empty until the first call of isDeclared.
	sortedDeclared []order.KeyHash
	// hasScriptSlots is the result of declaresScriptSlot, which that call sets.
	hasScriptSlots bool
	// Reusable buffers. digits holds the values of modified counters until commitEntries.
	storageKey, expiryKey, encoded, digits, eventName, subtransactionReplies []byte
	// decoder is a field so that decodeRow does not allocate it.
	decoder codec.Coder
	// lastBound outlasts returnToPool.
	lastBound decodedBound
}

var executorPool = sync.Pool{New: func() any {
	return &executor{entries: entrySet{index: hashindex.New[entry](rand.Uint64())}}
}}

// acquireExecutor returns an executor with payload decoded, whose time bounds replaces now. The caller releases it, on error too.
func acquireExecutor(state State, now order.Interval, payload []byte) (*executor, error) {
	x := executorPool.Get().(*executor)
	if x.largeValues, _ = state.(LargeValueState); x.largeValues != nil {
		x.program = x.largeValues.GetLookahead().findProgram(payload)
	}
	var err error
	if x.program == nil {
		x.program, err = &x.decoded, x.decoded.decodePayload(payload)
	}
	if x.state, x.now = state, x.program.timeBounds; !x.program.isTimeBounded {
		x.now = convertInterval(now)
	}
	return x, err
}

func (x *executor) returnToPool() {
	if x.program == &x.decoded {
		x.decoded.clearProgram()
	}
	x.entries.clearEntries()
	x.collections.discardChanges()
	x.entries.nextKeyIndex = 0
	x.reply = registry.Reply{Buffer: x.reply.Buffer[:0]}
	x.state, x.declared, x.undeclared, x.failure = nil, nil, nil, nil
	x.rules, x.isReading, x.hasSeenExpired, x.digits = payloadRules{}, false, false, x.digits[:0]
	x.program, x.largeValues, x.sortedDeclared = nil, nil, x.sortedDeclared[:0]
	x.latestTombstone, x.refundCount, x.hasUnknownTime = 0, 0, false
	x.nonceCount, x.scriptTime = 0, 0
	x.lateKeys, x.piece, x.events = nil, nil, eventRecorder{}
	executorPool.Put(x)
}

// Execute applies payload, of any Kind but KindPartitionRead, at position. Expiry is judged by the interval from
// AddTimeBounds, or by position.Timestamp in a payload that release 358d835 logged.
// declared holds the Operation's Keys, and any counters added to them since.
//
// If undeclared is not nil, a refund needs those keys: nothing was changed, and the payload must be
// proposed again with them. For a guard it means that the whole transaction must be proposed. Otherwise reply is the typed reply, or nil if needsReply is false.
//
// An error means that this binary does not implement all of payload, or wraps ErrCorruptCollection.
// Nothing was changed, and the replica must stop.
func Execute(state State, position order.Position, declared []order.KeyHash, payload []byte, needsReply bool) (reply []byte, undeclared []order.KeyHash, err error) {
	x, err := acquireExecutor(state, order.NewInstant(position.Timestamp), payload)
	defer x.returnToPool()
	if err == nil {
		err = x.program.validateProgram(payload)
	}
	if err != nil {
		return nil, nil, err
	}
	x.position, x.declared = position, declared
	x.events.startRecording(state)
	accesses := newAccessLog(state, payload)
	x.attachAccessLog(accesses)
	x.rules, x.reply.IsDiscarding = *getPayloadRules(payload), !needsReply
	switch {
	case x.program.step != nil:
		x.executeSlotMigrationStep(x.program.step)
	case x.program.isSingle(registry.OpcodeSweepTokens):
		x.sweepTokens(x.program.instructions[0].Words)
	case x.program.isSingle(registry.OpcodeRaiseTokenBound):
		x.raiseTokenBound(&x.program.instructions[0])
	case x.program.isSingle(registry.OpcodeClearTombstones):
		x.clearTombstones(&x.program.instructions[0])
	case x.program.isGuard && !x.isGuardConclusive():
		return nil, declared, nil
	case x.program.tokenKey != nil:
		x.executeWithToken()
	default:
		x.executeProgram()
	}
	if x.hasCorruptCollection() {
		return nil, nil, x.failure
	}
	if err := accesses.checkAccesses(declared, payload); err != nil {
		return nil, nil, err
	}
	if x.undeclared != nil && x.refundCount <= maxDueRefunds {
		return nil, x.listUndeclaredKeys(), nil
	}
	if !needsReply {
		return nil, nil, nil
	}
	return x.copyReply(), nil, nil
}

// Read evaluates payload at now, with the commands of the node's clusterVersion, without changing state.
// If ok is false, a key is past its deadline, or payload
// is a write or needs the unknown now.Latest, and it must run as a proposal. A partition read is always ok,
// and so is a stale read unless now.IsEarliestUnconfirmed.
func Read(state State, clusterVersion formats.Cluster, now order.Interval, payload []byte) (reply []byte, ok bool) {
	x, err := acquireExecutor(state, now, payload)
	defer x.returnToPool()
	if err == nil {
		err = x.program.validateProgram(payload)
	}
	x.isReading, x.rules.clusterVersion, x.failure = true, clusterVersion, err
	if err == nil {
		if !x.program.isReadOnly() || x.now.latest == 0 && x.program.needsLatest() {
			return nil, false
		}
		earliest := x.now.earliest
		if x.runInstructions(); x.now.earliest != earliest { // A tombstone also applies to the keys before it.
			x.reply.ClearBuffer()
			x.runInstructions()
		}
		if x.undeclared != nil || x.hasSeenExpired && !x.program.isSingle(registry.OpcodeStaleGet) {
			return nil, false
		}
		if now.IsEarliestUnconfirmed && (x.hasSeenExpired || x.program.needsLatest()) {
			return nil, false
		}
	}
	if x.hasCorruptCollection() { // The proposal stops each replica that has the damage.
		return nil, false
	}
	return x.copyReply(), true
}

func (x *executor) copyReply() []byte {
	if errors.Is(x.failure, errRefundBacklog) {
		return replyRefundBacklog
	}
	if x.failure != nil {
		return registry.EncodeError(fmt.Errorf("ERR %w", x.failure))
	}
	if x.isRefusedForUnknownTime() {
		if x.now.isConflicting {
			return []byte(replyConflictingTimes)
		}
		if x.now.hasPendingStep {
			return []byte(replyPendingStep)
		}
		return []byte(replyUnknownTime)
	}
	return bytes.Clone(x.reply.Buffer)
}

// executeProgram runs the program and commits it. It reports whether the instructions took effect.
// Even if they did not, it commits the removal of expired keys, which the reply may reveal.
func (x *executor) executeProgram() (isApplied bool) {
	if x.program.isSingle(registry.OpcodeWriteRows) {
		return x.executeWriteRows(&x.program.instructions[0])
	}
	if x.exceedsRewriteLimit() {
		x.reply.WriteError(errRewrittenSize)
		return false
	}
	x.loadKeys()
	for runCount := 1; x.evaluateWatches() && x.evaluateChecks() && x.evaluateSettlement() && x.evaluateReinsertion(); runCount++ {
		if isApplied = x.runInstructions() && !x.scripts.needsRerun; isApplied {
			break
		}
		x.discardEntries()
		if x.loadKeys(); !x.prepareRerun(runCount) {
			break
		}
	}
	if x.undeclared != nil || x.failure != nil {
		return false
	}
	if isApplied && x.scriptTime != 0 {
		x.storeScriptTime()
	}
	if isApplied && x.program.isReplay() {
		x.updateNameSum()
	}
	x.commitEntries()
	return isApplied
}

// discardEntries undoes every modification.
func (x *executor) discardEntries() {
	x.collections.discardChanges()
	x.entries.clearEntries()
	x.events.buffer.DiscardEvents()
	x.latestTombstone, x.refundCount, x.scriptTime = 0, 0, 0
}

// loadKeys removes the program's expired keys first, so that every check and instruction sees their refunds.
func (x *executor) loadKeys() {
	unlisted := x.appendLateEntries(x.fetchUnlistedCounters())
	if !x.program.isTransaction && !hasTrait(&x.program.instructions[0], registry.TraitVariadic) && unlisted == nil {
		return // one key, which the instruction loads before anything else
	}
	entries := x.fetchProgramEntries()
	if x.program.isSingle(registry.OpcodeSweepKeys) {
		// Expiring a counter here could make the earliest key wait for a tree of later refunds.
		entries = entries[:len(entries)-int(min(uint64(x.program.instructions[0].Amount), uint64(len(entries))))]
	} else {
		x.raiseInterval(x.latestTombstone)
	}
	for _, e := range entries {
		x.applyExpiry(e)
	}
	for _, e := range unlisted {
		x.applyExpiry(e)
	}
}

// evaluateWatches reports whether no watched key was modified, and replies if one was.
func (x *executor) evaluateWatches() bool {
	for index := 0; index < len(x.program.watches); index += 2 {
		marker := x.loadEntry(x.program.watches[index]).WatchMarker
		if marker == nil || !bytes.Equal(marker, x.program.watches[index+1]) {
			x.reply.WriteConstant(resp.NullArray)
			return false
		}
	}
	return true
}

// evaluateChecks reports whether every CHECK holds, and replies if one does not.
func (x *executor) evaluateChecks() bool {
	for index := range x.program.instructions {
		check := &x.program.instructions[index]
		if check.Opcode == registry.OpcodeCheck && !x.loadOnlyEntry(check).MeetsConditions(check) {
			x.reply.WriteEncoded(encodeCheckError(x.program.getWholeIndex(index), check))
			return false
		}
	}
	return true
}

// encodeCheckError returns the reply for a check that fails. Every replica builds it for the token of each refused hold.
func encodeCheckError(index int, check *registry.Instruction) []byte {
	const prefix, maxIndexBytes = "-CHECKFAILED ", 8
	key := registry.QuoteText(check.Words[0], rowformat.MaxKeyBytes)
	buffer := append(make([]byte, 0, len(prefix)+maxIndexBytes+len(key)+len(registry.LineEnd)), prefix...)
	return append(append(append(strconv.AppendInt(buffer, int64(index), 10), ' '), key...), registry.LineEnd...)
}

// newAbortError is for a transaction with a CHECK, whose instruction at index has given errorReply.
func newAbortError(index int, errorReply []byte) error {
	return fmt.Errorf("EXECABORT Transaction discarded because command %d failed: %s", index, bytes.TrimSuffix(errorReply[1:], []byte(registry.LineEnd)))
}

// runInstructions writes the reply. If it returns false, the caller must discard the modifications.
func (x *executor) runInstructions() bool {
	if x.program.isTransaction {
		x.reply.WriteArrayHeader(len(x.program.instructions))
	}
	x.copiedBytes, x.scripts = 0, scriptTotals{}
	x.reply.LimitsEmptyCount = x.isReading || x.GetClusterVersion() >= 2
	hasCheck, failedIndex := x.program.isReplay(), -1
	for index := range x.program.instructions {
		instruction := &x.program.instructions[index]
		x.runInstruction(instruction)
		hasCheck = hasCheck || instruction.Opcode == registry.OpcodeCheck
		if failedIndex < 0 && x.reply.FirstError != nil {
			failedIndex = index
		}
	}
	var err error
	switch {
	case x.isRefusedForUnknownTime():
		return false
	case x.scripts.abortError != nil:
		err = x.scripts.abortError
	case x.copiedBytes > maxCopiedBytes:
		err = errCopiedSize
	case x.reply.ExceedsEmptyCount():
		err = errEmptyCount
	case x.reply.IsOversized():
		err = errReplySize
	case x.program.tokenKey != nil && !x.rules.isLegacy && len(x.reply.Buffer) > maxRecordedReplyBytes:
		err = errReplySize
	case hasCheck && failedIndex >= 0:
		err = newAbortError(failedIndex, x.reply.FirstError)
	default:
		return true
	}
	x.reply.ClearBuffer()
	x.reply.WriteError(err)
	return false
}

func (x *executor) runInstruction(i *registry.Instruction) {
	if x.now.hasPendingStep && i.HasOption(registry.OptionAbsolute) {
		x.hasUnknownTime = true
	}
	if definition := &definitions[i.Opcode]; definition.RunKey == nil {
		definition.Run(x, i)
	} else if e := x.loadOnlyEntry(i); e.Type != rowformat.TypeString && needsString(i) {
		x.reply.WriteError(registry.ErrWrongType)
	} else {
		definition.RunKey(e, i, &x.reply)
	}
}
