package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// followProcess is a running 'onetrip import --follow'.
type followProcess struct {
	*exec.Cmd
	t          *testing.T
	outputPath string
}

func (c *testCluster) startFollowing(sourceAddress string, arguments ...string) *followProcess {
	p := &followProcess{t: c.t, outputPath: filepath.Join(c.t.TempDir(), "output")}
	output, err := os.Create(p.outputPath)
	testutil.RequireNoError(c.t, err)
	arguments = append(arguments, "import", "--follow", "--from-redis", sourceAddress, "--address", c.getOptions(0).Client.Address)
	p.Cmd = exec.CommandContext(c.t.Context(), c.executable, arguments...)
	p.Env, p.Stdout, p.Stderr = append(p.Environ(), "REDISCLI_AUTH="+redisPassword), output, output
	testutil.RequireNoError(c.t, p.Start())
	testutil.RequireNoError(c.t, output.Close())
	return p
}

func (p *followProcess) readOutput() string {
	output, err := os.ReadFile(p.outputPath)
	testutil.RequireNoError(p.t, err)
	return "\n" + string(output)
}

func (p *followProcess) waitForOutput(expected string) *followProcess {
	p.t.Helper()
	waitUntil(p.t, func() error {
		output := p.readOutput()
		if strings.Contains(output, expected) {
			return nil
		}
		if strings.Contains(output, "\nonetrip: ") {
			p.t.Fatalf("the import has failed before it printed %q:%s", expected, output)
		}
		return fmt.Errorf("%q is missing from:%s", expected, output)
	})
	return p
}

func (p *followProcess) waitUntilFollowing() *followProcess {
	p.t.Helper()
	return p.waitForOutput("\nfollowing ")
}

func (p *followProcess) sendSignal(signal syscall.Signal) {
	testutil.RequireNoError(p.t, p.Process.Signal(signal))
}

// waitForExit returns the output. The status of a killed process is -1.
func (p *followProcess) waitForExit(expectedStatus int) string {
	p.t.Helper()
	defer time.AfterFunc(waitTimeout, func() { _ = p.Process.Signal(syscall.SIGQUIT) }).Stop()
	if err := p.Wait(); p.ProcessState.ExitCode() != expectedStatus {
		p.t.Fatalf("the import ended with %v, expected status %d:%s", err, expectedStatus, p.readOutput())
	}
	return p.readOutput()
}

func (p *followProcess) killProcess() {
	p.sendSignal(syscall.SIGKILL)
	p.waitForExit(-1)
}

func (p *followProcess) runCutover() string {
	p.t.Helper()
	p.sendSignal(syscall.SIGINT)
	return p.waitForExit(0)
}

const transferScript = `
local amount = redis.call('INCR', KEYS[1])
redis.call('RPUSH', KEYS[2], amount)
redis.call('LTRIM', KEYS[2], -200, -1)
return redis.call('SET', KEYS[3], amount, 'PX', 3600000)`

const acknowledgeScript = `
for _, pending in ipairs(redis.call('XPENDING', KEYS[1], 'group', '-', '+', 1)) do
  if ARGV[1] % 2 == 0 then redis.call('XACK', KEYS[1], 'group', pending[1]) else redis.call('XDEL', KEYS[1], pending[1]) end
end
return 1`

