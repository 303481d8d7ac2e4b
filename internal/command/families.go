package command

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/bytestring"
	"github.com/vurelia/onetrip/internal/command/connection"
	"github.com/vurelia/onetrip/internal/command/counter"
	"github.com/vurelia/onetrip/internal/command/expiry"
	"github.com/vurelia/onetrip/internal/command/keyspace"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/token"
	"github.com/vurelia/onetrip/internal/command/transaction"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// The registered commands and opcodes. They are constant after initialization.
var (
	specs []*registry.Spec
	// specsByHash is a hash table that needs no lower-case copy of a name.
	specsByHash [256][]*registry.Spec
	definitions [registry.OpcodeCount]registry.Definition
)

// The functions of this package's own families refer to definitions, so a variable's initializer could not fill it.
func init() {
	families := []registry.Family{
		bytestring.Family, counter.Family, keyspace.Family, expiry.Family, token.Family, transaction.Family, connection.Family,
		scanFamily, callFamily, newScriptFamily(), newPubSubFamily(), executorFamily,
	}
	var definitionCounts [registry.OpcodeCount]int
	for _, family := range append(families, collectionFamilies...) {
		for _, spec := range family.Commands {
			if err := registerCommand(spec); err != nil {
				panic(err)
			}
		}
		for opcode, definition := range family.Opcodes {
			if definition.RunKey != nil {
				definition.Traits |= registry.TraitKeys
			}
			definitions[opcode] = definition
			definitionCounts[opcode]++
		}
	}
	if opcode := slices.IndexFunc(definitionCounts[:], func(count int) bool { return count != 1 }); opcode >= 0 {
		panic(fmt.Sprintf("opcode %d has %d definitions, expected 1", opcode, definitionCounts[opcode]))
	}
}

func registerCommand(spec *registry.Spec) error {
	isReplicated := spec.Class == registry.ClassRead || spec.Class == registry.ClassWrite
	switch {
	case spec.Name == "" || spec.Name != strings.ToLower(spec.Name) || Lookup([]byte(spec.Name)) != nil:
		return fmt.Errorf("command %q needs a unique Name in lower case", spec.Name)
	case isReplicated && !spec.HasInstruction() && spec.ParseToken == nil:
		return fmt.Errorf("command %q needs Run", spec.Name)
	case spec.Run != nil && (!isReplicated || spec.Parse != nil):
		return fmt.Errorf("command %q has Run, so it needs ClassRead or ClassWrite, and no Parse", spec.Name)
	case isReplicated && needsKeys(spec) && spec.FindKeys == nil && (spec.KeyStep == 0 || max(spec.FirstKey, spec.LastKey) >= max(spec.Arity, -spec.Arity)):
		return fmt.Errorf("command %q needs a KeyRange within its Arity of %d", spec.Name, spec.Arity)
	}
	if spec.Class == registry.ClassRead {
		spec.Traits |= registry.TraitReadOnly
	}
	spec.Index = len(specs)
	hash := hashName([]byte(spec.Name))
	specs, specsByHash[hash] = append(specs, spec), append(specsByHash[hash], spec)
	return checkMinClusterVersion(spec)
}

// executorFamily has the opcodes that belong to no command, or need the whole executor.
var executorFamily = registry.Family{Opcodes: map[registry.Opcode]registry.Definition{
	registry.OpcodeLiteral:           {WordCount: 1, Traits: registry.TraitReadOnly, Run: runLiteral},
	registry.OpcodeLiteralByPresence: {WordCount: 3, Traits: registry.TraitStringKeys, RunKey: runLiteralByPresence},
	registry.OpcodeInvoke:            {WordCount: 1, Traits: registry.TraitKeys | registry.TraitVariadic, Run: bindExecutor((*executor).runInvocation)},
	registry.OpcodeTime:              {Traits: registry.TraitReadOnly, Run: bindExecutor((*executor).runTime)},
	registry.OpcodeSweepTokens:       {WordCount: 1, Traits: registry.TraitInternal | registry.TraitStandalone | registry.TraitVariadic},
	registry.OpcodeRaiseTokenBound:   {Traits: registry.TraitInternal | registry.TraitStandalone, Options: registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound},
	registry.OpcodeSweepPages:        {WordCount: 2, Traits: registry.TraitInternal | registry.TraitKeys, Run: bindExecutor((*executor).runPageSweep)},
	registry.OpcodeSweepKeys: {
		WordCount: 1, Traits: registry.TraitInternal | registry.TraitKeys | registry.TraitVariadic, Run: runKeySweep,
		Options: registry.OptionAmount,
	},
	registry.OpcodeWriteRows: {
		WordCount: 2, Traits: registry.TraitInternal | registry.TraitStandalone | registry.TraitVariadic,
		Options: registry.OptionAmount | registry.OptionPattern,
	},
	registry.OpcodeSettle: {
		WordCount: 1, Traits: registry.TraitInternal | registry.TraitKeys, Run: bindExecutor((*executor).runSettle),
		Options: registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound | registry.OptionIfEarlier,
	},
	registry.OpcodeChangeOffset: {WordCount: 1, Traits: registry.TraitKeys, Options: offsetChangeOptions, Run: bindExecutor((*executor).changeOffset)},
	registry.OpcodeBindRefunds:  {WordCount: 1, Traits: registry.TraitInternal | registry.TraitKeys | registry.TraitVariadic, Run: bindExecutor((*executor).bindRefunds)},
	registry.OpcodeRemoveStaleRow: {
		WordCount: 1, Traits: registry.TraitInternal | registry.TraitKeys, Run: bindExecutor((*executor).removeStaleRow), Options: registry.OptionAmount,
	},
	registry.OpcodeClearTombstones: {
		WordCount: 1, Traits: registry.TraitInternal | registry.TraitStandalone | registry.TraitKeys | registry.TraitVariadic,
		Options: registry.OptionAmount | registry.OptionIfLater,
	},
}}

// bindExecutor returns a Definition.Run that has access to the whole executor.
func bindExecutor(run func(*executor, *registry.Instruction)) func(registry.Transaction, *registry.Instruction) {
	return func(tx registry.Transaction, i *registry.Instruction) { run(tx.(*executor), i) }
}

func runLiteral(tx registry.Transaction, i *registry.Instruction) {
	tx.GetReply().WriteEncoded(i.Words[0])
}

func runLiteralByPresence(key registry.Key, i *registry.Instruction, reply *registry.Reply) {
	if !key.Exists() {
		reply.WriteEncoded(i.Words[2])
		return
	}
	reply.WriteEncoded(i.Words[1])
	reply.HasRefusal = true
}

// runKeySweep only replies, since loadKeys has removed the expired keys.
func runKeySweep(tx registry.Transaction, _ *registry.Instruction) {
	tx.GetReply().WriteConstant(resp.OK)
}
