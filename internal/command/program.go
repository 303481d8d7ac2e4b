package command

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// The format versions of compiled payloads.
const (
	payloadVersion = 2
	// fingerprintPayloadVersion starts an optional tokenFingerprint after the time bounds.
	fingerprintPayloadVersion = 1
	// tablePayloadVersion is that of a transaction with a keyTable.
	tablePayloadVersion = 4
	// multiSlotPayloadVersion is tablePayloadVersion for keys of several slots.
	multiSlotPayloadVersion = 14
)

// The flags in the first byte of a payload.
const (
	payloadIsTransaction uint8 = 1 << iota
	payloadHasToken
	payloadHasWatches // or permissions
	payloadHasStep
)

// program is a decoded payload: one command, or a transaction.
type program struct {
	// timeBounds is valid if isTimeBounded, which holds for every proposal but those in a log of release 358d835.
	timeBounds    interval
	isTimeBounded bool
	isTransaction bool
	// tokenKey is the storage key of the token, or nil.
	tokenKey  []byte
	retention order.Milliseconds
	// tokenScopeKey is the key of RESOLVE or TOKEN, unless the program names it otherwise. It is nil before cluster version 2.
	tokenScopeKey []byte
	// tokenFingerprint is that of a token which is created at timeBounds.latest, or 0 if the origin has not computed it.
	tokenFingerprint uint64
	// legacyTokenDelay is added to the token's creation time. Only payloads of release 358d835 set it.
	legacyTokenDelay order.Milliseconds
	// permissions is zero unless the user has key patterns, and the program has a token or a script.
	permissions KeyPermissions
	// watches alternates keys and the markers that their records must still have.
	watches      [][]byte
	instructions []registry.Instruction
	// step is nil unless the program is part of a slot migration.
	step *SlotMigrationStep
	// instructionBytes is the encoding of instructions, set by a decoder. It identifies a repeated write.
	instructionBytes []byte
	// words backs the decoded watches and words of instructions.
	words [][]byte

	// hasInvocation is set by a decoder for an OpcodeInvoke.
	hasInvocation bool
	// isPiece and isGuard are set by a decoder. header is valid with isPiece.
	isPiece, isGuard bool
	header           pieceHeader
	subtransaction   subtransaction
	// slots caches the result of listSlots.
	slots []uint16

	hasTable bool
	table    keyTable
	// added replaces instructions while a transaction is compiled.
	added encodedInstructions

	// These are set by locateKeys. located is parallel to iterateKeys.
	isLocated                 bool
	located                   []locatedKey
	compactTokenRow, tokenRow rowkey.Lookup
	storageKeys               []byte
	// tokenBoundRow is nil unless the program has a token, and is that of a Lookahead.
	tokenBoundRow *rowkey.Lookup
}

// encodedInstructions holds the results of addInstruction.
type encodedInstructions struct {
	encoded       []byte
	count         int
	returnsValues bool
	costClass     CostClass
	hasScript     bool
	// counters has the hash of each counter for which hasUnlistedCounter holds.
	counters []order.KeyHash
	channels publishedChannels
}

// startTransaction prepares a program that is zero or was cleared for addInstruction.
func (p *program) startTransaction() { p.isTransaction, p.hasTable = true, true }

// addInstruction encodes the next instruction of a transaction, and keeps no reference to it.
func (p *program) addInstruction(i *registry.Instruction) {
	encoder := codec.NewEncoder(p.added.encoded)
	p.serializeInstruction(encoder, i)
	p.added.encoded, p.added.count = encoder.GetBytes(), p.added.count+1
	p.added.returnsValues, p.added.costClass = p.added.returnsValues || returnsValues(i), max(p.added.costClass, computeCostClass(i))
	p.added.hasScript = p.added.hasScript || mayAccessUnnamedKeys(i)
	p.added.channels.addInstruction(i)
	if hasUnlistedCounter(i) {
		p.added.counters = append(p.added.counters, order.HashKey(i.Words[1]))
	}
}

// serializeKeys serializes the part of a payload before its instructions. A decoder needs a program that is zero or was cleared.
func (p *program) serializeKeys(c *codec.Coder) {
	if p.serializeHeader(c); p.hasTable {
		p.table.serializeKeys(c)
	}
}

