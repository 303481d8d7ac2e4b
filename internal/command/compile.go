package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func (o Options) getRetention() order.Milliseconds {
	return order.ConvertDuration(cmp.Or(o.TokenRetention, DefaultTokenRetention))
}

// Compile validates a data command outside a transaction. It copies what it keeps of arguments.
// The text of an error is the RESP error to send.
//
// Reads compile for keys of any slots; the caller splits them by partition first.
func Compile(arguments [][]byte, options Options) (Operation, error) {
	spec, err := options.FindSpec(arguments)
	if err != nil {
		return Operation{}, err
	}
	return CompileWithSpec(spec, arguments, options)
}

// CompileWithSpec is Compile for a caller that has the result of FindSpec.
func CompileWithSpec(spec *registry.Spec, arguments [][]byte, options Options) (Operation, error) {
	if countBytes(arguments) > MaxRequestBytes {
		return Operation{}, errRequestSize
	}
	switch spec.Class {
	case registry.ClassWrite:
		return compileWrite(spec, arguments, options)
	case registry.ClassRead:
		return compileRead(spec, arguments, KindRead, options)
	case registry.ClassStaleRead:
		return compileRead(spec, arguments, KindStaleRead, options)
	case registry.ClassPartitionRead:
		return compileRead(spec, arguments, KindPartitionRead, options)
	case registry.ClassQueuedOnly:
		return Operation{}, fmt.Errorf("ERR %s without MULTI", strings.ToUpper(spec.Name))
	default:
		return Operation{}, fmt.Errorf("ERR '%s' is not a data command", spec.Name)
	}
}

func countBytes(arguments [][]byte) (byteCount int) {
	for _, argument := range arguments {
		byteCount += len(argument)
	}
	return byteCount
}

// parseCommand runs the spec's parser and checks the sizes of keys and values.
func parseCommand(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	for _, argument := range arguments {
		if len(argument) > rowformat.MaxValueBytes {
			return registry.Instruction{}, registry.ErrValueTooLarge
		}
	}
	parse := spec.Parse
	if parse == nil {
		parse = parseInvocation
	}
	parsed, err := parse(spec, arguments)
	if err != nil {
		return parsed, err
	}
	for key := range iterateInstructionKeys(&parsed) {
		if len(key) > rowformat.MaxKeyBytes {
			return parsed, registry.ErrKeyTooLarge
		}
	}
	return parsed, nil
}

// instructionPool saves the program of one command an allocation.
var instructionPool = sync.Pool{New: func() any { return new([1]registry.Instruction) }}

func acquireInstructions(only *registry.Instruction) *[1]registry.Instruction {
	instructions := instructionPool.Get().(*[1]registry.Instruction)
	instructions[0] = *only
	return instructions
}

func releaseInstructions(instructions *[1]registry.Instruction) {
	clear(instructions[:])
	instructionPool.Put(instructions)
}

func compileRead(spec *registry.Spec, arguments [][]byte, kind Kind, options Options) (Operation, error) {
	parsed, err := parseClientCommand(spec, arguments, options)
	if err != nil {
		return Operation{}, err
	}
	if len(parsed.Words) > MaxReadKeys {
		return Operation{}, errReadKeyCount
	}
	instructions := acquireInstructions(&parsed)
	defer releaseInstructions(instructions)
	compiled := program{instructions: instructions[:]}
	compiled.setPermissions(options.Permissions, isScriptCommand(spec))
	if kind == KindPartitionRead {
		return compiled.buildOperation(kind, cursor(parsed.Amount).getSlot(), nil), nil
	}
	if len(parsed.Words) == 0 {
		return compiled.buildKeylessOperation(kind), nil
	}
	slot, keys := slotmap.GetSlot(parsed.Words[0]), hashDistinctKeys(parsed.Words)
	isSingleSlot := areInSlot(parsed.Words[1:], slot)
	isMultiSlot := !isSingleSlot && !hasTrait(&parsed, registry.TraitSpansSlots)
	var costClass CostClass
	if parsed.Invocation != nil { // The size of its reply limits any other read.
		costClass = computeCostClass(&parsed)
	}
	return Operation{
		Kind: kind, Slot: slot, Keys: keys, Payload: compiled.encodePayload(),
		ReturnsValues: returnsValues(&parsed), repeatedKeyCount: uint16(len(parsed.Words) - len(keys)),
		HasScript: isScriptCommand(spec), IsMultiSlot: isMultiSlot, isSingleSlot: isSingleSlot, CostClass: costClass,
	}, nil
}

