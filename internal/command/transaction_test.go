package command_test

import "testing"

func TestChecks(t *testing.T) {
	runScripts(t, map[string]string{
		"conditions on a missing key": `
			MULTI CHECK a ABSENT; CHECK a NE x; CHECK a GE 0; CHECK a LE 0 => *4 +OK +OK +OK +OK
			MULTI CHECK a EXISTS => -CHECKFAILED 0 a
			MULTI CHECK a EQ 0 => -CHECKFAILED 0 a
			MULTI CHECK a GE 1 => -CHECKFAILED 0 a
			MULTI CHECK a LE -1 => -CHECKFAILED 0 a`,
		"conditions on a value": `
			SET a 5
			MULTI CHECK a EXISTS; CHECK a EQ 5; CHECK a NE 6; CHECK a GE 5; CHECK a LE 5 => *5 +OK +OK +OK +OK +OK
			MULTI CHECK a ABSENT => -CHECKFAILED 0 a
			MULTI CHECK a NE 5 => -CHECKFAILED 0 a
			SET a text
			MULTI CHECK a GE 0 => -CHECKFAILED 0 a`,
		"checks see the state before the transaction": `
			MULTI SET a 1; CHECK a EXISTS => -CHECKFAILED 1 a
			MULTI SET a 1; CHECK a ABSENT => *2 +OK +OK`,
		"an error rolls back only a transaction with a check": `
			MULTI SET a x; INCR a; CHECK a ABSENT => -EXECABORT Transaction discarded because command 1 failed: ERR value is not an integer or out of range
			MULTI CHECK a ABSENT; SET a x; SET a y EX 0 => -EXECABORT Transaction discarded because command 2 failed: ERR invalid expire time in 'set' command
			DBSIZE => :0
			MULTI SET a x; INCR a => *2 +OK -ERR value is not an integer or out of range
			GET a => x`,
		"an expiry that a failed transaction saw is permanent": `
			MULTI SET {e}hold 1 PX 10; ONEXPIRE {e}hold {e}stock 2; SET {e}other 1 PX 10
			advance 11ms
			MULTI CHECK {e}other EXISTS => -CHECKFAILED 0 {e}other
			MULTI CHECK {e}stock GE 2; CHECK {e}hold ABSENT; DECRBY {e}stock 2; INCRBY {e}hold x => -EXECABORT Transaction discarded because command 3 failed: ERR value is not an integer or out of range
			advance -5ms
			MGET {e}hold {e}other {e}stock => *3 nil nil 2`,
		"misuse": `
			CHECK a EXISTS => -ERR CHECK without MULTI
			MULTI CHECK a GE x; SET a 1 => -ERR value is not an integer or out of range
			MULTI CHECK a EQ; SET a 1 => -ERR syntax error, expected CHECK key EXISTS|ABSENT|EQ value|NE value|GE n|LE n
			MULTI DBSIZE => -ERR DBSIZE is not allowed inside MULTI
			DBSIZE => :0`,
	})
}

func TestWatch(t *testing.T) {
	runScripts(t, map[string]string{
		"absent, set, deleted": `
			WATCH a
			SET a 1
			DEL a
			MULTI GET a => *-1`,
		"the same value again": `
			SET a 1
			WATCH a
			SET a 1
			MULTI GET a => *-1`,
		"an increment that is undone": `
			SET a 1
			WATCH a
			INCR a
			DECR a
			MULTI GET a => *-1`,
		"a later WATCH does not restore an earlier one": `
			WATCH a
			SET a 1
			DEL a
			WATCH a
			MULTI GET a => *-1`,
		"commands without an effect": `
			WATCH a
			WATCH a
			DEL a => :0
			SET a 1 XX => nil
			MULTI SET a 1 => *1 +OK
			TTL a => :-1`,
		"the marker of an absent key is invisible": `
			WATCH a
			EXISTS a => :0
			TTL a => :-2
			DBSIZE => :0
			SCAN 0 => *2 0 *0
			INCR a => :1
			TTL a => :-1`,
		"expiry and refunds are modifications": `
			MULTI SET {e}hold 1 PX 10; ONEXPIRE {e}hold {e}stock 1
			WATCH {e}stock
			advance 11ms
			sweep
			MULTI PING => *-1
			SET a 1 PX 10
			WATCH a
			advance 11ms
			MULTI PING => *-1`,
		"the marker of an absent key expires": `
			WATCH a
			advance 61m
			MULTI PING => *-1`,
		"a watched key may be in another slot": `
			WATCH a
			MULTI SET b 1 => *1 +OK`,
	})
}
