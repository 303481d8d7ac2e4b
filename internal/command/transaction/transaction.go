// Package transaction has MULTI and its guards. The server keeps the state of an open transaction.
package transaction

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "multi", Class: registry.ClassTransaction, Arity: 1, Flags: strings.Fields("noscript loading stale fast allow_busy")},
		{Name: "exec", Class: registry.ClassTransaction, Arity: 1, Flags: strings.Fields("noscript loading stale skip_slowlog")},
		{Name: "discard", Class: registry.ClassTransaction, Arity: 1, Flags: strings.Fields("noscript loading stale fast allow_busy")},
		{Name: "watch", Class: registry.ClassTransaction, Arity: -2, Flags: strings.Fields("noscript loading stale fast allow_busy"), KeyRange: registry.AllKeys},
		{Name: "unwatch", Class: registry.ClassTransaction, Arity: 1, Flags: strings.Fields("noscript loading stale fast allow_busy"), Parse: registry.ParseNoOperation},
		{Name: "check", Class: registry.ClassQueuedOnly, Arity: -3, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: parseCheck},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeWatch: {WordCount: 1, Traits: registry.TraitRewritesValue | registry.TraitNeedsTime, RunKey: runWatch},
		registry.OpcodeCheck: {
			WordCount: 1, Traits: registry.TraitKeys, Run: runCheck,
			Options: registry.ConditionOptions | registry.OptionLowerBound | registry.OptionUpperBound,
		},
	},
}

// parseCheck returns only refusals, because a transaction must never run without one of its checks.
func parseCheck(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	parsed := registry.Instruction{Opcode: registry.OpcodeCheck, Words: arguments[1:2]}
	last, expectedCount, isInteger := arguments[len(arguments)-1], 4, true
	var buffer [registry.MaxKeywordBytes]byte
	switch string(registry.LowerKeyword(&buffer, arguments[2])) {
	case "exists":
		parsed.Options, expectedCount = registry.OptionIfPresent, 3
	case "absent":
		parsed.Options, expectedCount = registry.OptionIfAbsent, 3
	case "eq":
		parsed.Options, parsed.Operand = registry.OptionIfEqual, last
	case "ne":
		parsed.Options, parsed.Operand = registry.OptionIfNotEqual, last
	case "ge":
		parsed.Options = registry.OptionLowerBound
		parsed.LowerBound, isInteger = integer.ParseCanonical(last)
	case "le":
		parsed.Options = registry.OptionUpperBound
		parsed.UpperBound, isInteger = integer.ParseCanonical(last)
	}
	if parsed.Options == 0 || len(arguments) != expectedCount {
		return parsed, registry.Refuse(errors.New("ERR syntax error, expected CHECK key EXISTS|ABSENT|EQ value|NE value|GE n|LE n"))
	}
	if !isInteger {
		return parsed, registry.Refuse(registry.ErrNotInteger)
	}
	return parsed, nil
}

// runCheck only replies, since the executor evaluates every CHECK before the first instruction.
func runCheck(tx registry.Transaction, _ *registry.Instruction) { tx.GetReply().WriteConstant(resp.OK) }

func runWatch(key registry.Key, _ *registry.Instruction, reply *registry.Reply) {
	reply.WriteBulk(key.MarkWatched())
}
