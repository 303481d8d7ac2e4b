// Package token has the commands that make a write take effect at most once. The executor keeps the records of tokens.
package token

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "once", Class: registry.ClassWrite, Arity: -4, Flags: strings.Fields("write denyoom"), KeyRange: registry.KeyRange{FirstKey: 3, LastKey: 3, KeyStep: 1}, ParseToken: parseOnce},
		{Name: "resolve", Class: registry.ClassWrite, Arity: 4, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, ParseToken: parseKeyAndToken, Parse: parseResolve},
		{Name: "token", Class: registry.ClassQueuedOnly, Arity: -3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, ParseToken: parseToken, Parse: registry.ParseNoOperation},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeResolve: {Traits: registry.TraitStandalone, Options: registry.OptionAmount | registry.OptionUpperBound},
	},
}

// parseOnce parses ONCE token command [argument ...].
func parseOnce(_ *registry.Spec, arguments [][]byte) (registry.Token, error) {
	return registry.Token{Name: arguments[1], Command: arguments[2:]}, nil
}

func parseKeyAndToken(_ *registry.Spec, arguments [][]byte) (registry.Token, error) {
	if len(arguments[1]) > rowformat.MaxKeyBytes {
		return registry.Token{}, registry.ErrKeyTooLarge
	}
	return registry.Token{Key: arguments[1], Name: arguments[2]}, nil
}

// parseToken parses TOKEN key token [EX seconds].
func parseToken(spec *registry.Spec, arguments [][]byte) (registry.Token, error) {
	token, err := parseKeyAndToken(spec, arguments)
	if err != nil || len(arguments) == 3 {
		return token, err
	}
	if len(arguments) != 5 || !registry.IsKeyword(arguments[3], "ex") {
		return token, registry.ErrSyntax
	}
	var requested registry.Instruction
	err = requested.ParseExpiry(spec, arguments[4], registry.UnitSeconds, 1)
	token.MinRetention = requested.Expiry
	return token, err
}

// parseResolve parses RESOLVE key token age_seconds. It does not declare the key, which only names the slot and may be hot.
func parseResolve(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	ageSeconds, isInteger := integer.ParseCanonical(arguments[3])
	if !isInteger || ageSeconds < 0 {
		return registry.Instruction{}, errors.New("ERR age_seconds is not a non-negative integer")
	}
	return registry.Instruction{Opcode: registry.OpcodeResolve, Options: registry.OptionAmount, Amount: ageSeconds}, nil
}
