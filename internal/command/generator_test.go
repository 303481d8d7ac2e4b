package command_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// sharedTemplates describe the commands that Redis also has. Lower-case words are placeholders.
var sharedTemplates = []string{
	"GET key", "MGET key key key", "STRLEN key", "EXISTS key key", "TYPE key",
	"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key",
	"SET key value", "SET key number", "SET key value setoption", "SET key number expiry",
	"SET key value setoption setoption", "SET key value setoption setoption setoption",
	"SETNX key value", "SETEX key seconds value", "PSETEX key milliseconds value", "GETSET key value", "GETDEL key",
	"GETEX key", "GETEX key expiry", "GETEX key PERSIST", "GETEX key setoption setoption",
	"MSET key value key value", "MSETNX key value key value",
	"MSETEX 2 key value key value setoption", "MSETEX 1 key value setoption setoption", "MSETEX number key value",
	"APPEND key value", "INCR key", "DECR key", "INCRBY key number", "DECRBY key number",
	"INCREX key", "INCREX key increxoption", "INCREX key BYINT number increxoption increxoption",
	"INCREX key increxoption increxoption increxoption", "INCREX key BYINT number LBOUND number UBOUND number SATURATE",
	"INCREX key ENX expiry", "DEL key key", "UNLINK key", "DELEX key", "DELEX key IFEQ value", "DELEX key IFNE value",
	"DELEX key value value", "EXPIRE key seconds", "EXPIRE key seconds condition", "PEXPIRE key milliseconds condition condition",
	"EXPIREAT key unixseconds condition", "PEXPIREAT key unixmilliseconds", "PERSIST key",
	"GETRANGE key number number", "GETRANGE key offset offset", "SETRANGE key offset value",
	"INCRBYFLOAT key float", "RENAME key key", "RENAMENX key key",
}

var placeholders = map[string][]string{
	"value":     {"a", "b", "empty", "0", "7", "-3", "007", "1.5", "9223372036854775807"},
	"number":    {"0", "1", "2", "5", "-1", "-4", "10", "9223372036854775807", "-9223372036854775808", "badnumber"},
	"badnumber": {"x", "empty", "+1", "-0", "01", "9223372036854775808", "-9223372036854775809", "99999999999999999999"},
	"offset":    {"0", "1", "2", "7", "30", "-1", "-2", "-25", "badnumber"},
	"float":     {"0", "1", "-2.0", "3e2", "0x10", "inf", "nan", "x", "empty"}, // exact in the long double of every platform
	"badtime":   {"0", "-1", "badnumber", "-9223372036854775808"},
	"expiry":    {"EX seconds", "PX milliseconds", "EXAT unixseconds", "PXAT unixmilliseconds"},
	"setoption": {"NX", "XX", "GET", "KEEPTTL", "PERSIST", "IFEQ value", "IFNE value", "expiry", "expiry"},
	"increxoption": {
		"BYINT number", "LBOUND number", "UBOUND number", "SATURATE", "ENX", "PERSIST", "expiry",
	},
	"condition":        {"NX", "XX", "GT", "LT", "XX", "GT", "LT", "value"},
	"seconds":          {"uniqueseconds", "uniqueseconds", "uniqueseconds", "badtime", "9223372036854775807"},
	"milliseconds":     {"uniquemilliseconds", "uniquemilliseconds", "uniquemilliseconds", "badtime", "9223372036854775807"},
	"unixseconds":      {"9000000000", "9000000001", "9100000000", "1", "badtime", "9223372036854775807"},
	"unixmilliseconds": {"9000000000000", "9000000000499", "9000000000500", "1", "badtime"},
}

// generator produces random commands from templates.
type generator struct {
	*rand.Rand
	keyCount int
	// hasSeveralSlots gives each key a slot of its own.
	hasSeveralSlots bool
	// lifetimes are the unused relative expiries. They are far apart, so that no comparison of two
	// deadlines depends on how fast the test runs.
	lifetimes []int
	// streamTime is the first part of the latest new stream ID.
	streamTime int
}

func newGenerator(seed uint64, keyCount int) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(seed, 0)), keyCount: keyCount}
}

func (g *generator) pickKey() string {
	if g.hasSeveralSlots {
		return fmt.Sprintf("t%d", g.IntN(g.keyCount))
	}
	return fmt.Sprintf("{t}%d", g.IntN(g.keyCount))
}

func (g *generator) pickLifetimeSeconds() int {
	if len(g.lifetimes) == 0 {
		g.lifetimes = g.Perm(10_000)
	}
	lifetime := g.lifetimes[0]
	g.lifetimes = g.lifetimes[1:]
	return (lifetime + 1) * 10_000
}

func (g *generator) expandTemplate(template string) (arguments [][]byte) {
	for word := range strings.FieldsSeq(template) {
		if choices, isPlaceholder := placeholders[word]; isPlaceholder {
			arguments = append(arguments, g.expandTemplate(choices[g.IntN(len(choices))])...)
			continue
		}
		if generate, isGenerated := memberGenerators[word]; isGenerated {
			arguments = append(arguments, generate(g)...)
			continue
		}
		switch word {
		case "key":
			word = g.pickKey()
		case "empty":
			word = ""
		case "uniqueseconds":
			word = strconv.Itoa(g.pickLifetimeSeconds())
		case "uniquemilliseconds":
			word = strconv.Itoa(g.pickLifetimeSeconds() * 1000)
		default:
			if g.IntN(20) == 0 {
				word = strings.ToLower(word)
			}
		}
		arguments = append(arguments, []byte(word))
	}
	return arguments
}

// generateCommand expands one of templates, and sometimes drops or adds a last argument.
func (g *generator) generateCommand(templates []string) [][]byte {
	arguments := g.expandTemplate(templates[g.IntN(len(templates))])
	switch g.IntN(40) {
	case 0:
		return slices.Clip(arguments[:max(1, len(arguments)-1)])
	case 1:
		return append(arguments, []byte(g.pickKey()))
	}
	return arguments
}

func (g *generator) generateTransaction(templates []string) (commands [][][]byte) {
	for range g.IntN(5) {
		commands = append(commands, g.generateCommand(templates))
	}
	return commands
}