// serializeHeader serializes the part of a payload that does not identify its write.
func (p *program) serializeHeader(c *codec.Coder) {
	version := uint8(payloadVersion)
	if p.hasTable && p.table.hasSeveralSlots {
		version = multiSlotPayloadVersion
	} else if p.hasTable {
		version = tablePayloadVersion
	}
	flags := codec.VersionAndFlags(c, "payload", version, codec.SelectFlag(p.isTransaction, payloadIsTransaction)|
		codec.SelectFlag(p.tokenKey != nil, payloadHasToken)|codec.SelectFlag(len(p.watches) > 0 || p.permissions.isRestricted(), payloadHasWatches)|
		codec.SelectFlag(p.step != nil, payloadHasStep))
	p.isTransaction = p.hasTable || flags&payloadIsTransaction != 0
	if flags&payloadHasToken != 0 {
		codec.Bytes(c, &p.tokenKey)
		p.serializeRetention(c)
		codec.Signed(c, &p.legacyTokenDelay, 0)
	}
	if flags&payloadHasWatches != 0 {
		if wordCount := 2 * p.serializeWatchCount(c); c.IsDecoding() {
			p.watches = p.allocateWords(wordCount)
		}
		for index := range p.watches {
			codec.Bytes(c, &p.watches[index])
		}
	}
	if flags&payloadHasStep != 0 {
		serializeSlotMigrationStep(c, &p.step)
	}
	if c.IsDecoding() {
		p.instructionBytes = c.GetBytes()
	}
}

func (p *program) serializeInstructions(c *codec.Coder) {
	instructionCount := 1
	if p.isTransaction {
		instructionCount = codec.Length(c, len(p.instructions))
	}
	if c.IsDecoding() {
		p.instructions = slices.Grow(p.instructions, instructionCount)[:instructionCount]
	}
	for index := range p.instructions {
		p.serializeInstruction(c, &p.instructions[index])
	}
}

func hasKeyTable(payload []byte) bool {
	return codec.HasVersion(payload, tablePayloadVersion) || codec.HasVersion(payload, multiSlotPayloadVersion)
}

// detectKeyTable prepares p for decoding a compiled payload.
func (p *program) detectKeyTable(payload []byte) {
	p.hasTable, p.table.hasSeveralSlots = hasKeyTable(payload), codec.HasVersion(payload, multiSlotPayloadVersion)
}

// decodePayload fills p, whose byte slices then alias payload or p's buffers.
func (p *program) decodePayload(payload []byte) error { return p.decodeParts(payload, true) }

// decodeParts is like decodePayload. Unless needsInstructions, it may decode only what names keys and tokens.
func (p *program) decodeParts(payload []byte, needsInstructions bool) error {
	decoder := codec.NewDecoder(payload)
	if p.isTimeBounded = getPayloadRules(payload).hasTimeBounds; p.isTimeBounded {
		decodeTimeBounds(decoder, &p.timeBounds)
		serializeTokenFingerprint(decoder, &p.tokenFingerprint)
	}
	if p.isGuard = startsGuard(decoder.GetBytes()); p.isGuard {
		return p.decodePart(decoder.GetBytes()[1:], needsInstructions)
	}
	encodedTimeBounds, isPiece := payload[:decoder.GetOffset()], codec.HasVersion(decoder.GetBytes(), piecePayloadVersion)
	if isPiece {
		if serializePieceHeader(decoder, &p.header); p.header.usesVerdicts {
			p.isPiece, p.subtransaction.participantIndex, p.subtransaction.encodedTimeBounds = true, int(p.header.index), encodedTimeBounds
			return p.decodePart(p.header.subtransaction, needsInstructions)
		}
	}
	p.decodeProgram(decoder, needsInstructions)
	err := decoder.Finish()
	if isPiece && err == nil {
		p.restrictToPiece(&p.header)
	}
	return err
}

