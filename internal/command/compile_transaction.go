package command

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
)

// CompileWatch returns the Operation that marks key as watched. Its reply is either a bulk string,
// to keep in Watch.Reply, or an error for the client.
func CompileWatch(key []byte) Operation {
	if len(key) > MaxKeyBytes {
		compiled := program{instructions: []instruction{newLiteral(encodeError(errKeyTooLarge))}}
		return compiled.buildOperation(KindStaleRead, GetSlot(key), nil)
	}
	compiled := program{instructions: []instruction{{opcode: opcodeWatch, words: [][]byte{key}}}}
	return compiled.buildOperation(KindWrite, GetSlot(key), compiled.hashClientKeys())
}

// CheckQueued returns the error that discards a transaction when this command is queued in it.
// It accepts data commands, TOKEN, CHECK, PING, ECHO, SELECT and UNWATCH. As in Redis, a shared
// command with bad options is accepted, and its error is an element of the reply to EXEC.
func CheckQueued(arguments [][]byte) error {
	var compiled program
	return compiled.addCommand(arguments, Options{})
}

// CompileTransaction compiles EXEC. A transaction without keys and token is a KindStaleRead; any
// other is a KindWrite, even if it only reads.
func CompileTransaction(watches []Watch, commands [][][]byte, options Options) (Operation, error) {
	var compiled program
	compiled.startTransaction()
	for _, watch := range watches {
		header, marker, _ := bytes.Cut(watch.Reply, []byte(lineEnd))
		if !bytes.HasPrefix(header, []byte("$")) {
			return Operation{}, errors.New("EXECABORT Transaction discarded because a WATCH failed")
		}
		compiled.watches = append(compiled.watches, watch.Key, bytes.TrimSuffix(marker, []byte(lineEnd)))
	}
	byteCount := 0
	for _, arguments := range commands {
		if byteCount += countBytes(arguments); byteCount > MaxRequestBytes {
			return Operation{}, errRequestSize
		}
		if err := compiled.addCommand(arguments, options); err != nil {
			return Operation{}, err
		}
	}
	if compiled.tokenKey != nil {
		return compiled.buildMultiKeyWrite(decodeSlot(compiled.tokenKey))
	}
	for firstKey := range compiled.iterateKeys() {
		return compiled.buildMultiKeyWrite(GetSlot(firstKey))
	}
	return compiled.buildOperation(KindStaleRead, 0, nil), nil
}

// addCommand appends one instruction for a queued command.
func (p *program) addCommand(arguments [][]byte, options Options) error {
	spec, err := FindSpec(arguments)
	switch {
	case err != nil:
		return err
	case spec.Name == "token":
		return p.addToken(spec, arguments, options)
	case spec.Name == "once":
		return errors.New("ERR ONCE is not allowed inside MULTI; queue TOKEN instead")
	case spec.Class == ClassUnsupported:
		return errNoScripts
	case spec.parse == nil || spec.Class == ClassPartitionRead:
		return fmt.Errorf("ERR %s is not allowed inside MULTI", strings.ToUpper(spec.Name))
	}
	parsed, err := parseCommand(spec, arguments)
	if _, isRefusal := errors.AsType[refusal](err); isRefusal {
		return err
	} else if err != nil {
		parsed = newLiteral(encodeError(err))
	}
	p.addInstruction(&parsed)
	return nil
}

// addToken parses TOKEN key token [EX seconds].
func (p *program) addToken(spec *Spec, arguments [][]byte, options Options) error {
	var requested instruction
	switch {
	case p.tokenKey != nil:
		return errors.New("ERR a transaction takes only one TOKEN")
	case len(arguments[1]) > MaxKeyBytes:
		return errKeyTooLarge
	case len(arguments) == 5 && isKeyword(arguments[3], "ex"):
		if err := requested.parseExpiry(spec, arguments[4], unitSeconds, 1); err != nil {
			return err
		}
	case len(arguments) != 3:
		return errSyntax
	}
	p.addInstruction(new(newLiteral([]byte(replyOK))))
	return p.setToken(GetSlot(arguments[1]), arguments[2], max(options.getRetention(), requested.expiry))
}
