package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// This file compiles FCALL onetrip_exec numkeys key [key ...] argument_count command [argument ...] ...

// ExecFunctionName is the only function of FCALL and FCALL_RO.
const ExecFunctionName = "onetrip_exec"

// callFirstKey is the index of the first key among the arguments of FCALL.
const callFirstKey = 3

var callKeys = registry.KeyRange{FirstKey: callFirstKey, LastKey: callFirstKey, KeyStep: 1}

var callFamily = registry.Family{
	Commands: []*registry.Spec{
		// Like msetex, these declare their first key instead of "movablekeys".
		{Name: "fcall", Class: registry.ClassCall, Arity: -3, Flags: strings.Fields("noscript stale"), KeyRange: callKeys, FindKeys: findCallKeys},
		{Name: "fcall_ro", Class: registry.ClassCall, Arity: -3, Flags: strings.Fields("readonly noscript stale"), KeyRange: callKeys, FindKeys: findCallKeys},
	},
}

var errEmptyCall = errors.New("ERR onetrip_exec needs at least one command after its keys: argument_count command [argument ...]")

// Call is a compiled FCALL or FCALL_RO.
type Call struct {
	Operation Operation
	// NeedsArrayHeader means that Operation is one command, whose reply becomes an array of one element unless it is an error.
	NeedsArrayHeader bool
}

// CompileCall compiles a command of ClassCall to the Operation of the same commands between MULTI and EXEC. It overwrites
// each key index in arguments with its key. checkSpecs gets the distinct Specs of the commands, and can refuse the call.
func CompileCall(callSpec *registry.Spec, arguments [][]byte, options Options, checkSpecs func([]*registry.Spec) error) (call Call, err error) {
	if !registry.IsKeyword(arguments[1], ExecFunctionName) {
		return call, errors.New("ERR Function not found") // the text of Redis
	}
	keys, body, err := splitCallKeys(arguments)
	if err != nil {
		return call, err
	}
	t := NewTransaction(options)
	soleCommand, err := t.addCallCommands(keys, body)
	if err == nil && callSpec.Name == "fcall_ro" {
		if index := slices.IndexFunc(t.specs, (*registry.Spec).IsWrite); index >= 0 {
			err = fmt.Errorf("ERR FCALL_RO cannot run the write command '%s'; use FCALL", t.specs[index].Name)
		}
	}
	if err == nil {
		err = checkSpecs(t.specs)
	}
	if err == nil && soleCommand == nil {
		call.Operation, err = t.Compile(nil)
		return call, err
	}
	if err == nil {
		call.NeedsArrayHeader = true
		call.Operation, err = CompileWithSpec(t.specs[0], soleCommand, options)
	}
	t.returnToPool()
	return call, err
}

// FindCallSlot returns the slot of a call's first key without compiling the call. isReplicated is false if the call has
// no keys, or is one STALEGET.
func FindCallSlot(arguments [][]byte) (slot uint16, isReplicated bool) {
	keys, body, _ := splitCallKeys(arguments)
	if len(keys) == 0 || len(body) < 2 {
		return 0, false
	}
	argumentCount, _ := parseOrdinal(body[0], len(body))
	return slotmap.GetSlot(keys[0]), argumentCount != len(body)-1 || !registry.IsKeyword(body[1], "staleget")
}

// splitCallKeys returns the keys of an FCALL, and the arguments after them. Its errors have the texts of Redis.
func splitCallKeys(arguments [][]byte) (keys, body [][]byte, err error) {
	rest := arguments[callFirstKey:]
	switch keyCount, isInteger := integer.ParseCanonical(arguments[callFirstKey-1]); {
	case !isInteger:
		return nil, nil, errors.New("ERR Bad number of keys provided")
	case keyCount > int64(len(rest)):
		return nil, nil, errors.New("ERR Number of keys can't be greater than number of args")
	case keyCount < 0:
		return nil, nil, errors.New("ERR Number of keys can't be negative")
	default:
		return rest[:keyCount], rest[keyCount:], nil
	}
}

// findCallKeys finds no key if numkeys is invalid, as in Redis.
func findCallKeys(arguments [][]byte) ([]int, error) {
	keys, _, _ := splitCallKeys(arguments)
	return registry.KeyRange{FirstKey: callFirstKey, LastKey: callFirstKey + len(keys) - 1, KeyStep: 1}.AppendIndexes(nil, len(arguments)), nil
}

// addCallCommands adds the commands in body. If that is one RESOLVE or STALEGET, it adds only the Spec, and returns the arguments.
func (t *Transaction) addCallCommands(keys, body [][]byte) (soleCommand [][]byte, err error) {
	if len(body) == 0 {
		return nil, errEmptyCall
	}
	for commandIndex := 0; len(body) > 0; commandIndex++ {
		spec, arguments, err := parseCallCommand(keys, body, t.options)
		if body = body[1+len(arguments):]; err == nil {
			err = t.options.Permissions.CheckCommand(spec, arguments)
		}
		switch {
		case err != nil:
		case commandIndex == 0 && len(body) == 0 && (spec.Name == "resolve" || spec.Class == registry.ClassStaleRead):
			t.specs = append(t.specs, spec)
			return arguments, nil
		case spec.Name == "resolve":
			err = errors.New("ERR RESOLVE must be the only command")
		default:
			err = t.AddCommand(spec, arguments)
		}
		if err != nil && errors.Is(err, registry.ErrCrossSlot) { // Converting ErrCrossSlot to an error allocates.
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w (command %d of onetrip_exec)", err, commandIndex)
		}
	}
	return nil, nil
}

// parseCallCommand returns the command that starts body, with keys in place of their indexes.
func parseCallCommand(keys, body [][]byte, options Options) (*registry.Spec, [][]byte, error) {
	argumentCount, isValid := parseOrdinal(body[0], len(body)-1)
	if !isValid {
		return nil, nil, fmt.Errorf("ERR argument_count '%s' is not an integer from 1 to %d, the number of arguments after it",
			registry.QuoteText(body[0], registry.MaxQuotedBytes), len(body)-1)
	}
	arguments := body[1 : 1+argumentCount]
	spec, err := options.FindSpec(arguments)
	switch {
	case err != nil:
		return nil, nil, err
	case spec.IsQueueable() || spec.Name == "resolve":
	case spec.Name == "once":
		return nil, nil, errors.New("ERR ONCE is not allowed in a transaction; use TOKEN instead")
	default:
		return nil, nil, fmt.Errorf("ERR %s is not allowed in a transaction", strings.ToUpper(spec.Name))
	}
	indexes, _ := spec.AppendKeyIndexes(make([]int, 0, typicalKeyCount), arguments) // The parser reports the error.
	for _, index := range indexes {
		keyIndex, isValid := parseOrdinal(arguments[index], len(keys))
		if !isValid {
			return nil, nil, fmt.Errorf("ERR key index '%s' is not an integer from 1 to %d, the value of numkeys",
				registry.QuoteText(arguments[index], registry.MaxQuotedBytes), len(keys))
		}
		arguments[index] = keys[keyIndex-1]
	}
	return spec, arguments, nil
}

// parseOrdinal parses an integer from 1 to maximum.
func parseOrdinal(text []byte, maximum int) (ordinal int, isValid bool) {
	value, isInteger := integer.ParseCanonical(text)
	return int(value), isInteger && value >= 1 && value <= int64(maximum)
}
