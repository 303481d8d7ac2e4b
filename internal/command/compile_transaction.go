package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// CompileWatch returns the Operation that marks key as watched. Its reply is either a bulk string,
// to keep in Watch.Reply, or an error for the client.
func CompileWatch(key []byte) Operation {
	if len(key) > rowformat.MaxKeyBytes {
		compiled := program{instructions: []registry.Instruction{registry.NewLiteral(registry.EncodeError(registry.ErrKeyTooLarge))}}
		return compiled.buildOperation(KindStaleRead, slotmap.GetSlot(key), nil)
	}
	compiled := program{instructions: []registry.Instruction{{Opcode: registry.OpcodeWatch, Words: [][]byte{key}}}}
	return compiled.buildOperation(KindWrite, slotmap.GetSlot(key), compiled.hashClientKeys())
}

// maxPooledTransactionBytes bounds the arguments of a Transaction whose buffers are reused.
const maxPooledTransactionBytes = 4 << 10

var transactionPool = sync.Pool{New: func() any { return new(Transaction) }}

// Transaction compiles the commands of a MULTI as they arrive, and keeps no reference to their arguments.
type Transaction struct {
	program program
	options Options
	// byteCount counts the bytes of the arguments.
	byteCount int
	specs     []*registry.Spec
	// hasSecondToken fails Compile.
	hasSecondToken bool
	// tokenError fails Compile if there is a token, whose fingerprint must not depend on the node's ScriptCache.
	tokenError error
	// tokenClientKey is the key that TOKEN names.
	tokenClientKey []byte
	compilation    compilationBudget
}

// NewTransaction returns an empty transaction.
func NewTransaction(options Options) *Transaction {
	t := transactionPool.Get().(*Transaction)
	t.options = options
	t.program.startTransaction()
	return t
}

func (t *Transaction) returnToPool() {
	if t.byteCount <= maxPooledTransactionBytes {
		t.program.clearProgram()
		t.byteCount, t.specs, t.hasSecondToken, t.tokenError = 0, t.specs[:0], false, nil
		t.compilation = compilationBudget{}
		transactionPool.Put(t)
	}
}

// ListSpecs returns the distinct Specs of the commands, in the order of their first use. t may be nil.
func (t *Transaction) ListSpecs() []*registry.Spec {
	if t == nil {
		return nil
	}
	return t.specs
}

// SetPermissions replaces Options.Permissions. The caller must check the result of Compile with KeyPermissions.CheckPayload.
func (t *Transaction) SetPermissions(permissions *KeyPermissions) {
	t.options.Permissions = permissions
}

// AddCommand appends a command, given the result of FindSpec. After an error the transaction must be discarded.
// It accepts data commands, TOKEN, CHECK, UNWATCH and the connection commands with a parser. As in Redis, a shared
// command with bad options is accepted, and its error is an element of the reply to EXEC.
func (t *Transaction) AddCommand(spec *registry.Spec, arguments [][]byte) error {
	if t.byteCount += countBytes(arguments); t.byteCount > MaxRequestBytes {
		return errRequestSize
	}
	if !slices.Contains(t.specs, spec) {
		t.specs = append(t.specs, spec)
	} else if spec.ParseToken != nil {
		t.hasSecondToken = true
	}
	err := t.addInstruction(spec, arguments)
	if err == nil && spec.ParseToken != nil {
		t.tokenClientKey = append(t.tokenClientKey[:0], arguments[1]...)
	}
	if err != nil && errors.Is(err, errNoScript) {
		t.AddReply(registry.EncodeError(err), err)
		return nil
	}
	return err
}

// AddReply appends a command that the node has answered itself. If another node could give another reply, tokenError
// must be the error for a transaction with a token.
func (t *Transaction) AddReply(reply []byte, tokenError error) {
	t.program.addInstruction(new(registry.NewLiteral(reply)))
	t.tokenError = cmp.Or(t.tokenError, tokenError)
}

