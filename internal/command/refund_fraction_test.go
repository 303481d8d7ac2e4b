package command_test

import (
	"strings"
	"testing"
)

const counterValueReply = "-ERR a counter of ONEXPIRE must be a decimal number of at most 128 bytes, such as 12 or -0.5"

func TestRefundIsAddedToAFraction(t *testing.T) {
	for line, expected := range map[string][2]string{
		"INCRBYFLOAT {e}stock 0.5":                 {"14.5", "10.5"},
		"INCRBYFLOAT {e}stock -10.25 => -0.25":     {"3.75", "-0.25"},
		"SET {e}stock -4.000":                      {"0.000", "-4.000"},
		"SET {e}stock 0.10000000000000000000001":   {"4.10000000000000000000001", "0.10000000000000000000001"},
		"SET {e}stock 1" + strings.Repeat("0", 50): {"1" + strings.Repeat("0", 49) + "4", "1" + strings.Repeat("0", 50)},
		"SET {e}stock 1e999999999":                 {"1e999999999", "1e999999999"},
	} {
		script := holdScript + "\n" + line + "\n advance 6s \n sweep \n GET {e}stock => "
		newDatabase(t).runScript(script + expected[0])
		newFourthReleaseDatabase(t).runScript(script + expected[1])
	}
	newUnboundDatabase(t).runScript(holdScript + "\n INCRBYFLOAT {e}stock 0.5 \n advance 6s \n sweep \n GET {e}stock => 14.5")
}

func TestRefundThatCannotBeAddedIsRefused(t *testing.T) {
	const writes = "MSET {e}hold 1 {e}text abc {e}wallet 0.5 \n ONEXPIRE {e}hold {e}wallet 1 => +OK \n"
	newDatabase(t).runScript(writes + "ONEXPIRE {e}hold {e}text 1 => " + counterValueReply + "\n INCRBYFLOAT {e}wallet 1e200 => " + counterValueReply +
		"\n INCRBYFLOAT {e}other 1e200 \n EXPIRE {e}hold 0 \n GET {e}wallet => 1.5")
	newFourthReleaseDatabase(t).runScript(writes + "ONEXPIRE {e}hold {e}text 1 => +OK \n INCRBYFLOAT {e}wallet 1e200")
}

func TestStoreCommandsDoNotReplaceACounter(t *testing.T) {
	for _, line := range []string{"SINTERSTORE {e}stock {e}set", "ZUNIONSTORE {e}stock 1 {e}set", "ZRANGESTORE {e}stock {e}sorted 0 -1"} {
		script := holdScript + "\n MULTI SADD {e}set a; ZADD {e}sorted 1 a \n" + line
		newDatabase(t).runScript(script + " => " + counterValueReply + "\n advance 6s \n sweep \n GET {e}stock => 14")
		newFourthReleaseDatabase(t).runScript(script + " => :1")
	}
}

func TestBitOperationKeepsTheRefundsThatNameItsDestination(t *testing.T) {
	const script = holdScript + `
		MULTI SET {e}source 7; EXPIRE {e}stock 1; ONEXPIRE {e}stock {e}total 1
		BITOP OR {e}stock {e}source => :1
		advance 6s
		sweep
		MGET {e}stock {e}total => *2 `
	newDatabase(t).runScript(script + "11 0")
	newFourthReleaseDatabase(t).runScript(script + "7 0")
}