// queueRandomWrites queues one operation on the keys with one of two tags. Most differ if they are repeated, omitted or reordered.
// Redis does not replicate the delivery counts of a read of pending entries, nor a consumer that XAUTOCLAIM creates, so none does that.
func queueRandomWrites(ctx context.Context, pipeline redis.Pipeliner, random *rand.Rand, tag, otherTag string) {
	member, number := fmt.Sprint("m", random.IntN(300)), random.IntN(1000)
	seat, stream := tag+"seat:"+member, tag+"stream"
	operations := [][][]any{
		{{"INCRBY", tag + "counter", number}},
		{{"INCRBYFLOAT", tag + "float", 0.25}},
		{{"APPEND", tag + "text:" + member, number}},
		{{"SETRANGE", tag + "text:" + member, number % 20, "x"}},
		{{"SETBIT", tag + "bits", number, number % 2}},
		{{"SET", seat, "held", "NX", "PX", 20 + number/4}},
		{{"PERSIST", seat}},
		{{"PEXPIRE", seat, 3_600_000 + number, "GT"}},
		{{"GETEX", seat, "EX", 3600}},
		{{"GETDEL", seat}},
		{{"UNLINK", seat, tag + "text:" + member}},
		{{"SET", tag + "draft", member, "EX", 3600}, {"RENAME", tag + "draft", otherTag + "final"}},
		{{"MSET", tag + "pair", number, otherTag + "pair", number}},
		{{"LPUSH", tag + "list", member, number}},
		{{"LMOVE", tag + "list", otherTag + "list", "LEFT", "RIGHT"}},
		{{"HINCRBY", tag + "hash", member, number}},
		{{"HINCRBYFLOAT", tag + "hash", "float", 0.5}},
		{{"HDEL", tag + "hash", member}},
		{{"SADD", tag + "set", member, number}},
		{{"SPOP", tag + "set", 2}},
		{{"ZINCRBY", tag + "zset", number, member}},
		{{"ZPOPMIN", tag + "zset"}},
		{{"XADD", stream, "MAXLEN", "~", 50, "*", "seat", member}},
		{{"XADD", stream, "MAXLEN", "~", 20, "LIMIT", 5, "*", "LIMIT", member}, {"XTRIM", stream, "LIMIT", 100, "MAXLEN", "~", number % 50}},
		{{"XGROUP", "CREATE", stream, "group", 0, "MKSTREAM"}},
		{{"XREADGROUP", "GROUP", "group", fmt.Sprint("worker", number%3), "COUNT", 2, "STREAMS", stream, ">"}},
		{{"XGROUP", "CREATECONSUMER", stream, "group", "claimer"}, {"XAUTOCLAIM", stream, "group", "claimer", 0, 0, "COUNT", 1}},
		{{"XREADGROUP", "GROUP", "group", "reader", "NOACK", "COUNT", 1, "STREAMS", stream, ">"}, {"XGROUP", "DELCONSUMER", stream, "group", "worker0"}},
		{{"XTRIM", stream, "MAXLEN", 10 + number%10}},
		{{"EVAL", acknowledgeScript, 1, stream, number}},
		{{"SETEX", seat, 3600, "sold"}, {"GETSET", tag + "previous", number}, {"DELEX", seat, "IFEQ", "held"}},
		{{"MSETEX", 2, tag + "first", number, otherTag + "second", number, "EX", 3600}},
		{{"INCREX", tag + "limit", "BYINT", number, "EX", 3600}},
		{{"BITOP", "XOR", tag + "bits", tag + "bits", otherTag + "text:" + member}, {"BITFIELD", tag + "bits", "INCRBY", "u8", 8, number}},
		{{"BLPOP", tag + "list", 1}, {"LMPOP", 1, otherTag + "list", "RIGHT", "COUNT", 2}, {"LINSERT", tag + "list", "BEFORE", member, number}},
		{{"SMOVE", tag + "set", otherTag + "set", member}, {"SUNIONSTORE", tag + "union", tag + "set", otherTag + "set"}},
		{{"ZUNIONSTORE", tag + "ranking", 2, tag + "zset", otherTag + "zset"}, {"ZMPOP", 1, tag + "ranking", "MAX"}, {"ZREMRANGEBYSCORE", tag + "zset", 0, 100}},
		{{"PUBLISH", tag + "channel", member}},
		{{"EVAL", transferScript, 3, tag + "sequence", otherTag + "history", tag + "last"}},
		{{"DECRBY", tag + "account", number}, {"INCRBY", otherTag + "account", number}},
	}
	for _, arguments := range operations[random.IntN(len(operations))] {
		pipeline.Do(ctx, arguments...)
	}
}

const writtenTagCount = 12

