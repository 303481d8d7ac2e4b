// Package bytestring has the commands that read and write string values.
package bytestring

import (
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "get", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: registry.ParseKeys(registry.OpcodeGet)},
		{Name: "mget", Class: registry.ClassRead, Arity: -2, Flags: strings.Fields("readonly fast"), KeyRange: registry.AllKeys, Parse: registry.ParseKeys(registry.OpcodeGetMany)},
		{Name: "staleget", Class: registry.ClassStaleRead, Arity: -2, Flags: strings.Fields("readonly fast"), KeyRange: registry.AllKeys, Parse: registry.ParseKeys(registry.OpcodeStaleGet)},
		{Name: "strlen", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: registry.ParseKeys(registry.OpcodeLength)},
		{Name: "set", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write denyoom"), KeyRange: registry.OneKey, Parse: parseSet},
		{Name: "setnx", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parsePairs(registry.OptionIfAbsent | registry.OptionIntegerReply)},
		{Name: "setex", Class: registry.ClassWrite, Arity: 4, Flags: strings.Fields("write denyoom"), KeyRange: registry.OneKey, Parse: parseSetWithExpiry(registry.UnitSeconds)},
		{Name: "psetex", Class: registry.ClassWrite, Arity: 4, Flags: strings.Fields("write denyoom"), KeyRange: registry.OneKey, Parse: parseSetWithExpiry(registry.UnitMilliseconds)},
		{Name: "getset", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseGetSet},
		{Name: "getdel", Class: registry.ClassWrite, Arity: 2, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: registry.ParseKeys(registry.OpcodeGetDelete)},
		{Name: "getex", Class: registry.ClassWrite, Arity: -2, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseGetEx},
		{Name: "mset", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write denyoom"), KeyRange: pairKeys, Parse: parsePairs(0)},
		{Name: "msetnx", Class: registry.ClassWrite, Arity: -3, Flags: strings.Fields("write denyoom"), KeyRange: pairKeys, Parse: parsePairs(registry.OptionIfAbsent | registry.OptionIntegerReply)},
		// Unlike Redis, it declares its first key, which determines the slot. For "movablekeys", redis-py asks one node for the keys, also after that node's failure.
		{Name: "msetex", Class: registry.ClassWrite, Arity: -4, Flags: strings.Fields("write denyoom"), KeyRange: registry.KeyRange{FirstKey: 2, LastKey: 2, KeyStep: 1}, Parse: parseMSetEx, FindKeys: findMSetExKeys},
		{Name: "append", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write denyoom fast"), KeyRange: registry.OneKey, Parse: parseAppend},
		{
			Name: "getrange", Class: registry.ClassRead, Arity: 4, Flags: strings.Fields("readonly"), KeyRange: registry.OneKey,
			Run: runGetRange, Traits: registry.TraitReturnsValues,
		},
		{
			Name: "setrange", Class: registry.ClassWrite, Arity: 4, Flags: strings.Fields("write denyoom"), KeyRange: registry.OneKey,
			Run: runSetRange, Traits: registry.TraitRewritesValue, EstimateLength: estimateRangeEnd,
		},
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeGet:       {WordCount: 1, Traits: registry.TraitReadOnly | registry.TraitReturnsValues | registry.TraitStringKeys, RunKey: runGet},
		registry.OpcodeGetMany:   getManyDefinition,
		registry.OpcodeStaleGet:  getManyDefinition,
		registry.OpcodeLength:    {WordCount: 1, Traits: registry.TraitReadOnly | registry.TraitStringKeys, RunKey: runLength},
		registry.OpcodeGetDelete: {WordCount: 1, Traits: registry.TraitReturnsValues | registry.TraitStringKeys, RunKey: runGetDelete},
		registry.OpcodeAppend:    {WordCount: 2, Traits: registry.TraitRewritesValue | registry.TraitStringKeys, RunKey: runAppend},
		registry.OpcodeSet: {
			WordCount: 2, RunKey: runSet,
			Options: registry.ConditionOptions | registry.ExpiryOptions | registry.OptionKeepDeadline | registry.OptionReturnOld,
		},
		registry.OpcodeSetMany: {
			WordCount: 2, Traits: registry.TraitKeys | registry.TraitVariadic, Run: runSetMany,
			Options: registry.OptionIfAbsent | registry.OptionIfPresent | registry.ExpiryOptions | registry.OptionKeepDeadline | registry.OptionIntegerReply,
		},
		registry.OpcodeGetExpire: {
			WordCount: 1, Traits: registry.TraitReturnsValues | registry.TraitRewritesValue | registry.TraitRefundsAtOnce | registry.TraitStringKeys, RunKey: runGetExpire,
			Options: registry.ExpiryOptions | registry.OptionPersist,
		},
	},
}

var pairKeys = registry.KeyRange{FirstKey: 1, LastKey: -1, KeyStep: 2}

var getManyDefinition = registry.Definition{
	WordCount: 1, Run: runGetMany,
	Traits: registry.TraitKeys | registry.TraitVariadic | registry.TraitReadOnly | registry.TraitReturnsValues | registry.TraitSpansSlots,
}

func runGet(key registry.Key, _ *registry.Instruction, _ *registry.Reply) { key.WriteValue() }

func runGetMany(tx registry.Transaction, i *registry.Instruction) {
	reply := tx.GetReply()
	reply.WriteArrayHeader(len(i.Words))
	for _, name := range i.Words {
		if reply.IsOversized() {
			return
		}
		tx.LoadKey(name).WriteValue()
	}
}

func runLength(key registry.Key, _ *registry.Instruction, reply *registry.Reply) {
	reply.WriteInteger(int64(key.GetLength()))
}

func runGetDelete(key registry.Key, _ *registry.Instruction, _ *registry.Reply) {
	key.WriteValue()
	key.RemoveValue()
	key.ReportRemoval()
}

func runGetExpire(key registry.Key, i *registry.Instruction, _ *registry.Reply) {
	key.WriteValue()
	key.ApplyDeadlineOptions(i)
}

func runSet(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	isSatisfied := !i.HasOption(registry.ConditionOptions) || key.MeetsConditions(i)
	switch {
	case i.HasOption(registry.OptionReturnOld):
		key.WriteValue()
	case isSatisfied:
		reply.WriteConstant(resp.OK)
	default:
		reply.WriteConstant(resp.Null)
	}
	if isSatisfied && (key.Exists() || !key.IsPastDeadline(i)) {
		key.AssignValue(i, i.Words[1])
	}
}

func runSetMany(tx registry.Transaction, i *registry.Instruction) {
	reply := tx.GetReply()
	for index := 0; index < len(i.Words) && i.HasOption(registry.ConditionOptions); index += 2 {
		if !tx.LoadKey(i.Words[index]).MeetsConditions(i) {
			reply.WriteInteger(0)
			return
		}
	}
	for index := 0; index < len(i.Words); index += 2 {
		tx.LoadKey(i.Words[index]).AssignValue(i, i.Words[index+1])
	}
	if i.HasOption(registry.OptionIntegerReply) {
		reply.WriteInteger(1)
	} else {
		reply.WriteConstant(resp.OK)
	}
}

func runAppend(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	length := key.GetLength() + len(i.Words[1])
	if length > rowformat.MaxValueBytes {
		reply.WriteError(registry.ErrValueTooLarge)
		return
	}
	key.AppendValue(i.Words[1])
	key.ReportEvent(feed.ClassString, "append")
	reply.WriteInteger(int64(length))
}
