package command_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var differentialSeeds = flag.Uint64("differential-seeds", 20, "number of random sequences to compare with Redis")

// redisClient exchanges raw RESP2 with a Redis server.
type redisClient struct {
	t          *testing.T
	connection net.Conn
	reader     *bufio.Reader
}

func startRedis(t *testing.T) *redisClient {
	connection := testutil.StartRedis(t)
	return &redisClient{t: t, connection: connection, reader: bufio.NewReader(connection)}
}

func (c *redisClient) runCommand(arguments [][]byte) string {
	request := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
	}
	_, err := c.connection.Write(request)
	testutil.RequireNoError(c.t, err)
	return c.readReply()
}

func (c *redisClient) runLine(line string) string {
	return c.runCommand(commandtest.SplitArguments(line))
}

func (c *redisClient) readReply() string {
	reply, err := c.reader.ReadString('\n')
	testutil.RequireNoError(c.t, err)
	length, _ := strconv.Atoi(strings.TrimSpace(reply[1:]))
	if reply[0] == '$' && length >= 0 {
		content := make([]byte, length+2)
		_, err = io.ReadFull(c.reader, content)
		testutil.RequireNoError(c.t, err)
		return reply + string(content)
	}
	if reply[0] == '%' {
		length *= 2
	}
	for index := 0; strings.ContainsAny(reply[:1], "*~%") && index < length; index++ {
		reply += c.readReply()
	}
	return reply
}

// getTolerance returns how far an integer in the reply may differ because the clocks were read at
// different instants.
func getTolerance(commands ...[][]byte) (tolerance int64) {
	for _, arguments := range commands {
		switch strings.ToUpper(string(arguments[0])) {
		case "TTL", "EXPIRETIME":
			tolerance = max(tolerance, 60)
		case "PTTL", "PEXPIRETIME":
			tolerance = 60_000
		}
	}
	return tolerance
}

func areRepliesEqual(actual, expected string, tolerance int64) bool {
	return slices.EqualFunc(strings.Split(actual, "\r\n"), strings.Split(expected, "\r\n"), func(left, right string) bool {
		var leftValue, rightValue int64
		_, err := fmt.Sscanf(left+" "+right, ":%d :%d", &leftValue, &rightValue)
		isRelativeTime := err == nil && min(leftValue, rightValue) > 1000 && rightValue < 9_000_000_000_000
		return left == right || isRelativeTime && max(leftValue-rightValue, rightValue-leftValue) <= tolerance
	})
}

// comparison sends the same commands to Redis and to a database.
type comparison struct {
	redis    *redisClient
	database *database
	log      []string
}

func (c *comparison) requireEqual(request any, actual, expected string, tolerance int64) {
	c.log = append(c.log, fmt.Sprintf("%q => %q", request, expected))
	if !areRepliesEqual(actual, expected, tolerance) {
		c.database.t.Fatalf("%s\nbut Onetrip replied %q", strings.Join(c.log[max(0, len(c.log)-15):], "\n"), actual)
	}
}

func (c *comparison) compareCommand(arguments [][]byte) {
	c.requireEqual(arguments, c.database.runCommand(arguments), c.redis.runCommand(arguments), getTolerance(arguments))
}

func (c *comparison) compareTransaction(commands [][][]byte) {
	c.redis.runLine("MULTI")
	isDiscarded := false
	for _, arguments := range commands {
		actual := "+QUEUED\r\n"
		if err := command.CheckQueued(arguments); err != nil {
			actual, isDiscarded = "-"+err.Error()+"\r\n", true
		}
		c.requireEqual(arguments, actual, c.redis.runCommand(arguments), 0)
	}
	if expected := c.redis.runLine("EXEC"); isDiscarded {
		c.database.watches = nil
	} else {
		c.requireEqual("EXEC", c.database.runTransaction(commands), expected, getTolerance(commands...))
	}
}

func TestRepliesMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	redis := startRedis(t)
	queuedTemplates := append([]string{"PING", "ECHO value", "UNWATCH", "ROLE", "WAIT number number", "NOSUCHCOMMAND value"}, sharedTemplates...)
	for seed := range *differentialSeeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			redis.t = t
			redis.runLine("UNWATCH")
			redis.runLine("FLUSHALL")
			random, both := newGenerator(seed, 4), comparison{redis: redis, database: newDatabase(t)}
			for range 1000 {
				both.database.now = order.Timestamp(time.Now().UnixNano())
				switch random.IntN(10) {
				case 0:
					key := random.pickKey()
					both.log = append(both.log, "WATCH "+key+" => "+formatReply(redis.runLine("WATCH "+key)))
					both.database.watchKey([]byte(key))
				case 1, 2:
					both.compareTransaction(random.generateTransaction(queuedTemplates))
				default:
					both.compareCommand(random.generateCommand(sharedTemplates))
				}
			}
			both.compareCommand(commandtest.SplitArguments("MGET {t}0 {t}1 {t}2 {t}3"))
			both.compareCommand(commandtest.SplitArguments("DBSIZE"))
		})
	}
}

func TestTableMatchesRedis(t *testing.T) {
	firstKeysByName := map[string]int{
		"zunionstore": 1, "zinterstore": 1, "zdiffstore": 1, "msetex": 2, "zunion": 2, "zinter": 2, "zdiff": 2,
		"zintercard": 2, "sintercard": 2, "zmpop": 2, "lmpop": 2, "bzmpop": 3, "blmpop": 3,
	}
	redis := startRedis(t)
	for _, spec := range command.ListSpecs() {
		reply := formatReply(redis.runLine("COMMAND INFO " + spec.Name))
		if reply == "*1 nil" || spec.Traits&registry.TraitScript != 0 || spec.Class == registry.ClassCall {
			continue
		}
		flags := strings.Join(append([]string{""}, spec.Flags...), " +")
		prefix := fmt.Sprintf("*1 *10 %s :%d *%d%s :%d :%d :%d ", spec.Name, spec.Arity, len(spec.Flags), flags, spec.FirstKey, spec.LastKey, spec.KeyStep)
		if spec.Name == "xgroup" || spec.Name == "xinfo" || spec.Name == "memory" { // Redis has flags and keys only for their subcommands.
			prefix = fmt.Sprintf("*1 *10 %s :%d ", spec.Name, spec.Arity)
		} else if spec.FindKeys != nil && spec.FirstKey > 0 { // The table has a fixed first key instead of the flag.
			prefix = fmt.Sprintf("*1 *10 %s :%d *%d%s +movablekeys ", spec.Name, spec.Arity, len(spec.Flags)+1, flags)
			if index := firstKeysByName[spec.Name]; spec.KeyRange != (registry.KeyRange{FirstKey: index, LastKey: index, KeyStep: 1}) {
				t.Errorf("%s has the keys %+v, expected only argument %d", spec.Name, spec.KeyRange, index)
			}
		}
		if !strings.HasPrefix(reply, prefix) {
			t.Errorf("the table has %q, Redis has %.120q", prefix, reply)
		}
	}
}

func TestScanPatternsMatchRedis(t *testing.T) {
	redis, database, random := startRedis(t), newDatabase(t), newGenerator(1, 1)
	generateText := func(alphabet string) string {
		text := make([]byte, 1+random.IntN(5))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	for range 100 {
		line := "SET " + generateText(`abc-]^\*`) + " 1"
		redis.runLine(line)
		database.runLine(line)
	}
	for range 3000 {
		line := "SCAN 0 COUNT 1000 MATCH " + generateText(`abc**?[[]^-\`)
		if actual, expected := database.runLine(line), formatReply(redis.runLine(line)); !slices.Equal(sortWords(actual), sortWords(expected)) {
			t.Fatalf("%s: reply %s, expected %s", line, actual, expected)
		}
	}
}
