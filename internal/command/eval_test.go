package command_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEval(t *testing.T) {
	runScripts(t, map[string]string{
		"a hold refunds its counter": `
			SET {e}n 5 => +OK
			EVAL redis.call('DECR',KEYS[2])redis.call('SET',KEYS[1],1,'PX',500)redis.call('ONEXPIRE',KEYS[1],KEYS[2],1)return(1) 2 {e}h {e}n => :1
			EVAL_RO return(redis.call('GET',KEYS[1])) 1 {e}n => 4
			advance 1s
			EVAL_RO return{redis.call('GET',KEYS[2]),redis.call('EXISTS',KEYS[1])} 2 {e}h {e}n => *2 5 :0`,
		"ONCE runs a script once": `
			ONCE t EVAL return(redis.call('INCR',KEYS[1])) 1 a => :1
			ONCE t EVAL return(redis.call('INCR',KEYS[1])) 1 a => :1
			GET a => 1`,
		"TOKEN runs a script once": `
			EVAL assert(redis.call('EXISTS','a')<2)redis.call('TIME')redis.call('TOKEN','a',ARGV[1])return(redis.call('INCR','a')) 1 a t => :1
			EVAL assert(redis.call('EXISTS','a')<2)redis.call('TIME')redis.call('TOKEN','a',ARGV[1])return(redis.call('INCR','a')) 1 a t => :1
			RESOLVE a t 1 => *2 committed :1
			RESOLVE a u 1 => *1 aborted
			EVAL redis.call('token','a','u')redis.call('INCR','a') 1 a => -ABORTED RESOLVE has settled this token as aborted; the write did not run
			EVAL redis.call('token','a','t')redis.call('DECR','a') 1 a => -ERR this token was already used for a different command
			GET a => 1`,
		"the name TOKEN is computed": `
			EVAL redis.call(unpack(ARGV))return(redis.call('INCR','a')) 1 a TOKEN a t => :1
			EVAL redis.call(unpack(ARGV))return(redis.call('INCR','a')) 1 a TOKEN a t => :1`,
		"a token records a failed CHECK": `
			EVAL redis.call('TOKEN','a','t')redis.call('CHECK','a','EQ',1)redis.call('INCR','a') 1 a => -CHECKFAILED 1 a
			SET a 1 => +OK
			EVAL redis.call('TOKEN','a','t')redis.call('CHECK','a','EQ',1)redis.call('INCR','a') 1 a => -CHECKFAILED 1 a`,
		"a key outside KEYS takes effect once": `
			MULTI INCR {e}a; EVAL return(redis.pcall('INCR','{e}b')) 1 {e}a => *2 :1 :1
			ONCE t EVAL redis.call('INCR',KEYS[1])return(redis.call('INCR','{e}b')) 1 {e}a => :2
			ONCE t EVAL redis.call('INCR',KEYS[1])return(redis.call('INCR','{e}b')) 1 {e}a => :2
			EVAL_RO return(redis.call('MGET','{e}a','{e}b')) 1 {e} => *2 2 2`,
		"a hold outside KEYS refunds its counter": `
			SET {e}n 5 => +OK
			EVAL redis.call('DECR','{e}n')redis.call('SET','{e}h',1,'PX',500)redis.call('ONEXPIRE','{e}h','{e}n',1)return(1) 1 {e} => :1
			advance 1s
			EVAL_RO return{redis.call('GET',KEYS[1]),redis.call('EXISTS','{e}h')} 1 {e}n => *2 5 :0`,
		"scripts without keys": `
			MULTI EVAL return(1) 0; EVAL_RO return(#redis.call('TIME')) 0 => *2 :1 :2
			MULTI SET a 1; EVAL return(1) 0 => *2 +OK :1
			ONCE t EVAL return(1) 0 => :1`,
		"a failed CHECK undoes the writes": `
			EVAL redis.call('SET','a',1)redis.pcall('CHECK','a','NE',1) 1 a => -CHECKFAILED 1 a
			EXISTS a => :0`,
		"a key of another slot undoes the transaction": `
			EVAL redis.pcall('GET','b') 0 => -ERR script accessed the key 'b', which is not in the hash slot of KEYS; it had no effect
			MULTI SET {e}a 1; EVAL redis.pcall('GET','b') 1 {e}a => -ERR script accessed the key 'b', which is not in the hash slot of KEYS; it had no effect
			EXISTS {e}a => :0`,
	})
}

