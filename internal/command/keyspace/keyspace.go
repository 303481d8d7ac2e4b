// Package keyspace has the commands that test, measure, rename and delete keys of any type.
package keyspace

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Family registers the commands.
var Family = registry.Family{
	Commands: []*registry.Spec{
		{Name: "exists", Class: registry.ClassRead, Arity: -2, Flags: strings.Fields("readonly fast"), KeyRange: registry.AllKeys, Parse: registry.ParseKeys(registry.OpcodeExists)},
		{Name: "type", Class: registry.ClassRead, Arity: 2, Flags: strings.Fields("readonly fast"), KeyRange: registry.OneKey, Parse: registry.ParseKeys(registry.OpcodeType)},
		{Name: "del", Class: registry.ClassWrite, Arity: -2, Flags: strings.Fields("write"), KeyRange: registry.AllKeys, Parse: registry.ParseKeys(registry.OpcodeDelete)},
		{Name: "unlink", Class: registry.ClassWrite, Arity: -2, Flags: strings.Fields("write fast"), KeyRange: registry.AllKeys, Parse: registry.ParseKeys(registry.OpcodeDelete)},
		{Name: "delex", Class: registry.ClassWrite, Arity: -2, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseDelEx},
		{Name: "delifeq", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write fast"), KeyRange: registry.OneKey, Parse: parseDelIfEq},
		{Name: "rename", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write"), KeyRange: registry.TwoKeys, Run: runRename, Traits: registry.TraitRewritesValue},
		{Name: "renamenx", Class: registry.ClassWrite, Arity: 3, Flags: strings.Fields("write fast"), KeyRange: registry.TwoKeys, Run: runRenameIfAbsent, Traits: registry.TraitRewritesValue},
		memorySpec,
	},
	Opcodes: map[registry.Opcode]registry.Definition{
		registry.OpcodeType: {WordCount: 1, Traits: registry.TraitReadOnly, RunKey: runType},
		registry.OpcodeExists: {
			WordCount: 1, Run: runExists,
			Traits: registry.TraitKeys | registry.TraitVariadic | registry.TraitReadOnly | registry.TraitSpansSlots | registry.TraitSumsParts,
		},
		registry.OpcodeDelete: {
			WordCount: 1, Traits: registry.TraitKeys | registry.TraitVariadic, Run: runDelete,
			Options: registry.OptionIfEqual | registry.OptionIfNotEqual,
		},
	},
}

var errConditionType = errors.New("ERR Key should be of string type if conditions are specified")

func parseDelEx(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	parsed := registry.Instruction{Opcode: registry.OpcodeDelete, Words: arguments[1:2]}
	if len(arguments) == 2 {
		return parsed, nil
	}
	if len(arguments) != 4 {
		return parsed, registry.NewArityError(spec.Name)
	}
	var buffer [registry.MaxKeywordBytes]byte
	switch string(registry.LowerKeyword(&buffer, arguments[2])) {
	case "ifeq":
		parsed.Options = registry.OptionIfEqual
	case "ifne":
		parsed.Options = registry.OptionIfNotEqual
	case "ifdeq", "ifdne":
		return parsed, registry.NewUnsupportedOptionError(string(arguments[2]))
	default:
		return registry.DeferError(arguments[1], errors.New("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE"), ":0\r\n"), nil
	}
	parsed.Operand = arguments[3]
	return parsed, nil
}

func parseDelIfEq(_ *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	return registry.Instruction{Opcode: registry.OpcodeDelete, Options: registry.OptionIfEqual, Words: arguments[1:2], Operand: arguments[2]}, nil
}

func runType(key registry.Key, _ *registry.Instruction, reply *registry.Reply) {
	if key.Exists() {
		reply.WriteConstant("+" + key.GetType().String() + registry.LineEnd)
	} else {
		reply.WriteConstant("+none\r\n")
	}
}

func runExists(tx registry.Transaction, i *registry.Instruction) {
	var count int64
	for _, name := range i.Words {
		if tx.LoadKey(name).Exists() {
			count++
		}
	}
	tx.GetReply().WriteInteger(count)
}

func runDelete(tx registry.Transaction, i *registry.Instruction) {
	var count int64
	for _, name := range i.Words {
		key := tx.LoadKey(name)
		if i.Options != 0 && key.GetType() != rowformat.TypeString { // A command with a condition has one key.
			tx.GetReply().WriteError(errConditionType)
			return
		}
		if key.Exists() && key.MeetsConditions(i) {
			key.RemoveValue()
			key.ReportRemoval()
			count++
		}
	}
	tx.GetReply().WriteInteger(count)
}
