package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Class says which layer implements a command.
type Class uint8

const (
	// ClassConnection commands are answered by the server.
	ClassConnection Class = iota
	// ClassTransaction commands change the server's MULTI and WATCH state.
	ClassTransaction
	// ClassWrite commands compile to KindWrite.
	ClassWrite
	// ClassRead commands compile to KindRead.
	ClassRead
	// ClassStaleRead commands compile to KindStaleRead.
	ClassStaleRead
	// ClassPartitionRead commands compile to KindPartitionRead.
	ClassPartitionRead
	// ClassQueuedOnly commands are valid only inside MULTI; Compile returns an error for them.
	ClassQueuedOnly
	// ClassUnsupported commands get an error from Compile that names the alternative.
	ClassUnsupported
	// ClassCall commands contain other commands, and are compiled by CompileCall.
	ClassCall
)

// Spec describes a command, in the terms of the reply to COMMAND.
type Spec struct {
	// Name is in lower case.
	Name  string
	Class Class
	// Arity counts the arguments with the name. A negative Arity is a minimum.
	Arity int
	Flags []string
	// FirstKey, LastKey and KeyStep locate the keys. A negative LastKey counts from the end.
	FirstKey, LastKey, KeyStep int

	// parse is nil for a command that does not compile to one instruction.
	parse parser
}

func newSpec(name string, class Class, arity int, flags string, firstKey, lastKey, keyStep int, parse parser) *Spec {
	return &Spec{
		Name: name, Class: class, Arity: arity, Flags: strings.Fields(flags),
		FirstKey: firstKey, LastKey: lastKey, KeyStep: keyStep, parse: parse,
	}
}

// IsWrite reports whether the command can modify stored data. That includes WATCH, which stores a marker at every site.
func (s *Spec) IsWrite() bool {
	return s.Class == ClassWrite || s.Name == "watch" || slices.Contains(s.Flags, "write")
}

// isQueueable reports whether a transaction may contain the command.
func (s *Spec) isQueueable() bool {
	return s.parse != nil && s.Class != ClassPartitionRead || s.Name == "token"
}

// locateKeyArguments returns the indexes of the keys in arguments, whose count satisfies Arity. last is below first if
// the command has no keys, or an invalid key count.
func (s *Spec) locateKeyArguments(arguments [][]byte) (first, last, step int) {
	switch {
	case s.KeyStep == 0:
		return 1, 0, 1
	case s.LastKey < 0:
		return s.FirstKey, len(arguments) + s.LastKey, s.KeyStep
	case s.Name == "msetex":
		pairCount, _ := parsePairCount(arguments)
		return s.FirstKey, 2 * pairCount, 2
	case s.Class == ClassCall:
		keys, _, _ := splitCallKeys(arguments)
		return s.FirstKey, s.FirstKey + len(keys) - 1, 1
	}
	return s.FirstKey, s.LastKey, s.KeyStep
}

