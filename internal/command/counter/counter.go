// Package counter has the commands that add to a numeric value.
package counter

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/integer"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "incr", Class: registry.ClassWrite, Arity: 2, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseIncrement(1)},
		{Name: "decr", Class: registry.ClassWrite, Arity: 2, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseIncrement(-1)},
		{Name: "incrby", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseIncrement(1)},
		{Name: "decrby", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseIncrement(-1)},
		{Name: "increx", Class: registry.ClassWrite, Arity: -2, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseIncrEx},
		{
			Name: "incrbyfloat", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey,
			Run: runFloatIncrement, Traits: registry.TraitStringKeys, CostBytes: FloatCostBytes,
		},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeIncrement: {WordCount: 1, Traits: registry.TraitStringKeys, RunKey: runIncrement, Options: registry.OptionAmount},
		registry.OpcodeBoundedIncrement: {
			WordCount: 1, Traits: registry.TraitRefundsAtOnce | registry.TraitStringKeys, RunKey: runBoundedIncrement,
			Options: registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound | registry.OptionSaturate |
				registry.ExpiryOptions | registry.OptionPersist | registry.OptionIfNoDeadline,
		},
	},
}

func runIncrement(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	current, isInteger := key.GetInteger()
	sum, isExact := integer.AddSaturating(current, i.Amount)
	switch {
	case !isInteger:
		reply.WriteError(registry.ErrNotInteger)
	case !isExact:
		reply.WriteError(registry.ErrOverflow)
	default:
		key.UpdateInteger(sum)
		key.ReportEvent(feed.ClassString, "incrby")
		reply.WriteInteger(sum)
	}
}

// runBoundedIncrement replies with the resulting value and the amount that was applied.
func runBoundedIncrement(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	current, isInteger := key.GetInteger()
	if !isInteger {
		reply.WriteError(registry.ErrNotInteger)
		return
	}
	sum, isExact := integer.AddSaturating(current, i.Amount)
	lowerBound, upperBound := i.GetBounds()
	result := min(max(sum, lowerBound), upperBound)
	switch {
	case (!isExact || result != sum) && !i.HasOption(registry.OptionSaturate):
		result = current
	case (result > current) != (result-current > 0):
		reply.WriteError(errors.New("ERR applied increment would overflow"))
		return
	case key.Exists() || !key.IsPastDeadline(i):
		key.UpdateInteger(result)
		appliesOptions := !i.HasOption(registry.OptionIfNoDeadline) || !key.HasDeadline()
		if !appliesOptions || !key.IsPastDeadline(i) {
			key.ReportEvent(feed.ClassString, "incrby")
		}
		if appliesOptions {
			key.ApplyDeadlineOptions(i)
		}
	}
	reply.WriteArrayHeader(2)
	reply.WriteInteger(result)
	reply.WriteInteger(result - current)
}
