package command_test

import (
	"strings"
	"testing"
)

const (
	restrictedAbort      = "a=a*: RESOLVE a{s} t 0 => *1 aborted"
	replyTokenName       = "-NOPERM No permissions to resolve this token, which matches none of the user's key_patterns; retry the write with it instead, or use tokens that match"
	replyTokenMismatch   = "-ERR this token was already used for a different command"
	replyTokenOutOfScope = "-ERR a user with key_patterns has committed a write with this token, and may not access this key; resolve it with a key of that write, or retry your write"
)

func TestRestrictedUserCannotAbortWriteOfOtherKeys(t *testing.T) {
	const refusal = "carts=cart:*: RESOLVE cart:{s} order-1 0 => " + replyTokenName
	runScriptsAsUsers(t, map[string]string{
		"unused token": refusal + `
			root: ONCE order-1 INCR seat:{s} => :1`,
		"token of its own failed transaction": `
			carts=cart:*: MULTI TOKEN cart:{s} order-1; CHECK cart:{s} EXISTS => -CHECKFAILED 1 cart:{s}
			` + refusal + `
			root: ONCE order-1 INCR seat:{s} => :1`,
		"token that matches its patterns": `
			carts=cart:*: RESOLVE cart:{s} cart:order-1 0 => *1 aborted
			root: ONCE cart:order-1 INCR seat:{s} => ` + replyAbortedToken,
	})
}

func TestAbortsOfSeveralUsersApplyToAll(t *testing.T) {
	runScriptsAsUsers(t, map[string]string{
		"aborts of several users": restrictedAbort + `
			b=b*: RESOLVE b{s} t 0 => ` + replyForeignToken + `
			b=b*: ONCE t INCR b{s} => ` + replyAbortedToken + `
			root: ONCE t INCR a{s} => ` + replyAbortedToken + `
			root: RESOLVE c{s} t 0 => *1 aborted
			root: ONCE t INCR c{s} => ` + replyAbortedToken + `
			d=d*: RESOLVE d{s} t 0 => *1 aborted
			d=d*: ONCE t INCR d{s} => ` + replyAbortedToken,
	})
}

func TestRestrictedUserAbortsWritesThatNameItsKeys(t *testing.T) {
	runScriptsAsUsers(t, map[string]string{
		"cancelled writes": restrictedAbort + `
			a=a*: ONCE t INCR a{s} => ` + replyAbortedToken + `
			a=b*: ONCE t INCR b{s} => ` + replyAbortedToken + `
			root: ONCE t INCR a{s} => ` + replyAbortedToken + `
			root: ONCE t PUBLISH b{s} 1 => ` + replyAbortedToken + `
			root: MULTI TOKEN b{s} t; INCR b{s}; INCR a1 => ` + replyAbortedToken + `
			root: MULTI TOKEN a{s} t; INCR b{s}; INCR b1; INCR b2 => ` + replyAbortedToken + `
			root: EVAL redis.call('TOKEN','a{s}','t');redis.call('INCR',KEYS[1]) 1 b{s} => ` + replyAbortedToken + `
			root: DBSIZE => :0
			` + restrictedAbort + `
			a=c*: RESOLVE c{s} t 0 => *1 aborted
			root: ONCE t INCR c{s} => ` + replyAbortedToken + `
			root: RESOLVE a{s} t 0 => *1 aborted
			root: ONCE t INCR b{s} => ` + replyAbortedToken,
		"abort after an expired record": `
			root: ONCE t INCR b{s} => :1
			root: advance 2h
			root: sweep
			root: advance 1m
			` + restrictedAbort + `
			root: RESOLVE b{s} t 7300 => *1 forgotten
			b=b*: RESOLVE b{s} t 7300 => ` + replyForeignToken,
	})
}

func TestRestrictedUserCannotUseTokenOfOtherKeysFirst(t *testing.T) {
	const firstUse = "a=a*: ONCE t INCRBY a{s} 7 => :7"
	longValue := strings.Repeat("v", 1<<20)
	runScriptsAsUsers(t, map[string]string{
		"each write runs once": firstUse + `
			root: RESOLVE b{s} t 0 => ` + replyTokenOutOfScope + `
			b=b*: RESOLVE b{s} t 0 => ` + replyForeignToken + `
			root: ONCE t INCR a{s} => ` + replyTokenMismatch + `
			b=b*: MULTI TOKEN b{s} t; INCR b1; INCR b2 => *3 +OK :1 :1
			` + firstUse + `
			root: ONCE t INCR c{s} => :1
			root: ONCE t INCR c{s} => :1
			root: ONCE t INCRBY a{s} 7 => :7
			root: MULTI TOKEN b{s} t; INCR b1; INCR b2 => *3 +OK :1 :1
			root: RESOLVE a{s} t 0 => *2 committed :7
			root: RESOLVE c{s} t 0 => *2 committed :1
			a=a*: RESOLVE a{s} t 0 => *2 committed :7
			b=b*: RESOLVE b{s} t 0 => *2 committed *3 +OK :1 :1`,
		"key of TOKEN": firstUse + `
			root: MULTI TOKEN a{s} t; INCR b{s}; INCR b1 => ` + replyTokenMismatch,
		"failed transaction": `
			a=a*: MULTI TOKEN a{s} t; CHECK a{s} EXISTS => -CHECKFAILED 1 a{s}
			a=a*: RESOLVE a{s} t 0 => *1 aborted
			root: RESOLVE b{s} t 0 => *1 aborted
			root: ONCE t INCR b{s} => ` + replyAbortedToken + `
			a=a*: MULTI TOKEN a{s} t; CHECK a{s} EXISTS => -CHECKFAILED 1 a{s}`,
		"longer retention": `
			a=a*: MULTI TOKEN a{s} t EX 86400; INCR a{s} => *2 +OK :1
			root: ONCE t INCR b{s} => :1
			root: advance 2h
			root: sweep
			root: advance 1m
			a=a*: MULTI TOKEN a{s} t EX 86400; INCR a{s} => *2 +OK :1
			root: advance 24h
			root: sweep
			root: advance 1m
			a=a*: MULTI TOKEN a{s} t EX 86400; INCR a{s} => *2 +OK :2`,
		"long reply": `
			a=a*: SET a{s} ` + longValue + `
			a=a*: MULTI TOKEN a{s} t; GET a{s}; GET a{s}; GET a{s}; INCR a2{s}
			root: MULTI TOKEN b{s} t; INCR b1; INCR b2 => *3 +OK :1 :1
			a=a*: MULTI TOKEN a{s} t; GET a{s}; GET a{s}; GET a{s}; INCR a2{s} => -ERR the write with this token has run, but its reply was dropped when another user's write used the token
			root: GET a2{s} => 1`,
	})
}