// CheckQueued returns the error that discards a transaction when this command is queued in it.
func CheckQueued(arguments [][]byte) error {
	spec, err := FindSpec(arguments)
	if err != nil {
		return err
	}
	t := NewTransaction(Options{})
	defer t.returnToPool()
	return t.AddCommand(spec, arguments)
}

// Compile compiles EXEC, after which t must not be used. A transaction without keys, token and script is a KindStaleRead;
// any other is a KindWrite, even if it only reads.
func (t *Transaction) Compile(watches []Watch) (Operation, error) {
	defer t.returnToPool()
	compiled := &t.program
	compiled.setPermissions(t.options.Permissions, compiled.added.hasScript)
	for _, watch := range watches {
		header, marker, _ := bytes.Cut(watch.Reply, []byte(registry.LineEnd))
		if !bytes.HasPrefix(header, []byte("$")) {
			return Operation{}, errors.New("EXECABORT Transaction discarded because a WATCH failed")
		}
		compiled.watches = append(compiled.watches, watch.Key, bytes.TrimSuffix(marker, []byte(registry.LineEnd)))
	}
	if err := compiled.finishChannels(); err != nil {
		return Operation{}, err
	}
	if t.hasSecondToken {
		return Operation{}, errors.New("ERR a transaction takes only one TOKEN")
	}
	if compiled.tokenKey != nil {
		if err := cmp.Or(t.tokenError, t.options.Permissions.checkKey(t.tokenClientKey)); err != nil {
			return Operation{}, err
		}
		compiled.setTokenScopeKey(t.tokenClientKey)
		return compiled.buildMultiKeyWrite(rowformat.DecodeSlot(compiled.tokenKey))
	}
	for firstKey := range compiled.iterateKeys() {
		operation, err := compiled.buildMultiKeyWrite(slotmap.GetSlot(firstKey))
		operation.IsPublication = operation.IsMultiSlot && len(watches) == 0 && t.hasOnlyChannelKeys()
		return operation, err
	}
	if slices.ContainsFunc(t.specs, isScriptCommand) {
		return compiled.buildKeylessOperation(KindWrite), nil
	}
	return compiled.buildOperation(KindStaleRead, 0, nil), nil
}

// hasOnlyChannelKeys reports whether the keys of the commands are all channels. That of an SPUBLISH is a key before finishChannels.
func (t *Transaction) hasOnlyChannelKeys() bool {
	return t.program.added.channels.areKeys ||
		!slices.ContainsFunc(t.specs, func(spec *registry.Spec) bool { return spec.Traits&registry.TraitPublishes == 0 })
}

// addInstruction appends one instruction for a queued command.
func (t *Transaction) addInstruction(spec *registry.Spec, arguments [][]byte) error {
	p, options := &t.program, t.options
	switch {
	case spec.Name == "once":
		return errors.New("ERR ONCE is not allowed inside MULTI; queue TOKEN instead")
	case !spec.IsQueueable():
		return fmt.Errorf("ERR %s is not allowed inside MULTI", strings.ToUpper(spec.Name))
	case spec.ParseToken != nil:
		token, err := spec.ParseToken(spec, arguments)
		if err == nil {
			err = p.setToken(slotmap.GetSlot(token.Key), token.Name, max(options.getRetention(), token.MinRetention))
		}
		if err != nil {
			return err
		}
	}
	parsed, err := parseClientCommand(spec, arguments, options)
	if err == nil && isScriptCommand(spec) {
		source := parsed.Invocation.Arguments[1]
		var compiled *script.Script
		if compiled, err = options.Scripts.LoadScript(source); err == nil {
			err = t.compilation.addScript(source, compiled)
		}
	}
	if err != nil && registry.IsRefusal(err) {
		return err
	} else if err != nil {
		parsed = registry.NewLiteral(registry.EncodeError(err))
	}
	p.addInstruction(&parsed)
	return nil
}