// decodeProgram decodes a compiled payload, which is the rest of the input.
func (p *program) decodeProgram(decoder *codec.Coder, needsInstructions bool) {
	p.detectKeyTable(decoder.GetBytes())
	if p.serializeKeys(decoder); needsInstructions || !p.hasTable {
		p.serializeInstructions(decoder)
	} else {
		codec.RawBytes(decoder, new([]byte), len(decoder.GetBytes()))
	}
	for tokenKey := range p.iterateTokenKeys() {
		if len(tokenKey) < rowformat.SlotPrefixBytes || tokenKey[0] != rowformat.RowToken {
			decoder.Fail("payload names a token by the storage key %.8q", tokenKey)
		}
	}
}

// encodePayload returns the payload in one allocation.
func (p *program) encodePayload() []byte {
	const maxLengthBytes, maxNumberBytes = 3, 10
	size := 1 + maxLengthBytes
	if p.hasTable {
		size += maxLengthBytes + len(p.table.buffer) + 2*len(p.table.keys) + len(p.added.encoded)
	}
	if p.tokenKey != nil {
		size += len(p.tokenKey) + len(p.tokenScopeKey) + 2*maxLengthBytes + 2*maxNumberBytes
	}
	for _, pattern := range p.permissions.patterns {
		size += len(pattern) + 2*maxLengthBytes + maxNumberBytes
	}
	for _, word := range p.watches {
		size += len(word) + maxLengthBytes
	}
	for index := range p.instructions {
		instruction := &p.instructions[index]
		if instruction.Options != 0 {
			size += len(instruction.Operand) + 2*maxNumberBytes // rarely exceeded; append then grows the buffer
		}
		for _, word := range instruction.Words {
			size += len(word) + maxLengthBytes
		}
	}
	encoder := codec.NewEncoder(make([]byte, 0, size))
	if p.serializeKeys(encoder); p.hasTable {
		codec.Length(encoder, p.added.count)
		return append(encoder.GetBytes(), p.added.encoded...)
	}
	p.serializeInstructions(encoder)
	return encoder.GetBytes()
}

// clearProgram zeroes p, and keeps the capacity of its slices.
func (p *program) clearProgram() {
	clear(p.instructions)
	clear(p.words)
	instructions, words, keys, buffer, encoded := p.instructions[:0], p.words[:0], p.table.keys[:0], p.table.buffer[:0], p.added.encoded[:0]
	located, storageKeys := p.located[:0], p.storageKeys[:0]
	slots, instructionIndexes := p.header.slots[:0], p.subtransaction.instructionIndexes[:0]
	*p = program{}
	p.header.slots, p.subtransaction.instructionIndexes = slots, instructionIndexes
	p.located, p.storageKeys = located, storageKeys
	p.instructions, p.words, p.table.keys, p.table.buffer, p.added.encoded = instructions, words, keys, buffer, encoded
}

// getIdentifyingBytes returns the encoding of a decoded program that its repetitions share.
func (p *program) getIdentifyingBytes() []byte {
	if p.isSingle(registry.OpcodeWriteRows) && hasRowConditions(&p.instructions[0]) {
		return encodeWithoutRowConditions(&p.instructions[0])
	}
	return p.instructionBytes
}

// computeFingerprint identifies the instructions of a decoded program.
func (p *program) computeFingerprint() uint64 {
	return xxhash.Sum64(p.getIdentifyingBytes()) ^ uint64(codec.SelectFlag[uint8](p.isTransaction, 1))
}

// computeLegacyFingerprint returns the fingerprint that release 358d835 stored for the same instructions.
func (p *program) computeLegacyFingerprint() uint64 {
	legacy, encoder := program{isTransaction: p.isTransaction, instructions: p.instructions}, codec.NewEncoder(nil)
	legacy.serializeInstructions(encoder)
	legacy.instructionBytes = encoder.GetBytes()
	return legacy.computeFingerprint()
}

// isSingle reports whether the program is one instruction with this opcode, outside a transaction.
func (p *program) isSingle(opcode registry.Opcode) bool {
	return !p.isTransaction && p.instructions[0].Opcode == opcode
}

func (p *program) isReadOnly() bool { return p.hasNoWrites(false) && len(p.watches) == 0 }

// hasOnlyReads reports whether the program is read-only apart from its watches and checks.
func (p *program) hasOnlyReads() bool { return p.hasNoWrites(true) }

