package command_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// commandsWithoutKeyCheck name no key. Add a command only if its reply has no key and no value, or the server filters it.
var commandsWithoutKeyCheck = strings.Fields(`auth client cluster command config dbsize discard echo exec hello info keys multi ping psubscribe
	pubsub punsubscribe quit readonly readwrite reset role scan script select slowlog sunsubscribe time unsubscribe unwatch wait`)

// listSampleCalls returns valid and invalid calls of spec, whose keys are in the slot of "1".
func listSampleCalls(spec *registry.Spec) (calls [][][]byte) {
	tails := []string{
		"2 1 1", "2 1 1 1 1", "1 2 1 1", "2 1 1 LEFT", "1 2 1 1 LEFT", "STREAMS 1 1 0 0", "GROUP 1 1 STREAMS 1 1 0 0", "GROUP 1 STREAMS 1 1 0 0",
		"STREAM 1", "USAGE 1", "DESTROY 1 1", "return 2 1 1 1", returnDigest + " 2 1 1 1", "1 MSET 1 1 1 1", "1 EXISTS", "onetrip_exec 2 1 1 3 MGET 1 2",
	}
	for argumentCount := range 8 {
		tails = append(tails, strings.Repeat("1 ", argumentCount))
	}
	for _, tail := range tails {
		if call := commandtest.SplitArguments(spec.Name + " " + tail); registry.MatchArity(spec.Arity, len(call)) {
			calls = append(calls, call)
		}
	}
	return calls
}

// returnDigest is that of the script "return".
const returnDigest = "63143b6f8007b98c53ca2149822777b3566f9241"

// isKeyDeclared reports whether call compiles to an operation that declares key.
func isKeyDeclared(spec *registry.Spec, call [][]byte, key []byte, options command.Options) (isDeclared, isValid bool) {
	operation, err := command.Compile(call, options)
	switch spec.Class {
	case registry.ClassCall:
		var compiled command.Call
		compiled, err = command.CompileCall(spec, slices.Clone(call), options, func([]*registry.Spec) error { return nil })
		operation = compiled.Operation
	case registry.ClassQueuedOnly:
		operation, err = commandtest.CompileTransaction(nil, [][][]byte{call}, options)
	default:
	}
	return slices.Contains(operation.Keys, order.HashKey(key)), err == nil
}

func TestEveryDeclaredKeyOfEveryCommandIsChecked(t *testing.T) {
	permissions, refusedKey := command.NewKeyPermissions("user", []string{"[^~]*"}), []byte("~{1}")
	options := command.Options{Scripts: new(command.ScriptCache)}
	if loaded, err := options.Scripts.LoadScript([]byte("return")); err != nil || loaded.Digest != returnDigest {
		t.Fatalf("LoadScript returned %v and %v, expected the digest %s", loaded, err, returnDigest)
	}
	for _, spec := range command.ListSpecs() {
		isExempt, refusalCount := slices.Contains(commandsWithoutKeyCheck, spec.Name), 0
		for _, sample := range listSampleCalls(spec) {
			for index := 1; index < len(sample); index++ {
				call := slices.Clone(sample)
				call[index] = refusedKey
				isKey, isValid := isKeyDeclared(spec, call, refusedKey, options)
				if slices.Contains([]string{"watch", "subscribe", "ssubscribe"}, spec.Name) || index == 1 && (spec.Name == "token" || spec.Name == "resolve") {
					isKey, isValid = true, true
				}
				if err := permissions.CheckCommand(spec, call); isValid && (err != nil) != (isKey && !isExempt) {
					t.Errorf("%q: error %v, although isKey = %t", call, err, isKey)
				} else if isValid && err != nil {
					refusalCount++
				}
			}
		}
		if refusalCount == 0 && !isExempt {
			t.Errorf("no call of %s was refused; add one to listSampleCalls, or the command to commandsWithoutKeyCheck", spec.Name)
		}
	}
}

