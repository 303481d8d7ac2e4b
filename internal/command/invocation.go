package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file compiles and runs the commands that have a Spec.Run. Their payload is the name and the arguments.

// maxCopiedBytes bounds the values that the invocations of one program load and store, since the length of their
// arguments does not. Results depend on it, so it is part of the log's format.
const maxCopiedBytes = 16 << 20

// The errors of Call. The first three have the texts of Redis.
var (
	errNotCallable    = errors.New("ERR This Redis command is not allowed from script")
	errWriteFromRead  = errors.New("ERR Write commands are not allowed from read-only scripts.") //nolint:revive,staticcheck // the text of Redis
	errCallOtherSlot  = errors.New("ERR Script attempted to access keys that do not hash to the same slot")
	errUndeclaredCall = errors.New("ERR the proposal has not declared a key of this command")
)

// parseInvocation is the registry.Parser of every command with a Spec.Run.
func parseInvocation(spec *registry.Spec, arguments [][]byte) (registry.Instruction, error) {
	keys, err := appendKeys(nil, spec, arguments)
	if err == nil && len(keys) == 0 && needsKeys(spec) {
		err = fmt.Errorf("ERR '%s' needs at least one key", spec.Name)
	}
	return registry.Instruction{Opcode: registry.OpcodeInvoke, Words: keys, Invocation: &registry.Invocation{Spec: spec, Arguments: arguments}}, err
}

func needsKeys(spec *registry.Spec) bool {
	return spec.Traits&(registry.TraitScript|registry.TraitPublishes) == 0
}

// serializeInvocation serializes the arguments, with the name in lower case. A decoder derives the keys from them.
func (p *program) serializeInvocation(c *codec.Coder, i *registry.Instruction) {
	if c.IsDecoding() {
		p.decodeInvocation(c, i)
		return
	}
	for index := 0; p.hasTable && index < len(i.Words); index++ {
		p.table.internKey(i.Words[index])
	}
	codec.Length(c, len(i.Invocation.Arguments))
	p.serializeWord(c, new([]byte(i.Invocation.Spec.Name)), false)
	for _, argument := range i.Invocation.Arguments[1:] {
		p.serializeWord(c, &argument, true)
	}
}

func (p *program) decodeInvocation(c *codec.Coder, i *registry.Instruction) {
	arguments := p.allocateWords(codec.Length(c, 0))
	for index := range arguments {
		p.serializeWord(c, &arguments[index], true)
	}
	spec, err := FindSpec(arguments)   // The proposer may have learned of a finalization first.
	if err != nil || spec.Run == nil { // The text of err has the client's arguments, which do not belong in a log.
		c.Fail("unknown command %.32q with %d arguments", arguments[:min(1, len(arguments))], len(arguments))
		return
	}
	parsed, err := parseInvocation(spec, arguments)
	if err != nil {
		c.Fail("command %q has invalid keys", spec.Name)
	}
	i.Words, i.Invocation, p.hasInvocation = parsed.Words, parsed.Invocation, true
	if !p.isTransaction {
		useChannelAsKey(i)
	}
}

func (x *executor) runInvocation(i *registry.Instruction) {
	err, replyLength, bulkBytes := errCopiedSize, len(x.reply.Buffer), x.reply.BulkBytes
	if x.copiedBytes += i.Invocation.Spec.CostBytes; x.copiedBytes <= maxCopiedBytes {
		outerCaller, handleCount := x.caller, len(x.collections.handles)
		x.caller, x.events.savedName = i, i.Invocation.Spec.Name
		if err = x.checkStringKeys(i); err == nil {
			err = i.Invocation.Spec.Run(x, i.Invocation.Arguments)
		}
		x.collections.closeHandles(handleCount)
		x.caller = outerCaller
	}
	if err != nil {
		x.reply.Buffer, x.reply.BulkBytes = x.reply.Buffer[:replyLength], bulkBytes
		x.reply.WriteError(x.convertCollectionError(err))
	}
}

// checkStringKeys applies TraitStringKeys to an invocation.
func (x *executor) checkStringKeys(i *registry.Instruction) (err error) {
	for index := 0; err == nil && index < len(i.Words) && hasTrait(i, registry.TraitStringKeys); index++ {
		_, err = registry.LoadString(x, i.Words[index])
	}
	return err
}

