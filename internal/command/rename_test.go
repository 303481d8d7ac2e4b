package command_test

import (
	"strings"
	"testing"
)

func TestRename(t *testing.T) {
	const createHold = "MULTI SET {e}stock 10; SET {e}hold buyer PX 5000; ONEXPIRE {e}hold {e}stock 4"
	const sourceError = "-ERR the source key is a counter of ONEXPIRE, and its refunds would not follow it"
	runScripts(t, map[string]string{
		"a hold keeps its deadline and refunds once": createHold + `
			advance 1s
			RENAME {e}hold {e}moved => +OK
			MULTI MGET {e}hold {e}moved {e}stock; PTTL {e}moved => *2 *3 nil buyer 10 :4000
			SET {e}hold other PX 1000
			advance 5s
			sweep
			DBSIZE => :1
			GET {e}stock => 14`,
		"a new refund of the source leaves the moved refund unchanged": createHold + `
			MULTI RENAME {e}hold {e}moved; SET {e}hold other; ONEXPIRE {e}hold {e}stock 1; EXPIRE {e}moved 0
			GET {e}stock => 14`,
		"an immediate expiry finds the moved refund": createHold + `
			MULTI RENAME {e}hold {e}moved; EXPIRE {e}moved 0 => *2 +OK :1
			GET {e}stock => 14`,
		"a provisional deadline is settled at the destination": "above 1h\n" + createHold + `
			RENAME {e}hold {e}moved
			above 0s
			settle
			PTTL {e}moved => :5000
			advance 6s
			sweep
			GET {e}stock => 14`,
		"an overwritten hold does not refund": createHold + `
			SET {e}sold buyer
			RENAMENX {e}sold {e}hold => :0
			RENAME {e}sold {e}hold
			advance 6s
			sweep
			MGET {e}hold {e}stock => *2 buyer 10`,
		"an expired destination refunds first": createHold + `
			SET {e}other second
			advance 6s
			RENAMENX {e}other {e}hold => :1
			MGET {e}hold {e}stock => *2 second 14`,
		"an expired source refunds and is absent": createHold + `
			advance 6s
			RENAME {e}hold {e}moved => -ERR no such key
			MGET {e}moved {e}stock => *2 nil 14`,
		"a counter is neither source nor destination": createHold + `
			RENAME {e}stock {e}moved => ` + sourceError + `
			RENAMENX {e}stock {e}moved => ` + sourceError + `
			RENAME {e}stock {e}stock => +OK
			SET {e}next 50
			RENAME {e}next {e}stock => -ERR the destination key is a counter of ONEXPIRE; use SET to keep its refunds, or DEL it first to cancel them
			EXPIRE {e}hold 0
			MGET {e}stock {e}moved {e}next => *3 14 nil 50`,
		"a deleted counter can be replaced": createHold + `
			MULTI SET {e}next 50; DEL {e}stock; RENAME {e}next {e}stock; EXPIRE {e}hold 0 => *4 +OK :1 +OK :1
			GET {e}stock => 50`,
		"a token applies it once": `
			SET {e}a first
			ONCE t RENAME {e}a {e}b => +OK
			SET {e}a second
			ONCE t RENAME {e}a {e}b => +OK
			MGET {e}a {e}b => *2 second first`,
		"the keys may be in different slots": `
			SET a 1
			RENAME a b => +OK
			MULTI RENAMENX b a => *1 :1`,
		"a transaction copies a bounded number of bytes": "SETRANGE {e}a 1048575 x\nMULTI " + strings.Repeat("RENAME {e}a {e}b; RENAME {e}b {e}a;", 4) +
			"RENAME {e}a {e}b => " + copyError + "\nSTRLEN {e}a => :1048576",
	})
}