func TestPrefixIndexChangesNoResult(t *testing.T) {
	random := newGenerator(1, 0)
	generateText := func() string {
		const alphabet = `aabb*?[]\`
		text := make([]byte, 1+random.IntN(4))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	for range 20_000 {
		patterns, key := []string{generateText(), generateText(), generateText()}, []byte(generateText())
		expected := slices.ContainsFunc(patterns, func(pattern string) bool { return registry.MatchPattern([]byte(pattern), key) })
		if command.NewKeyPermissions("user", patterns).PermitsKey(key) != expected {
			t.Fatalf("PermitsKey(%q) with the patterns %q is not %t", key, patterns, expected)
		}
	}
}

// runScriptsAsUsers is runScripts for lines that start with "name=pattern,pattern: ", or with "root: " for a user without patterns.
// It runs each script with one partition and with several.
func runScriptsAsUsers(t *testing.T, scripts map[string]string) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			for _, d := range []*database{newDatabase(t), newPartitionedDatabase(t, 5)} {
				for line := range strings.Lines(strings.TrimSpace(script)) {
					user, request, _ := strings.Cut(strings.TrimSpace(line), ": ")
					name, patterns, _ := strings.Cut(user, "=")
					if patterns != "" {
						patterns += ",[t-z]" // RESOLVE needs a pattern for its token.
					}
					d.options.Permissions = command.NewKeyPermissions(name, strings.FieldsFunc(patterns, func(r rune) bool { return r == ',' }))
					d.runScript(request)
				}
			}
		})
	}
}

const (
	replyRefusedKey   = "-NOPERM No permissions to access a key: 'b{s}' matches none of the user's key_patterns"
	replyForeignToken = "-NOPERM No permissions to access this token, which belongs to another user"
	replyAbortedToken = "-ABORTED RESOLVE has settled this token as aborted; the write did not run"
)

func TestScriptsObeyThePatternsInTheirPayload(t *testing.T) {
	const writeBoth = "EVAL redis.call('SET',KEYS[1],1);redis.pcall('SET','b{s}',1) "
	runScriptsAsUsers(t, map[string]string{
		"undeclared write": `
			a=a*: ` + writeBoth + `1 a{s} => ` + replyRefusedKey + `
			a=a*: ONCE t ` + writeBoth + `1 a{s} => ` + replyRefusedKey + `
			a=a*: ` + writeBoth + `3 a1 a2 a{s} => ` + replyRefusedKey + `
			a=a*: MULTI SET a1 1; SET a2 1; EVAL redis.call('SET','b{s}',1) 1 a{s} => ` + replyRefusedKey + `
			root: DBSIZE => :0
			a=a*,b*: ` + writeBoth + `1 a{s} => nil
			root: GET b{s} => 1`,
		"undeclared read": `
			a=a*: EVAL_RO return(redis.call('GET','b{s}')) 1 a{s} => ` + replyRefusedKey + `
			a=a*: EVAL_RO return(redis.call('EXISTS','a2{s}')) 1 a{s} => :0`,
		"check, token and refund": `
			a=a*: EVAL redis.call('CHECK','b{s}','ABSENT') 1 a{s} => ` + replyRefusedKey + `
			a=a*: EVAL redis.call('TOKEN','b{s}','t') 1 a{s} => ` + replyRefusedKey + `
			a=a*: EVAL redis.call('SET',KEYS[1],1);redis.call('ONEXPIRE',KEYS[1],'b{s}',1) 1 a{s} => ` + replyRefusedKey,
		"notification": `a=a*: EVAL redis.call('PUBLISH','__keyevent@0__:del','b{s}') 0 => ` + replyRefusedKey,
		"watch": `
			a=a*: WATCH a{s}
			a=a*: MULTI EVAL return(1) 1 a{s} => *1 :1
			a=a*: WATCH a{s}
			root: SET a{s} 1
			a=a*: MULTI EVAL return(1) 1 a{s} => *-1`,
		"acl_check_cmd": `
			a=a*: EVAL return{redis.acl_check_cmd('GET','a'),redis.acl_check_cmd('GET','b'),redis.acl_check_cmd('GET')} 0 => *3 :1 nil :1
			a=a*: EVAL assert(redis.acl_check_cmd('GET','a'));redis.call('TOKEN','a','t');return(redis.call('INCR','a')) 1 a => :1`,
	})
}

func TestTokenRevealsNothingToAnotherUser(t *testing.T) {
	runScriptsAsUsers(t, map[string]string{
		"resolve": `
			root: ONCE t INCR b{s} => :1
			b=b*: ONCE u INCR b{s} => :2
			b=b*: MULTI TOKEN b{s} v; CHECK b{s} ABSENT; SET b1 1 => -CHECKFAILED 1 b{s}
			a=a*: RESOLVE a{s} t 0 => ` + replyForeignToken + `
			a=a*: RESOLVE a{s} u 0 => ` + replyForeignToken + `
			a=a*: RESOLVE a{s} v 0 => ` + replyForeignToken + `
			b=b*: RESOLVE b{s} v 0 => *1 aborted
			b=b*,c*: RESOLVE b{s} u 0 => *2 committed :2
			renamed=b*: RESOLVE b{s} u 0 => *2 committed :2
			root: RESOLVE b{s} u 0 => *2 committed :2`,
		"retry by any user": `
			root: ONCE t INCR b{s} => :1
			b=b*: ONCE t INCR b{s} => :1
			b=b*: MULTI TOKEN b{s} u; INCR b{s}; INCR b1 => *3 +OK :2 :1
			root: MULTI TOKEN b{s} u; INCR b{s}; INCR b1 => *3 +OK :2 :1`,
		"retry of a script": `
			b=a*,b*: ONCE t EVAL return(redis.call('INCR','b{s}')) 1 a{s} => :1
			b=a*,b*,c*: ONCE t EVAL return(redis.call('INCR','b{s}')) 1 a{s} => :1
			a=a*: ONCE t EVAL return(redis.call('INCR','b{s}')) 1 a{s} => ` + replyForeignToken,
	})
}

func TestResolveAbortsWritesOfEveryUserUnderClusterVersion1(t *testing.T) {
	setClusterVersion(t, 1)
	TestResolveAbortsWritesOfEveryUser(t)
}

func TestResolveAbortsWritesOfEveryUser(t *testing.T) {
	const abort = "a=a*: RESOLVE a{s} t 0 => *1 aborted"
	runScriptsAsUsers(t, map[string]string{
		"cancelled writes": abort + `
			a=a*: ONCE t INCR a{s} => ` + replyAbortedToken + `
			a=b*: ONCE t INCR b{s} => ` + replyAbortedToken + `
			root: ONCE t INCR a{s} => ` + replyAbortedToken + `
			root: ONCE t PUBLISH b{s} 1 => ` + replyAbortedToken + `
			root: MULTI TOKEN b{s} t; INCR b{s}; INCR a1 => ` + replyAbortedToken + `
			` + abort,
		"writes of other keys": abort + `
			b=b*: ONCE t INCR b{s} => ` + replyAbortedToken + `
			root: MULTI TOKEN a{s} t; INCR b{s}; INCR b1; INCR b2 => ` + replyAbortedToken + `
			root: ONCE t EVAL redis.call('INCR','a{s}') 1 b{s} => ` + replyAbortedToken + `
			root: DBSIZE => :0
			` + abort + `
			root: RESOLVE a{s} t 0 => *1 aborted`,
		"resolve by other users": abort + `
			b=b*: RESOLVE b{s} t 0 => ` + replyForeignToken + `
			a=c*: RESOLVE c{s} t 0 => *1 aborted
			root: ONCE t INCR a{s} => ` + replyAbortedToken + `
			root: ONCE t INCR c{s} => ` + replyAbortedToken + `
			root: RESOLVE b{s} t 0 => *1 aborted
			root: ONCE t INCR b{s} => ` + replyAbortedToken + `
			b=b*: RESOLVE b{s} t 0 => *1 aborted`,
		"abort after an expired record": `
			root: ONCE t INCR b{s} => :1
			root: advance 2h
			root: sweep
			root: advance 1m
			` + abort + `
			root: RESOLVE b{s} t 7300 => *1 forgotten`,
	})
}
