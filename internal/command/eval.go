package command

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// This file registers and compiles EVAL and its variants. A payload always has the source, so replay needs no cache.

var errNoScript = registry.Refuse(errors.New("NOSCRIPT No matching script. Please use EVAL.")) //nolint:revive,staticcheck // the text of Redis

func newScriptFamily() registry.Family {
	newSpec := func(name string, class registry.Class, flags string) *registry.Spec {
		return &registry.Spec{
			Name: name, Class: class, Arity: -3, Flags: strings.Fields(flags), KeyRange: callKeys, FindKeys: findCallKeys,
			Traits: registry.TraitScript | registry.TraitNeedsTime | registry.TraitReturnsValues, Run: runEval,
		}
	}
	return registry.Family{Commands: []*registry.Spec{
		newSpec("eval", registry.ClassWrite, "noscript stale"),
		newSpec("evalsha", registry.ClassWrite, "noscript stale"),
		newSpec("eval_ro", registry.ClassRead, "readonly noscript stale"),
		newSpec("evalsha_ro", registry.ClassRead, "readonly noscript stale"),
		{Name: "script", Class: registry.ClassConnection, Arity: -2},
	}}
}

func isScriptCommand(spec *registry.Spec) bool { return spec.Traits&registry.TraitScript != 0 }

// parseClientCommand is parseCommand, after it has compiled the script of an EVAL, or replaced an EVALSHA by its EVAL.
func parseClientCommand(spec *registry.Spec, arguments [][]byte, options Options) (registry.Instruction, error) {
	if !isScriptCommand(spec) {
		return parseCommand(spec, arguments)
	}
	if _, isInteger := integer.ParseCanonical(arguments[callFirstKey-1]); !isInteger {
		return registry.Instruction{}, registry.ErrNotInteger
	}
	if _, _, err := splitCallKeys(arguments); err != nil {
		return registry.Instruction{}, err
	}
	if suffix, hasDigest := strings.CutPrefix(spec.Name, "evalsha"); hasDigest {
		source, isCached := options.Scripts.FindSource(arguments[1])
		if !isCached {
			return registry.Instruction{}, errNoScript
		}
		return parseCommand(Lookup([]byte("eval"+suffix)), append([][]byte{arguments[0], source}, arguments[2:]...))
	}
	if _, err := options.Scripts.LoadScript(arguments[1]); err != nil {
		return registry.Instruction{}, err
	}
	return parseCommand(spec, arguments)
}

// buildKeylessOperation orders a script without keys like a command on the empty key, which is in slot 0.
func (p *program) buildKeylessOperation(kind Kind) Operation {
	return p.buildOperation(kind, 0, []order.KeyHash{order.HashKey(nil)})
}