// GetReply implements registry.Transaction.
func (x *executor) GetReply() *registry.Reply { return &x.reply }

// LoadKey implements registry.Transaction.
func (x *executor) LoadKey(name []byte) registry.Key { return x.loadEntry(name) }

// Call implements registry.Transaction.
func (x *executor) Call(arguments [][]byte) (reply []byte) {
	reply, _ = x.runCall(arguments)
	return reply
}

// runCall is Call, and also returns the error of the reply if that is one for a limit, or CROSSSLOT. Either undoes a script.
func (x *executor) runCall(arguments [][]byte) (reply []byte, limitError error) {
	called, err := x.prepareCall(arguments)
	if registry.IsLimit(err) || errors.Is(err, registry.ErrCrossSlot) {
		return registry.EncodeError(err), err
	} else if err != nil {
		return registry.EncodeError(err), nil
	}
	outerReply := x.reply
	x.reply = registry.Reply{}
	x.runInstruction(&called)
	if reply, limitError = x.reply.Buffer, x.reply.LimitError; x.reply.IsOversized() {
		reply = registry.EncodeError(errReplySize)
	}
	x.reply = outerReply
	return reply, limitError
}

// prepareCall parses a copy of arguments, and loads the command's keys.
func (x *executor) prepareCall(arguments [][]byte) (called registry.Instruction, err error) {
	spec, err := findSpecInVersion(arguments, x.GetClusterVersion())
	if err == nil {
		err = x.checkCallable(spec)
	}
	if err != nil {
		return called, err
	}
	copied := copyArguments(arguments)
	if called, err = parseCommand(spec, copied); err != nil {
		return called, err
	}
	keys, _ := appendKeys(nil, spec, copied) // parseCommand has checked them.
	if err = x.loadCalledKeys(keys); err == nil && hasTrait(&called, registry.TraitRewritesValue) {
		if e := x.loadEntry(keys[0]); !e.isRewriteCharged {
			x.copiedBytes, e.isRewriteCharged = x.copiedBytes+e.GetLength(), x.GetClusterVersion() >= 2
		}
	}
	return called, err
}

func copyArguments(arguments [][]byte) [][]byte {
	copied := make([][]byte, len(arguments))
	for index, argument := range arguments {
		copied[index] = slices.Clip(bytes.Clone(argument))
	}
	return copied
}

func (x *executor) checkCallable(spec *registry.Spec) error {
	switch {
	case !hasTrait(x.caller, registry.TraitNeedsTime):
		return fmt.Errorf("ERR '%s' is registered without TraitNeedsTime, so it cannot call a command", x.caller.Invocation.Spec.Name)
	case !spec.IsQueueable() || spec.Class == registry.ClassQueuedOnly || slices.Contains(spec.Flags, "noscript"):
		return errNotCallable
	case spec.IsWrite() && hasTrait(x.caller, registry.TraitReadOnly):
		return errWriteFromRead
	case x.copiedBytes > maxCopiedBytes:
		return errCopiedSize
	}
	return nil
}

// loadCalledKeys removes those of keys that have expired, as loadKeys does for the program's own.
func (x *executor) loadCalledKeys(keys [][]byte) (err error) {
	isInOtherSlot := func(key []byte) bool { return !sharesSlot(x.caller.Words, key) }
	if !hasTrait(x.caller, registry.TraitScript) && slices.ContainsFunc(keys, isInOtherSlot) { // admitKeys has checked those of a script.
		return errCallOtherSlot
	}
	if x.isReading && x.declared == nil { // The barrier of a read covers only these.
		x.declared = x.program.hashClientKeys()
	}
	for _, key := range keys {
		if hash := order.HashKey(key); x.isDeclared(hash) {
			x.raiseInterval(x.fetchHashedEntry(key, hash).Tombstone)
		} else {
			x.undeclared, err = append(x.undeclared, hash), errUndeclaredCall
		}
	}
	for index := 0; err == nil && index < len(keys); index++ {
		x.loadEntry(keys[index])
	}
	return err
}

// estimateStoredLength returns the result of Spec.EstimateLength, or 0.
func estimateStoredLength(i *registry.Instruction) int {
	if i.Invocation == nil || i.Invocation.Spec.EstimateLength == nil {
		return 0
	}
	return i.Invocation.Spec.EstimateLength(i.Invocation.Arguments)
}
