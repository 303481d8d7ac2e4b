package command_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// streamTemplates have no automatic ID, and only idle times that are multiples of 1,000 s.
var streamTemplates = slices.Concat(slices.Repeat([]string{
	"XADD key newid entryfields", "XADD key newid entryfields", "XADD key newid entryfields", "XGROUP CREATE key group groupid",
	"XREADGROUP GROUP group consumer COUNT smallcount STREAMS key >",
}, 4), []string{
	"XADD key anyid entryfields", "XADD key addtrim newid entryfields", "XADD key addtrim addtrim newid entryfields", "XLEN key",
	"XRANGE key idbound idbound", "XRANGE key idbound + COUNT index", "XREVRANGE key idbound idbound", "XREVRANGE key idbound - COUNT index",
	"XDEL key anyid", "XDEL key anyid anyid", "XDELEX key countedids", "XDELEX key policy countedids", "XDELEX key countedids policy policy",
	"XACKDEL key group countedids", "XACKDEL key group policy countedids", "XTRIM key threshold", "XTRIM key threshold policy", "XTRIM key addtrim addtrim",
	"XSETID key anyid", "XSETID key newid setidoption", "XSETID key anyid setidoption setidoption",
	"XREAD STREAMS key readid", "XREAD readoption STREAMS key key readid readid", "XREAD readoption readoption STREAMS key readid",
	"XREADGROUP GROUP group consumer STREAMS key readid", "XREADGROUP GROUP group consumer readoption STREAMS key 0",
	"XREADGROUP GROUP group consumer readoption STREAMS {t}0 {t}1 > readid", "XREADGROUP readoption readoption STREAMS key >",
	"XGROUP CREATE key group groupid groupoption", "XGROUP CREATE key group groupid groupoption groupoption", "XGROUP SETID key group groupid",
	"XGROUP SETID key group groupid groupoption", "XGROUP groupremoval", "XGROUP CREATECONSUMER key group consumer", "XGROUP other key",
	"XACK key group anyid", "XACK key group anyid anyid anyid", "XPENDING key group", "XPENDING key group idbound idbound index",
	"XPENDING key group - + index consumer", "XPENDING key group IDLE idletime - + 100", "XPENDING key group IDLE idletime idbound + index consumer",
	"XCLAIM key group consumer idletime anyid anyid", "XCLAIM key group consumer idletime recentid recentid claimoption",
	"XCLAIM key group consumer 0 recentid recentid claimoption claimoption", "XAUTOCLAIM key group consumer idletime idbound",
	"XAUTOCLAIM key group consumer idletime - COUNT index", "XAUTOCLAIM key group consumer idletime idbound COUNT smallcount JUSTID",
	"XINFO STREAM key", "XINFO STREAM key FULL", "XINFO STREAM key FULL COUNT index", "XINFO GROUPS key", "XINFO CONSUMERS key group",
	"EVAL streamscript 1 key", "keycommand",
})

