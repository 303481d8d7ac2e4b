package command_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// unorderedCommands reply in an order that Redis does not define.
var unorderedCommands = strings.Fields("HGETALL HKEYS HVALS HRANDFIELD HSCAN SMEMBERS SUNION SINTER SDIFF SPOP SRANDMEMBER SSCAN ZRANDMEMBER ZSCAN")

// randomCommands select another member than in Redis, unless their count is 0 or covers all members.
var randomCommands = strings.Fields("spop srandmember hrandfield zrandmember")

var listingsByType = map[string]string{
	"+zset": "ZRANGE %s 0 -1 WITHSCORES", "+hash": "HGETALL %s", "+set": "SMEMBERS %s", "+list": "LRANGE %s 0 -1", "+string": "GET %s", "+none": "EXISTS %s",
}

// protocolComparison sends the same commands to Redis and to a database, and compares the bytes that a client gets.
type protocolComparison struct {
	redis    *redisClient
	database *database
	protocol resp.Protocol
}

// startProtocolComparison empties Redis, and selects a protocol by seed.
func startProtocolComparison(t *testing.T, redis *redisClient, seed uint64) protocolComparison {
	redis.t = t
	both := protocolComparison{redis, newDatabase(t), []resp.Protocol{resp.RESP2, resp.RESP3}[seed%2]}
	redis.runLine("RESET")
	redis.runLine("FLUSHALL")
	redis.runLine(fmt.Sprint("HELLO ", 2+seed%2))
	return both
}

// sortElements also normalizes numbers, since ZSCAN of a large sorted set has 17 digits in Redis.
func sortElements(reply string) []string {
	elements := strings.Split(formatReply(reply), " ")
	for index, element := range elements {
		if number, err := strconv.ParseFloat(element, 64); err == nil && strings.ContainsAny(element, ".e") {
			elements[index] = fmt.Sprint(number)
		}
	}
	slices.Sort(elements)
	return elements
}

func (c protocolComparison) requireEqual(arguments [][]byte, typedReply, expected string) {
	actual := string(c.protocol.AppendReply(nil, []byte(typedReply)))
	isUnordered := slices.Contains(unorderedCommands, strings.ToUpper(string(arguments[0])))
	if actual != expected && (!isUnordered || !slices.Equal(sortElements(actual), sortElements(expected))) {
		c.database.t.Fatalf("%.300s: reply %.300q, expected %.300q", fmt.Sprintf("%.20q", arguments), actual, expected)
	}
}

func (c protocolComparison) compareCommand(arguments [][]byte) {
	if len(arguments) == 2 && registry.FindKeyword(arguments[0], randomCommands) >= 0 {
		return
	}
	c.requireEqual(arguments, c.database.runCommand(arguments), c.runWithoutBlocking(arguments))
}

// runWithoutBlocking runs a command in Redis, and a blocking one inside MULTI.
func (c protocolComparison) runWithoutBlocking(arguments [][]byte) string {
	if spec, err := command.FindSpec(arguments); err != nil || spec.Blocking == nil {
		return c.redis.runCommand(arguments)
	}
	c.redis.runLine("MULTI")
	c.redis.runCommand(arguments)
	return strings.TrimPrefix(c.redis.runLine("EXEC"), "*1\r\n")
}

// compareWatchedCommand also compares whether the command invalidates a WATCH of key.
func (c protocolComparison) compareWatchedCommand(key string, arguments [][]byte) {
	if len(arguments) > 3 && registry.IsKeyword(arguments[3], "fail") { // Redis keeps the WATCH if a failed BITFIELD extends the value.
		return
	}
	if command.Lookup(arguments[0]).Blocking != nil { // Its EXEC would end the WATCH.
		return
	}
	c.redis.runLine("WATCH " + key)
	c.database.watchKey([]byte(key))
	c.compareCommand(arguments)
	c.redis.runLine("MULTI")
	c.requireEqual(append(commandtest.SplitArguments("EXEC after WATCH "+key+" and"), arguments...), c.database.runTransaction(nil), c.redis.runLine("EXEC"))
}

func (c protocolComparison) compareContents(key string) {
	c.compareCommand(commandtest.SplitArguments(fmt.Sprintf(listingsByType[c.database.runLine("TYPE "+key)], key)))
}

func (c protocolComparison) compareSequence(random *generator, templates []string) {
	for range 1000 {
		switch random.IntN(12) {
		case 0:
			c.compareCommand(random.generateCommand(mixedTemplates))
		case 1:
			c.compareContents(random.pickKey())
		case 2:
			c.compareWatchedCommand(random.pickKey(), random.generateCommand(templates))
		default:
			c.compareCommand(random.generateCommand(templates))
		}
	}
}

// requireEqualReplay executes the history as a replica does that discards the replies.
func requireEqualReplay(t *testing.T, original *database) {
	replayed := commandtest.NewState()
	for _, executed := range original.history {
		_, _, err := command.Execute(replayed, executed.position, executed.keys, executed.payload, false)
		testutil.RequireNoError(t, err)
	}
	requireEqualStates(t, replayed, original.state)
}

func TestCollectionRepliesMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	redis := startRedis(t)
	for family, templates := range templatesByFamily {
		for seed := range (*differentialSeeds + 1) / 2 {
			t.Run(fmt.Sprintf("%s/seed=%d", family, seed), func(t *testing.T) {
				both := startProtocolComparison(t, redis, seed)
				both.compareSequence(newGenerator(seed, 4), templates)
				requireEqualReplay(t, both.database)
			})
		}
	}
}