var specs = []*Spec{
	newSpec("get", ClassRead, 2, "readonly fast", 1, 1, 1, parseKeys(opcodeGet)),
	newSpec("mget", ClassRead, -2, "readonly fast", 1, -1, 1, parseKeys(opcodeGetMany)),
	newSpec("strlen", ClassRead, 2, "readonly fast", 1, 1, 1, parseKeys(opcodeLength)),
	newSpec("exists", ClassRead, -2, "readonly fast", 1, -1, 1, parseKeys(opcodeExists)),
	newSpec("type", ClassRead, 2, "readonly fast", 1, 1, 1, parseKeys(opcodeType)),
	newSpec("ttl", ClassRead, 2, "readonly fast", 1, 1, 1, parseDeadlineQuery(optionSeconds)),
	newSpec("pttl", ClassRead, 2, "readonly fast", 1, 1, 1, parseDeadlineQuery(0)),
	newSpec("expiretime", ClassRead, 2, "readonly fast", 1, 1, 1, parseDeadlineQuery(optionSeconds|optionAbsolute)),
	newSpec("pexpiretime", ClassRead, 2, "readonly fast", 1, 1, 1, parseDeadlineQuery(optionAbsolute)),
	newSpec("staleget", ClassStaleRead, -2, "readonly fast", 1, -1, 1, parseKeys(opcodeStaleGet)),
	newSpec("scan", ClassPartitionRead, -2, "readonly", 0, 0, 0, parseScan),
	newSpec("dbsize", ClassPartitionRead, 1, "readonly fast", 0, 0, 0, parseKeys(opcodeCountKeys)),

	newSpec("set", ClassWrite, -3, "write denyoom", 1, 1, 1, parseSet),
	newSpec("setnx", ClassWrite, 3, "write denyoom fast", 1, 1, 1, parsePairs(optionIfAbsent|optionIntegerReply)),
	newSpec("setex", ClassWrite, 4, "write denyoom", 1, 1, 1, parseSetWithExpiry(unitSeconds)),
	newSpec("psetex", ClassWrite, 4, "write denyoom", 1, 1, 1, parseSetWithExpiry(unitMilliseconds)),
	newSpec("getset", ClassWrite, 3, "write denyoom fast", 1, 1, 1, parseGetSet),
	newSpec("getdel", ClassWrite, 2, "write fast", 1, 1, 1, parseKeys(opcodeGetDelete)),
	newSpec("getex", ClassWrite, -2, "write fast", 1, 1, 1, parseGetEx),
	newSpec("mset", ClassWrite, -3, "write denyoom", 1, -1, 2, parsePairs(0)),
	newSpec("msetnx", ClassWrite, -3, "write denyoom", 1, -1, 2, parsePairs(optionIfAbsent|optionIntegerReply)),
	// Unlike Redis, it declares its first key, which determines the slot. For "movablekeys", redis-py asks one node for the keys, also after that node's failure.
	newSpec("msetex", ClassWrite, -4, "write denyoom", 2, 2, 1, parseMSetEx),
	newSpec("append", ClassWrite, 3, "write denyoom fast", 1, 1, 1, parseAppend),
	newSpec("incr", ClassWrite, 2, "write denyoom fast", 1, 1, 1, parseIncrement(1)),
	newSpec("decr", ClassWrite, 2, "write denyoom fast", 1, 1, 1, parseIncrement(-1)),
	newSpec("incrby", ClassWrite, 3, "write denyoom fast", 1, 1, 1, parseIncrement(1)),
	newSpec("decrby", ClassWrite, 3, "write denyoom fast", 1, 1, 1, parseIncrement(-1)),
	newSpec("increx", ClassWrite, -2, "write denyoom fast", 1, 1, 1, parseIncrEx),
	newSpec("del", ClassWrite, -2, "write", 1, -1, 1, parseKeys(opcodeDelete)),
	newSpec("unlink", ClassWrite, -2, "write fast", 1, -1, 1, parseKeys(opcodeDelete)),
	newSpec("delex", ClassWrite, -2, "write fast", 1, 1, 1, parseDelEx),
	newSpec("delifeq", ClassWrite, 3, "write fast", 1, 1, 1, parseDelIfEq),
	newSpec("expire", ClassWrite, -3, "write fast", 1, 1, 1, parseExpire(unitSeconds)),
	newSpec("pexpire", ClassWrite, -3, "write fast", 1, 1, 1, parseExpire(unitMilliseconds)),
	newSpec("expireat", ClassWrite, -3, "write fast", 1, 1, 1, parseExpire(unitUnixSeconds)),
	newSpec("pexpireat", ClassWrite, -3, "write fast", 1, 1, 1, parseExpire(unitUnixMilliseconds)),
	newSpec("persist", ClassWrite, 2, "write fast", 1, 1, 1, parseKeys(opcodePersist)),

	newSpec("once", ClassWrite, -4, "write denyoom", 3, 3, 1, nil),
	newSpec("resolve", ClassWrite, 4, "write denyoom fast", 1, 1, 1, nil),
	newSpec("onexpire", ClassWrite, 4, "write denyoom fast", 1, 2, 1, parseOnExpire),
	newSpec("token", ClassQueuedOnly, -3, "write denyoom fast", 1, 1, 1, nil),
	newSpec("check", ClassQueuedOnly, -3, "readonly fast", 1, 1, 1, parseCheck),
	// Like msetex, these declare their first key instead of "movablekeys".
	newSpec("fcall", ClassCall, -3, "noscript stale", callFirstKey, callFirstKey, 1, nil),
	newSpec("fcall_ro", ClassCall, -3, "readonly noscript stale", callFirstKey, callFirstKey, 1, nil),

	newSpec("multi", ClassTransaction, 1, "noscript loading stale fast allow_busy", 0, 0, 0, nil),
	newSpec("exec", ClassTransaction, 1, "noscript loading stale skip_slowlog", 0, 0, 0, nil),
	newSpec("discard", ClassTransaction, 1, "noscript loading stale fast allow_busy", 0, 0, 0, nil),
	newSpec("watch", ClassTransaction, -2, "noscript loading stale fast allow_busy", 1, -1, 1, nil),
	newSpec("unwatch", ClassTransaction, 1, "noscript loading stale fast allow_busy", 0, 0, 0, parseUnwatch),

	newSpec("hello", ClassConnection, -1, "noscript loading stale fast no_auth allow_busy", 0, 0, 0, nil),
	newSpec("auth", ClassConnection, -2, "noscript loading stale fast no_auth allow_busy", 0, 0, 0, nil),
	newSpec("quit", ClassConnection, -1, "noscript loading stale fast no_auth allow_busy", 0, 0, 0, nil),
	newSpec("reset", ClassConnection, 1, "noscript loading stale fast no_auth allow_busy", 0, 0, 0, nil),
	newSpec("ping", ClassConnection, -1, "fast", 0, 0, 0, parseEcho),
	newSpec("echo", ClassConnection, 2, "loading stale fast", 0, 0, 0, parseEcho),
	newSpec("select", ClassConnection, 2, "loading stale fast", 0, 0, 0, parseSelect),
	newSpec("client", ClassConnection, -2, "", 0, 0, 0, nil),
	newSpec("command", ClassConnection, -1, "loading stale", 0, 0, 0, nil),
	newSpec("info", ClassConnection, -1, "loading stale", 0, 0, 0, nil),
	newSpec("config", ClassConnection, -2, "", 0, 0, 0, nil),
	newSpec("cluster", ClassConnection, -2, "", 0, 0, 0, nil),
	newSpec("readonly", ClassConnection, 1, "loading stale fast", 0, 0, 0, nil),
	newSpec("readwrite", ClassConnection, 1, "loading stale fast", 0, 0, 0, nil),

	newSpec("eval", ClassUnsupported, -3, "noscript", 0, 0, 0, nil),
	newSpec("eval_ro", ClassUnsupported, -3, "noscript", 0, 0, 0, nil),
	newSpec("evalsha", ClassUnsupported, -3, "noscript", 0, 0, 0, nil),
	newSpec("evalsha_ro", ClassUnsupported, -3, "noscript", 0, 0, 0, nil),
	newSpec("script", ClassUnsupported, -2, "noscript", 0, 0, 0, nil),
}

