package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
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
	spec, err := FindSpec(arguments)
	if err != nil {
		return Operation{}, err
	}
	return CompileWithSpec(spec, arguments, options)
}

// CompileWithSpec is Compile for a caller that has the result of FindSpec.
func CompileWithSpec(spec *Spec, arguments [][]byte, options Options) (Operation, error) {
	if countBytes(arguments) > MaxRequestBytes {
		return Operation{}, errRequestSize
	}
	switch spec.Class {
	case ClassWrite:
		return compileWrite(spec, arguments, options)
	case ClassRead:
		return compileRead(spec, arguments, KindRead)
	case ClassStaleRead:
		return compileRead(spec, arguments, KindStaleRead)
	case ClassPartitionRead:
		return compileRead(spec, arguments, KindPartitionRead)
	case ClassQueuedOnly:
		return Operation{}, fmt.Errorf("ERR %s without MULTI", strings.ToUpper(spec.Name))
	case ClassUnsupported:
		return Operation{}, errNoScripts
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
func parseCommand(spec *Spec, arguments [][]byte) (instruction, error) {
	for _, argument := range arguments {
		if len(argument) > rowformat.MaxValueBytes {
			return instruction{}, errValueTooLarge
		}
	}
	parsed, err := spec.parse(spec, arguments)
	if err != nil {
		return parsed, err
	}
	for key := range parsed.iterateKeys() {
		if len(key) > rowformat.MaxKeyBytes {
			return parsed, errKeyTooLarge
		}
	}
	return parsed, nil
}

func compileRead(spec *Spec, arguments [][]byte, kind Kind) (Operation, error) {
	parsed, err := parseCommand(spec, arguments)
	if err != nil {
		return Operation{}, err
	}
	if len(parsed.words) > MaxReadKeys {
		return Operation{}, errReadKeyCount
	}
	compiled := program{instructions: []instruction{parsed}}
	if kind == KindPartitionRead {
		return compiled.buildOperation(kind, cursor(parsed.amount).getSlot(), nil), nil
	}
	slot, keys := slotmap.GetSlot(parsed.words[0]), hashDistinctKeys(parsed.words)
	return Operation{
		Kind: kind, Slot: slot, Keys: keys, Payload: compiled.encodePayload(),
		ReturnsValues: parsed.returnsValues(), repeatedKeyCount: uint16(len(parsed.words) - len(keys)),
		isSingleSlot: !slices.ContainsFunc(parsed.words[1:], func(key []byte) bool { return slotmap.GetSlot(key) != slot }),
	}, nil
}

func compileWrite(spec *Spec, arguments [][]byte, options Options) (Operation, error) {
	if spec.Name == "resolve" {
		return compileResolve(arguments, options)
	}
	var token []byte
	hasToken := spec.Name == "once"
	if hasToken {
		var err error
		if spec, err = findOnceTarget(arguments); err != nil {
			return Operation{}, err
		}
		token, arguments = arguments[1], arguments[2:]
	}
	parsed, err := parseCommand(spec, arguments)
	if err != nil {
		return Operation{}, err
	}
	compiled := program{instructions: []instruction{parsed}}
	slot := slotmap.GetSlot(parsed.words[0])
	if hasToken {
		if err := compiled.setToken(slot, token, options.getRetention()); err != nil {
			return Operation{}, err
		}
	}
	if len(parsed.words) == shapes[parsed.opcode].wordCount {
		return compiled.buildOperation(KindWrite, slot, compiled.hashClientKeys()), nil
	}
	return compiled.buildMultiKeyWrite(slot)
}

// buildMultiKeyWrite checks that the program's keys are in slot and within MaxWriteKeys.
func (p *program) buildMultiKeyWrite(slot uint16) (Operation, error) {
	keys := p.hashClientKeys()
	if len(keys) > MaxWriteKeys {
		return Operation{}, errWriteKeyCount
	}
	if p.added.counters = sortDistinct(p.added.counters); len(p.added.counters) > maxWriteCounters {
		return Operation{}, errCounterCount
	}
	for key := range p.iterateKeys() {
		if slotmap.GetSlot(key) != slot {
			return Operation{}, errCrossSlot
		}
	}
	return p.buildOperation(KindWrite, slot, keys), nil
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
func findOnceTarget(arguments [][]byte) (*Spec, error) {
	spec, err := FindSpec(arguments[2:])
	if err == nil && (spec.Class != ClassWrite || spec.parse == nil) {
		err = fmt.Errorf("ERR ONCE needs a write command, not '%s'", spec.Name)
	}
	return spec, err
}

// compileResolve does not declare the key, which only names the slot and may be hot.
func compileResolve(arguments [][]byte, options Options) (Operation, error) {
	if len(arguments[1]) > rowformat.MaxKeyBytes {
		return Operation{}, errKeyTooLarge
	}
	ageSeconds, isInteger := integer.ParseCanonical(arguments[3])
	if !isInteger || ageSeconds < 0 {
		return Operation{}, errors.New("ERR age_seconds is not a non-negative integer")
	}
	slot := slotmap.GetSlot(arguments[1])
	compiled := program{instructions: []instruction{{opcode: opcodeResolve, options: optionAmount, amount: ageSeconds}}}
	if err := compiled.setToken(slot, arguments[2], options.getRetention()); err != nil {
		return Operation{}, err
	}
	operation := compiled.buildOperation(KindWrite, slot, nil)
	operation.ReturnsValues = true // The recorded reply may contain values.
	return operation, nil
}