func init() {
	maps.Copy(placeholders, map[string][]string{
		"group":        {"g1", "g1", "g1", "g2", "empty"},
		"consumer":     {"c1", "c2", "c3", "empty", strings.Repeat("c", 400)},
		"entryfields":  {"seat 1", "seat onemember", "empty empty", "a 1 a 2 onemember value"},
		"smallcount":   {"1", "2", "3", "9"},
		"anyid":        append(slices.Repeat([]string{"recentid"}, 12), "0", "oddid"),
		"oddid":        {"0-0", "0-1", "0-*", "-", "+", "x", "empty", "1-", "-1", "1-2-3", "+7", "007-01", "1--1", "18446744073709551616", "$", ">"},
		"idbound":      {"-", "+", "anyid", "anyid", "excludedid", "oddidbound"},
		"oddidbound":   {"(", "(-", "(+", "(0", "(0-0", "(18446744073709551615-18446744073709551615", "18446744073709551615"},
		"readid":       {"anyid", "anyid", "0", "0", "$", "+", ">", "18446744073709551615-5"},
		"groupid":      {"0", "0", "$", "anyid"},
		"countedids":   {"IDS 1 anyid", "IDS 2 anyid anyid", "IDS 3 recentid recentid recentid", "IDS index anyid"},
		"policy":       {"KEEPREF", "DELREF", "DELREF", "ACKED", "ACKED", "x"},
		"threshold":    {"MAXLEN 20", "MAXLEN = 12", "MAXLEN index", "MINID anyid", "MINID = anyid"},
		"addtrim":      {"threshold", "threshold", "policy", "NOMKSTREAM", "LIMIT index", "MAXLEN ~ 5000"},
		"setidoption":  {"ENTRIESADDED smallindex", "ENTRIESADDED 1000", "MAXDELETEDID anyid", "x"},
		"readoption":   {"COUNT index", "COUNT smallcount", "BLOCK smallindex", "BLOCK x", "NOACK", "GROUP g1 c1"},
		"groupoption":  {"MKSTREAM", "MKSTREAM", "ENTRIESREAD smallindex", "x"},
		"groupremoval": {"DESTROY key group", "DELCONSUMER key group consumer"},
		"idletime":     {"0", "0", "0", "-5", "2000000", "2000000", "x"},
		"claimoption":  {"FORCE", "FORCE", "JUSTID", "IDLE 3000000", "IDLE -1", "IDLE x", "TIME -1", "TIME 1000000000000", "RETRYCOUNT smallindex", "LASTID anyid", "x"},
		"keycommand":   {"TYPE key", "TYPE key", "EXISTS key", "LLEN key", "GET key", "RENAMENX key key", "SETNX key 1", "DELEX key IFEQ 1", "DEL key"},
		"streamscript": {
			"return(redis.call('xread','streams',KEYS[1],0))", "redis.setresp(3)return(redis.call('xread','streams',KEYS[1],0))",
		},
	})
	maps.Copy(memberGenerators, map[string]func(*generator) [][]byte{
		"newid": func(g *generator) [][]byte {
			g.streamTime += g.IntN(2)
			return [][]byte{fmt.Appendf(nil, "%d%s", g.streamTime, []string{"", "-*", "-*", "-*", "-300"}[g.IntN(5)])}
		},
		"recentid":   func(g *generator) [][]byte { return [][]byte{g.appendRecentID(nil)} },
		"excludedid": func(g *generator) [][]byte { return [][]byte{g.appendRecentID([]byte("("))} },
	})
}

func (g *generator) appendRecentID(buffer []byte) []byte {
	return fmt.Appendf(buffer, "%d%s", max(g.streamTime+1-g.IntN(20), 0), []string{"", "", "-0", "-1"}[g.IntN(4)])
}

var (
	// variableInfoField matches the fields of XINFO that depend on the clock or on the storage format.
	variableInfoField = regexp.MustCompile(`(radix-tree-\w+|idmp-\w+|idle|inactive)\r\n:\d+`)
	recentUnixTime    = regexp.MustCompile(`:(1[1-9]|[2-9]\d)\d{11}\r`)
	// pendingIdleTime matches the last six digits of an idle time of XPENDING.
	pendingIdleTime = regexp.MustCompile(`(:\d*?)\d{1,6}(\r\n:)`)
)

func normalizeStreamReply(name []byte, reply string) string {
	if registry.IsKeyword(name, "xpending") {
		return pendingIdleTime.ReplaceAllString(reply, "$1$2")
	}
	return recentUnixTime.ReplaceAllString(variableInfoField.ReplaceAllString(reply, "$1"), ":now\r")
}

func (c protocolComparison) compareStreamCommand(arguments [][]byte, previous [][]byte) {
	c.database.now = order.Timestamp(time.Now().UnixNano())
	reply := string(c.protocol.AppendReply(nil, []byte(c.database.runCommand(arguments))))
	actual, expected := normalizeStreamReply(arguments[0], reply), normalizeStreamReply(arguments[0], c.runWithoutBlocking(arguments))
	if actual != expected {
		offset := 0
		for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
			offset++
		}
		offset = max(offset-100, 0)
		c.database.t.Fatalf("%.50q after %.50q: from byte %d the reply is\n%.300q, expected\n%.300q", arguments, previous, offset, actual[offset:], expected[offset:])
	}
}

func TestStreamRepliesMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	redis := startRedis(t)
	for seed := range (*differentialSeeds + 4) / 5 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			both, random := startProtocolComparison(t, redis, seed), newGenerator(seed, 2)
			for range 1000 {
				arguments := random.generateCommand(streamTemplates)
				both.compareStreamCommand(arguments, nil)
				for _, key := range []string{"{t}0", "{t}1"} {
					both.compareStreamCommand(commandtest.SplitArguments("XINFO STREAM "+key+" FULL COUNT 0"), arguments)
				}
				both.database.verifyPages()
			}
			requireEqualReplay(t, both.database)
		})
	}
}