// specsByHash is a hash table that needs no lower-case copy of a name.
var specsByHash = func() (buckets [256][]*Spec) {
	for _, spec := range specs {
		hash := hashName([]byte(spec.Name))
		buckets[hash] = append(buckets[hash], spec)
	}
	return buckets
}()

// hashName ignores the letter case of name, which must not be empty.
func hashName(name []byte) uint8 {
	const caseBit = 'a' - 'A'
	return (name[0]|caseBit)*31 + (name[len(name)-1]|caseBit)*7 + uint8(len(name))
}

func lowerCharacter(character byte) byte {
	if character-'A' <= 'Z'-'A' {
		character += 'a' - 'A'
	}
	return character
}

// maxKeywordBytes is above the length of every command name and option.
const maxKeywordBytes = 16

// lowerKeyword returns word in ASCII lower case, stored in buffer, or nil if word does not fit.
func lowerKeyword(buffer *[maxKeywordBytes]byte, word []byte) []byte {
	if len(word) > len(buffer) {
		return nil
	}
	for index, character := range word {
		buffer[index] = lowerCharacter(character)
	}
	return buffer[:len(word)]
}

// Lookup returns the Spec of the command with this name in any letter case, or nil.
func Lookup(name []byte) *Spec {
	if len(name) == 0 {
		return nil
	}
	for _, spec := range specsByHash[hashName(name)] {
		if isKeyword(name, spec.Name) {
			return spec
		}
	}
	return nil
}