// startWriters writes until stopWriters. A transaction spans slots unless client is a cluster's.
func startWriters(t *testing.T, client redis.UniversalClient) (waitForWrites, stopWriters func()) {
	var writers sync.WaitGroup
	var transactionCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	_, isCluster := client.(*redis.ClusterClient)
	for seed := range uint64(2) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				pipeline, tag := client.TxPipeline(), fmt.Sprintf("{%d}", random.IntN(writtenTagCount))
				for range 1 + random.IntN(3) {
					otherTag := fmt.Sprintf("{%d}", random.IntN(writtenTagCount))
					if isCluster {
						otherTag = tag
					}
					queueRandomWrites(t.Context(), pipeline, random, tag, otherTag)
				}
				if _, err := pipeline.Exec(t.Context()); err == nil { // Some commands fail, as XGROUP CREATE does when it is repeated.
					transactionCount.Add(1)
				}
			}
		})
	}
	waitForWrites = func() {
		t.Helper()
		expected := transactionCount.Load() + 400
		waitUntil(t, func() error {
			if actual := transactionCount.Load(); actual < expected {
				return fmt.Errorf("the writers have run %d transactions, expected %d", actual, expected)
			}
			return nil
		})
	}
	stopWriters = func() { cancel(); writers.Wait() }
	t.Cleanup(stopWriters)
	return waitForWrites, stopWriters
}

// readContents reads all keys through the commands of a client. It omits the keys that expire within a minute, and
// the times that a replayed command takes from, or limits to, the cluster's clock. "stream:long" gets no such command.
func readContents(t *testing.T, contents map[string]string, client *redis.Client) map[string]string {
	t.Helper()
	names := readReply(t, client, "KEYS", "*").Val().([]any)
	readEach := func(buildRead func(index int, name any) []any) (replies []*redis.Cmd) {
		waitUntil(t, func() error {
			pipeline := client.Pipeline()
			replies = nil
			for index, name := range names {
				replies = append(replies, pipeline.Do(t.Context(), buildRead(index, name)...))
			}
			_, _ = pipeline.Exec(t.Context()) // Each command has its own error.
			for _, reply := range replies {
				if err := reply.Err(); err != nil && !errors.Is(err, redis.Nil) {
					return err
				}
			}
			return nil
		})
		return replies
	}
	deadlines := readEach(func(_ int, name any) []any { return []any{"PEXPIRETIME", name} })
	types := readEach(func(_ int, name any) []any { return []any{"TYPE", name} })
	values := readEach(func(index int, name any) []any {
		return map[any][]any{
			"none": {"GET", name}, "string": {"GET", name}, "list": {"LRANGE", name, 0, -1}, "hash": {"HGETALL", name}, "set": {"SMEMBERS", name},
			"zset": {"ZRANGE", name, 0, -1, "WITHSCORES"}, "stream": {"XINFO", "STREAM", name, "FULL", "COUNT", 0},
		}[types[index].Val()]
	})
	for index, name := range names {
		deadline, valueType, value := deadlines[index].Val().(int64), types[index].Val(), values[index].Val()
		if deadline != -1 && deadline < time.Now().Add(time.Minute).UnixMilli() {
			continue
		}
		switch valueType {
		case "set":
			value = slices.Sorted(slices.Values(convertSlice(value.([]any), func(member any) string { return member.(string) })))
		case "stream":
			content := new(streamDecoder).decodeInfo(value)
			testutil.RequireNoError(t, content.NormalizeContent())
			for _, group := range content.Groups {
				for index := range group.Consumers {
					consumer := &group.Consumers[index]
					consumer.SeenTime, consumer.ActiveTime = 0, 0
					for index := 0; index < len(consumer.Pending) && name != "stream:long"; index++ {
						consumer.Pending[index].Time = 0
					}
				}
			}
			value = content
		}
		contents[name.(string)] = fmt.Sprintf("%s %d %+v", valueType, deadline, value)
	}
	return contents
}

func (c *testCluster) requireEqualContents(minKeyCount int, sources ...*testRedis) {
	c.t.Helper()
	expected, actual := map[string]string{}, readContents(c.t, map[string]string{}, c.connectClient())
	for _, source := range sources {
		readContents(c.t, expected, source.Client)
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		if actual[name] != expected[name] {
			index := 0
			for index < min(len(actual[name]), len(expected[name])) && actual[name][index] == expected[name][index] {
				index++
			}
			index = max(index-100, 0)
			c.t.Fatalf("from byte %d, key %q is\n%.400q, expected\n%.400q", index, name, actual[name][index:], expected[name][index:])
		}
	}
	if len(expected) < minKeyCount {
		c.t.Fatalf("the source has %d keys, expected at least %d", len(expected), minKeyCount)
	}
}