func TestEvalAbortHasNoEffect(t *testing.T) {
	for body, expectedError := range map[string]string{
		"repeat(tostring)(1)until(false)":                             "steps",
		"redis.call('TOKEN','a','t')":                                 "before its writes",
		"string.rep('x',2^25)":                                        "exceeds",
		"repeat(redis.call)('SET','a',('x'):rep(2^19))until(false)":   "arguments of writes",
		"repeat(redis.pcall)('SETRANGE','a',1000000,'x')until(false)": "replaces a part",
	} {
		d := newDatabase(t)
		reply := d.runLine("EVAL redis.call('SET','a',1)pcall(function()" + body + "end) 1 a")
		if !strings.Contains(reply, expectedError) || d.runLine("EXISTS a") != ":0" {
			t.Errorf("%s: reply %q, expected %q and no effect", body, reply, expectedError)
		}
	}
}

func TestEvalRefusesATokenThatDependsOnKeys(t *testing.T) {
	d := newDatabase(t)
	d.runLine("SET a 1")
	reply := d.runLine("EVAL redis.call('TOKEN','a',redis.call('GET','a')or't')redis.call('INCR','a') 1 a")
	if !strings.Contains(reply, "whatever its keys contain") || d.runLine("GET a") != "1" {
		t.Fatalf("reply %q, expected a refusal without effect", reply)
	}
}

func TestEvalMatchesRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	random, both := newGenerator(1, 4), comparison{redis: startRedis(t), database: newDatabase(t)}
	for _, line := range []string{
		"EVAL return{1,'a',{2}} 0", "EVAL_RO return(ARGV) 0 a b", "EVAL return( 0", "EVAL return x", "EVAL return -1", "EVAL return 2 a",
		"EVALSHA ffff 0", "EVAL redis.call('NOSUCH') 0", "EVAL redis.call('GET') 0", "EVAL redis.call('MULTI') 0",
		"EVAL redis.call('EVAL','return',0) 0", "EVAL_RO redis.call('SET','a',1) 1 a", "EVAL return(redis.call('PING')) 0",
		"EVAL redis.call('SET','a',1)error('x') 1 a", "GET a",
	} {
		both.compareCommand(commandtest.SplitArguments(line))
	}
	for _, source := range []string{"#!lua\nreturn 1", "#!lua flags=allow-oom\nreturn 1", "#!lua flags=no-writes\nreturn 1"} {
		both.compareCommand([][]byte{[]byte("EVAL_RO"), []byte(source), []byte("0")})
	}
	for range 5000 {
		both.database.now = order.Timestamp(time.Now().UnixNano())
		called := random.generateCommand(sharedTemplates)
		if spec, err := command.FindSpec(called); err == nil && !spec.IsQueueable() {
			continue
		}
		arguments := commandtest.SplitArguments("EVAL return(redis.pcall(unpack(ARGV))) 4 {t}0 {t}1 {t}2 {t}3")
		arguments = append(arguments, called...)
		both.requireEqual(called, both.database.runCommand(arguments), both.redis.runCommand(arguments), getTolerance(called))
	}
}

func TestEvalCacheEvictsItsOldestScript(t *testing.T) {
	var cache command.ScriptCache
	var digests []string
	for index := range 10_000 {
		compiled, err := cache.LoadScript(fmt.Appendf(nil, "return %d", index))
		testutil.RequireNoError(t, err)
		digests = append(digests, compiled.Digest)
	}
	_, hasFirst := cache.FindSource([]byte(digests[0]))
	if last, _ := cache.FindSource([]byte(strings.ToUpper(digests[9999]))); hasFirst || string(last) != "return 9999" {
		t.Fatalf("first script cached: %t, last source %q", hasFirst, last)
	}
}