// ListSpecs returns every command. The caller must not modify a Spec.
func ListSpecs() []*Spec { return slices.Clone(specs) }

// FindSpec returns the Spec of arguments[0], or Redis's error for an unknown command or a wrong
// argument count.
func FindSpec(arguments [][]byte) (*Spec, error) {
	if len(arguments) == 0 {
		return nil, errors.New("ERR empty command")
	}
	spec := Lookup(arguments[0])
	if spec == nil {
		return nil, newUnknownCommandError(arguments)
	}
	if !MatchArity(spec.Arity, len(arguments)) {
		return nil, NewArityError(spec.Name)
	}
	return spec, nil
}

// MatchArity reports whether arity, as in Spec, allows argumentCount.
func MatchArity(arity, argumentCount int) bool {
	return argumentCount == arity || arity < 0 && argumentCount >= -arity
}

// NewArityError returns the error of a command or subcommand that has a wrong number of arguments.
func NewArityError(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

func newUnknownCommandError(arguments [][]byte) error {
	message := fmt.Sprintf("ERR unknown command '%s'", quoteText(arguments[0], maxQuotedBytes))
	listed := ""
	for _, argument := range arguments[1:] {
		if len(listed) >= maxQuotedBytes {
			break
		}
		listed += fmt.Sprintf("'%s' ", quoteText(argument, maxQuotedBytes-len(listed)))
	}
	if listed != "" {
		message += ", with args beginning with: " + listed
	}
	return errors.New(message)
}

// maxQuotedBytes bounds the client's text that an error message repeats.
const maxQuotedBytes = 128

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// quoteText returns the first maxBytes of text without line breaks, which would end a RESP error.
func quoteText(text []byte, maxBytes int) string {
	return lineBreakReplacer.Replace(string(text[:min(len(text), maxBytes)]))
}

// GetKeys returns the keys among arguments, for COMMAND GETKEYS. For a command that takes no keys it returns nil, and checks no arguments.
func GetKeys(arguments [][]byte) ([][]byte, error) {
	var spec *Spec
	if len(arguments) > 0 {
		spec = Lookup(arguments[0])
	}
	switch {
	case spec == nil:
		return nil, errors.New("ERR Invalid command specified")
	case spec.KeyStep == 0:
		return nil, nil
	case !MatchArity(spec.Arity, len(arguments)):
		return nil, errors.New("ERR Invalid number of arguments specified for command")
	}
	if spec.Name == "once" {
		if _, err := findOnceTarget(arguments); err != nil {
			return nil, err
		}
		return GetKeys(arguments[2:])
	}
	first, last, step := spec.locateKeyArguments(arguments)
	if last < first && spec.Class == ClassCall {
		return [][]byte{}, nil // Redis replies with an empty array.
	} else if last < first {
		return nil, errors.New("ERR Invalid arguments specified for command")
	}
	var keys [][]byte
	for index := first; index <= last; index += step {
		keys = append(keys, arguments[index])
	}
	return keys, nil
}