// hasNoWrites counts a CHECK as a write, unless allowsChecks is set.
func (p *program) hasNoWrites(allowsChecks bool) bool {
	for index := range p.instructions {
		if i := &p.instructions[index]; !hasTrait(i, registry.TraitReadOnly) && (i.Opcode != registry.OpcodeCheck || !allowsChecks) {
			return false
		}
	}
	return p.tokenKey == nil && p.step == nil
}

// hasOnlyTableKeys reports whether the keys from iterateKeys are those of the table.
func (p *program) hasOnlyTableKeys() bool { return p.hasTable && len(p.watches) == 0 }

// iterateKeys yields the client keys that the program watches or accesses, possibly with duplicates.
func (p *program) iterateKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := 0; index < len(p.watches); index += 2 {
			if !yield(p.watches[index]) {
				return
			}
		}
		for index := range p.table.keys {
			if !yield(p.table.getKey(index)) {
				return
			}
		}
		for index := 0; !p.hasTable && index < len(p.instructions); index++ {
			for key := range iterateInstructionKeys(&p.instructions[index]) {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// iterateTokenKeys yields the storage keys of the tokens that the program accesses.
func (p *program) iterateTokenKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if p.tokenKey != nil && !yield(p.tokenKey) || !p.isSingle(registry.OpcodeSweepTokens) {
			return
		}
		for _, tokenKey := range p.instructions[0].Words {
			if !yield(tokenKey) {
				return
			}
		}
	}
}

// visitTokenRows visits the storage keys of the tokens, horizons and slot markers that the program accesses.
func (p *program) visitTokenRows(visit func(storageKey []byte)) {
	needsHorizon := p.isSingle(registry.OpcodeResolve) || p.isSingle(registry.OpcodeSweepTokens)
	for tokenKey := range p.iterateTokenKeys() {
		visit(tokenKey)
		if needsHorizon {
			visit(rowformat.BuildHorizonKey(tokenKey))
		}
	}
	if p.step != nil {
		p.step.visitMarkerRows(visit)
	}
	if p.isSingle(registry.OpcodeWriteRows) {
		for row := range iterateRows(&p.instructions[0], false) {
			visit(rowformat.ConvertToTokenKey(row.StorageKey))
		}
		if _, fenceKey, _ := decodeRowConditions(&p.instructions[0]); fenceKey != nil { // Execution reports the error.
			visit(fenceKey)
		}
	}
}

// hashClientKeys returns the distinct hashes of the keys from iterateKeys, in ascending order.
func (p *program) hashClientKeys() []order.KeyHash {
	var hashes []order.KeyHash
	if len(p.table.keys) > 0 || p.tokenKey != nil {
		hashes = make([]order.KeyHash, 0, len(p.watches)/2+max(len(p.table.keys), 1)+1) // buildOperation may add a token
	}
	for key := range p.iterateKeys() {
		hashes = append(hashes, order.HashKey(key))
	}
	return sortDistinct(hashes)
}

// buildOperation returns the program as an Operation that declares keys, and the program's tokens and counters.
func (p *program) buildOperation(kind Kind, slot uint16, keys []order.KeyHash) Operation {
	p.visitTokenRows(func(storageKey []byte) { keys = append(keys, order.HashKey(storageKey)) })
	keys = append(keys, p.added.counters...)
	keys = append(keys, p.added.channels.hashes...)
	for counter := range p.iterateUnlistedCounters() {
		keys = append(keys, order.HashKey(counter))
	}
	operation := Operation{Kind: kind, Slot: slot, Keys: sortDistinct(keys), Payload: p.encodePayload(), CostClass: p.added.costClass}
	if len(p.instructions) > 0 {
		operation.CostClass = computeCostClass(&p.instructions[0])
	}
	operation.HasScript = p.added.hasScript || len(p.instructions) > 0 && mayAccessUnnamedKeys(&p.instructions[0])
	if kind == KindWrite {
		operation.IsRepeatable = p.tokenKey != nil && p.retention >= minRepeatableRetention
		operation.ReturnsValues = p.added.returnsValues || p.isSingle(registry.OpcodeResolve) // A recorded reply may contain values.
		p.visitReturnedKeys(func([]byte) { operation.ReturnsValues = true })
	}
	return operation
}

func sortDistinct(hashes []order.KeyHash) []order.KeyHash {
	if len(hashes) < 2 {
		return hashes
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}
