// Package expiry has the commands that read and set deadlines and refunds.
package expiry

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "ttl", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: parseDeadlineQuery(registry.OptionSeconds)},
		{Name: "pttl", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: parseDeadlineQuery(0)},
		{Name: "expiretime", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: parseDeadlineQuery(registry.OptionSeconds | registry.OptionAbsolute)},
		{Name: "pexpiretime", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: parseDeadlineQuery(registry.OptionAbsolute)},
		{Name: "expire", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseExpire(registry.UnitSeconds)},
		{Name: "pexpire", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseExpire(registry.UnitMilliseconds)},
		{Name: "expireat", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseExpire(registry.UnitUnixSeconds)},
		{Name: "pexpireat", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseExpire(registry.UnitUnixMilliseconds)},
		{Name: "persist", Class: registry.ClassWrite, Arity: 2, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: registry.ParseKeys(registry.OpcodePersist)},
		{Name: "onexpire", Class: registry.ClassWrite, Arity: 4, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.KeyRange{FirstKey: 1, LastKey: 2, KeyStep: 1}, Parse: parseOnExpire},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodePersist:  {WordCount: 1, Traits: registry.TraitRewritesValue, RunKey: runPersist},
		registry.OpcodeOnExpire: {WordCount: 2, Traits: registry.TraitRewritesValue, RunKey: runOnExpire, Options: registry.OptionAmount},
		registry.OpcodeGetDeadline: {
			WordCount: 1, Traits: registry.TraitReadOnly | registry.TraitNeedsTime, RunKey: runGetDeadline,
			Options: registry.OptionSeconds | registry.OptionAbsolute,
		},
		registry.OpcodeExpire: {
			WordCount: 1, Traits: registry.TraitRewritesValue | registry.TraitRefundsAtOnce, RunKey: runExpire,
			Options: registry.ExpiryOptions | registry.OptionIfNoDeadline | registry.OptionIfDeadline | registry.OptionIfLater | registry.OptionIfEarlier,
		},
	},
}

func parseDeadlineQuery(options registry.Option) registry.Parser {
	return func(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
		return registry.Instruction{Opcode: registry.OpcodeGetDeadline, Options: options, Words: arguments[1:]}, nil
	}
}

func parseExpire(unit registry.TimeUnit) registry.Parser {
	return func(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
		parsed := registry.Instruction{Opcode: registry.OpcodeExpire, Words: arguments[1:2]}
		var buffer [registry.MaxKeywordBytes]byte
		for _, argument := range arguments[3:] {
			switch string(registry.LowerKeyword(&buffer, argument)) {
			case "nx":
				parsed.Options |= registry.OptionIfNoDeadline
			case "xx":
				parsed.Options |= registry.OptionIfDeadline
			case "gt":
				parsed.Options |= registry.OptionIfLater
			case "lt":
				parsed.Options |= registry.OptionIfEarlier
			default:
				return parsed, fmt.Errorf("ERR Unsupported option %s", registry.QuoteText(argument, registry.MaxQuotedBytes))
			}
		}
		if parsed.HasOption(registry.OptionIfNoDeadline) && parsed.Options != registry.OptionIfNoDeadline {
			return parsed, errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
		}
		if parsed.HasOption(registry.OptionIfLater) && parsed.HasOption(registry.OptionIfEarlier) {
			return parsed, errors.New("ERR GT and LT options at the same time are not compatible")
		}
		err := parsed.ParseExpiry(spec, arguments[2], unit, math.MinInt64/unit.Scale)
		return parsed, err
	}
}

func parseOnExpire(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	key, counter := arguments[1], arguments[2]
	amount, isInteger := integer.ParseCanonical(arguments[3])
	switch {
	case len(counter) > rowformat.MaxKeyBytes:
		return registry.Instruction{}, registry.ErrKeyTooLarge
	case slotmap.GetSlot(key) != slotmap.GetSlot(counter):
		return registry.Instruction{}, registry.ErrCrossSlot
	case string(key) == string(counter):
		return registry.Instruction{}, registry.Refuse(errors.New("ERR ONEXPIRE needs a counter other than its key"))
	case !isInteger:
		return registry.Instruction{}, registry.Refuse(registry.ErrNotInteger)
	}
	return registry.Instruction{Opcode: registry.OpcodeOnExpire, Options: registry.OptionAmount, Words: arguments[1:3], Amount: amount}, nil
}

func runGetDeadline(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	switch {
	case !key.Exists():
		reply.WriteInteger(-2)
	case !key.HasDeadline():
		reply.WriteInteger(-1)
	case i.HasOption(registry.OptionSeconds):
		reply.WriteInteger(int64((key.ReportDeadline(i) + 500) / 1000))
	default:
		reply.WriteInteger(int64(key.ReportDeadline(i)))
	}
}

func runExpire(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	reply.WriteBoolean(key.ApplyExpiry(i))
}

func runPersist(key registry.Key, _ *registry.Instruction, reply *registry.Reply) {
	reply.WriteBoolean(key.RemoveDeadline())
}

func runOnExpire(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	if err := key.AttachRefund(i); err != nil {
		reply.WriteError(err)
	} else {
		reply.WriteConstant(resp.OK)
	}
}