func areInSlot(keys [][]byte, slot uint16) bool {
	return !slices.ContainsFunc(keys, func(key []byte) bool { return slotmap.GetSlot(key) != slot })
}

func compileWrite(spec *registry.Spec, arguments [][]byte, options Options) (Operation, error) {
	var token registry.Token
	hasToken := spec.ParseToken != nil
	if hasToken {
		var err error
		if token, err = spec.ParseToken(spec, arguments); token.Command != nil {
			arguments = token.Command
			spec, err = findOnceTarget(arguments, options)
		}
		if err != nil {
			return Operation{}, err
		}
	}
	parsed, err := parseClientCommand(spec, arguments, options)
	if err != nil {
		return Operation{}, err
	}
	if useChannelAsKey(&parsed); !hasToken && isScriptCommand(spec) {
		token, hasToken = findScriptToken(parsed.Invocation.Arguments, options)
	}
	if hasToken && parsed.Opcode == registry.OpcodeResolve {
		if err := options.Permissions.checkResolvedToken(token.Name); err != nil {
			return Operation{}, err
		}
	}
	instructions := acquireInstructions(&parsed)
	defer releaseInstructions(instructions)
	compiled, firstKey := program{instructions: instructions[:]}, token.Key
	if len(parsed.Words) > 0 && (token.Key == nil || !sharesSlot(parsed.Words, token.Key)) {
		firstKey = parsed.Words[0]
	} else if !hasToken {
		compiled.setPermissions(options.Permissions, isScriptCommand(spec))
		return compiled.buildKeylessOperation(KindWrite), nil
	}
	slot := slotmap.GetSlot(firstKey)
	if hasToken {
		if err := compiled.setToken(slot, token.Name, max(options.getRetention(), token.MinRetention)); err != nil {
			return Operation{}, err
		}
		compiled.setTokenScopeKey(token.Key)
	}
	compiled.setPermissions(options.Permissions, isScriptCommand(spec))
	if len(parsed.Words) == definitions[parsed.Opcode].WordCount {
		return compiled.buildOperation(KindWrite, slot, compiled.hashClientKeys()), nil
	}
	return compiled.buildMultiKeyWrite(slot)
}

// getKeyLimit returns the maximum number of the program's distinct keys, and the error for more.
func (p *program) getKeyLimit() (keyCount int, err error) {
	if p.isTransaction && !p.added.hasScript {
		return MaxTransactionKeys, errNamedKeyCount
	}
	return MaxWriteKeys, errWriteKeyCount
}

// buildMultiKeyWrite checks that the program's keys are within getKeyLimit. slot is that of its token or first key.
func (p *program) buildMultiKeyWrite(slot uint16) (Operation, error) {
	keys := p.hashClientKeys()
	if maxKeyCount, err := p.getKeyLimit(); len(keys) > maxKeyCount {
		return Operation{}, err
	}
	if p.added.counters = sortDistinct(p.added.counters); len(p.added.counters) > maxWriteCounters {
		return Operation{}, errCounterCount
	}
	for key := range p.iterateKeys() {
		if slotmap.GetSlot(key) != slot {
			p.table.hasSeveralSlots = true
			break
		}
	}
	operation := p.buildOperation(KindWrite, slot, keys)
	operation.IsMultiSlot = p.table.hasSeveralSlots
	return operation, nil
}

func (p *program) setToken(slot uint16, token []byte, retention order.Milliseconds) error {
	if len(token) > rowformat.MaxKeyBytes {
		return errTokenTooLarge
	}
	if len(token) == 0 {
		return errors.New("ERR token is empty")
	}
	if bytes.HasPrefix(token, []byte(rowformat.InternalTokenPrefix)) {
		return fmt.Errorf("ERR tokens that start with %q are reserved", rowformat.InternalTokenPrefix)
	}
	p.tokenKey, p.retention = rowformat.BuildTokenKey(slot, token), retention
	return nil
}

// findOnceTarget returns the Spec of the write that follows ONCE and its token.
func findOnceTarget(arguments [][]byte, options Options) (*registry.Spec, error) {
	spec, err := options.FindSpec(arguments)
	if err == nil && (spec.Class != registry.ClassWrite || spec.ParseToken != nil) {
		err = fmt.Errorf("ERR ONCE needs a write command, not '%s'", spec.Name)
	}
	return spec, err
}
