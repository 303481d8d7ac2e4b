package backup

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var largeBacklog = []string{"--repl-backlog-size", "64mb"}

func requireNoCopy(t *testing.T, output string) {
	t.Helper()
	if requireContains(t, output, "resuming the import"); strings.Contains(output, "\nread ") {
		t.Fatalf("the import has copied the source again:%s", output)
	}
}

// requireWholeTransactions checks that the transfers between accounts, which span slots and partitions, sum to zero.
func (c *testCluster) requireWholeTransactions() {
	c.t.Helper()
	arguments := []any{"MGET"}
	for tag := range writtenTagCount {
		arguments = append(arguments, fmt.Sprintf("{%d}account", tag))
	}
	client := c.connectClient()
	for range 20 {
		balances, sum := readReply(c.t, client, arguments...).Val().([]any), 0
		for _, text := range balances {
			var balance int
			_, _ = fmt.Sscan(fmt.Sprint(text), &balance) // An absent account has 0.
			sum += balance
		}
		if sum != 0 {
			c.t.Fatalf("the accounts %v sum to %d, expected 0", balances, sum)
		}
	}
}

// storeAllEncodings stores each type in each encoding of a snapshot, with each width of integer and of length.
func storeAllEncodings(source *testRedis) {
	words := []any{0, 127, 128, -1, 4095, -4096, 4096, -32768, 32768, -8388608, 8388608, math.MinInt32, math.MaxInt32 + 1, math.MinInt64, "007", "", "\xff\x00"}
	for _, size := range []int{63, 64, 125, 126, 4095, 4096, 16377, 16378, 16379, 70000} {
		words = append(words, strings.Repeat("ab", size)[:size])
	}
	source.runCommand("CONFIG", "SET", "hash-max-listpack-value", 100000, "zset-max-listpack-value", 100000, "set-max-listpack-value", 100000)
	for index, word := range words {
		source.runCommand("SET", fmt.Sprint("string:", index), word)
		source.runCommand("RPUSH", "list", word)
		source.runCommand("HSET", "hash:packed", word, word, "last", index)
		source.runCommand("SADD", "set:packed", word, "last")
		source.runCommand("ZADD", "zset:packed", float64(index)/3, word, "-inf", "first")
		source.runCommand("XADD", "stream", "*", fmt.Sprint("field", index/2%2), word)
		if number, isNumber := word.(int); isNumber {
			source.runCommand("SADD", fmt.Sprint("set:integers:", index), number, 1)
		}
	}
	for index := range 600 {
		source.runCommand("EVAL", `redis.call('HSET', 'hash', ARGV[1], 1) redis.call('SADD', 'set', 'm' .. ARGV[1]) redis.call('ZADD', 'zset', ARGV[1] / 7, ARGV[1])
			return redis.call('XADD', 'stream:long', ARGV[1] + 1 .. '-' .. 600 - ARGV[1], 'field', ARGV[1])`, 0, index)
	}
	source.runCommand("XDEL", "stream:long", "3-598")
	source.runCommand("XGROUP", "CREATE", "stream:long", "group", 0)
	source.runCommand("XREADGROUP", "GROUP", "group", "worker", "COUNT", 5, "STREAMS", "stream:long", ">")
	source.runCommand("XNACK", "stream:long", "group", "FAIL", "IDS", 1, "2-599")
	source.runCommand("HSET", "hash:persisted", 1, 1)
	for _, name := range []string{"hash", "hash:persisted"} {
		source.runCommand("HEXPIRE", name, 3600, "FIELDS", 1, 1)
		source.runCommand("HPERSIST", name, "FIELDS", 1, 1)
	}
}

func TestFollowingSurvivesKillsOfCommandAndNode(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	source, c := startRedis(t, prepareRedis(t), largeBacklog...), startCluster(t, 2)
	storeStrings(t, source.Client, "initial", 200)
	storeAllEncodings(source)
	waitForWrites, stopWriters := startWriters(t, source.Client)
	waitForWrites()
	process := c.startFollowing(source.Options().Addr).waitUntilFollowing()
	for range 2 {
		waitForWrites()
		process.killProcess()
		c.requireWholeTransactions()
		process = c.startFollowing(source.Options().Addr).waitUntilFollowing()
		requireNoCopy(t, process.readOutput())
	}
	c.ApplyFault("kill", "site0/0")
	waitForWrites()
	source.runCommand("CLIENT", "KILL", "TYPE", "replica")
	c.requireWholeTransactions()
	waitForWrites()
	stopWriters()
	requireNoCopy(t, process.runCutover())
	c.requireEqualContents(400, source)
}

func TestFollowingRedisClusterThroughFailoverAndResharding(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	servers, client := startRedisCluster(t, prepareRedis(t), 1)
	for _, server := range servers {
		server.runCommand("CONFIG", "SET", "repl-backlog-size", "64mb")
	}
	servers[2].runCommand("CLUSTER", "REPLICATE", servers[1].getNodeID())
	c := startCluster(t, 1)
	servers[2].waitForReply("master_link_status:up", "INFO")
	storeStrings(t, client, "initial", 200)
	waitForWrites, stopWriters := startWriters(t, client)
	process := c.startFollowing(servers[0].Options().Addr).waitUntilFollowing()
	waitForWrites()
	process.killProcess()
	process = c.startFollowing(servers[0].Options().Addr).waitUntilFollowing()
	requireNoCopy(t, process.readOutput())

	servers[2].runCommand("CLUSTER", "FAILOVER")
	process.waitForOutput("the import reconnects")
	waitForWrites()
	stopWriters()
	client.Set(t.Context(), "{b}moved", "before", 0) // Its slot is 3300, at the first server.
	c.expectReply("before", "GET", "{b}moved")
	c.requireEqualContents(300, servers[0], servers[2])

	servers[2].runCommand("CLUSTER", "SETSLOT", 3300, "IMPORTING", servers[0].getNodeID())
	servers[0].runCommand("CLUSTER", "SETSLOT", 3300, "MIGRATING", servers[2].getNodeID())
	servers[0].runCommand("MIGRATE", "127.0.0.1", servers[2].port, "{b}moved", 0, 5000, "AUTH", redisPassword)
	servers[2].runCommand("CLUSTER", "SETSLOT", 3300, "NODE", servers[2].getNodeID())
	servers[0].runCommand("CLUSTER", "SETSLOT", 3300, "NODE", servers[2].getNodeID())
	servers[2].runCommand("APPEND", "{b}moved", " and after")
	process.runCutover()
	c.expectReply("before and after", "GET", "{b}moved")
	c.requireEqualContents(300, servers[0], servers[2])
}

func TestOnlySourceEndsKeyWhileFollowing(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	source, c := startRedis(t, prepareRedis(t), "--repl-diskless-sync", "no"), startCluster(t, 2)
	client := c.connectClient()
	source.runCommand("DEBUG", "SET-ACTIVE-EXPIRE", 0)
	source.runCommand("SET", "{a}copied", "sold", "PX", 1)
	process := c.startFollowing(source.Options().Addr).waitUntilFollowing()

	const lifetime = 2 * time.Second
	source.runCommand("SET", "{b}seat", "sold", "PX", lifetime.Milliseconds())
	source.runCommand("SADD", "{c}cart", "seat")
	source.runCommand("PEXPIRE", "{c}cart", lifetime.Milliseconds())
	source.runCommand("SET", "draft", "sold", "PX", lifetime.Milliseconds())
	source.runCommand("RENAME", "draft", "{d}renamed")
	source.runCommand("WAIT", 1, lifetime.Milliseconds()/2)
	process.sendSignal(syscall.SIGSTOP)
	source.runCommand("PERSIST", "{b}seat")
	source.runCommand("EXPIRE", "{c}cart", 3600)
	source.runCommand("PERSIST", "{d}renamed")
	source.runCommand("SET", "{e}late", "sold", "PX", lifetime.Milliseconds()/2)
	source.runCommand("PERSIST", "{e}late")
	source.runCommand("SET", "{f}abandoned", "held", "PX", lifetime.Milliseconds()/2)
	time.Sleep(lifetime + time.Second/2)
	// Neither a read, nor a transaction across partitions, nor the sweep has removed a key.
	readReply(t, client, "EXISTS", "{b}seat", "{c}cart", "{d}renamed")
	_, _ = client.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error { // The final contents show its effect.
		pipeline.Get(t.Context(), "{a}copied")
		pipeline.SetNX(t.Context(), "{a}copied", "client", 0)
		pipeline.Get(t.Context(), "{b}seat")
		return nil
	})
	process.sendSignal(syscall.SIGCONT)
	c.expectReply("[sold sold held]", "MGET", "{a}copied", "{e}late", "{f}abandoned")

	process.runCutover()
	c.expectReply("4", "DBSIZE") // The sweep has removed two keys.
	c.requireEqualContents(4, source)
}

func TestFollowingCopiesAgainAfterBacklogOverflow(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	source, c := startRedis(t, prepareRedis(t), "--repl-backlog-size", "16kb"), startCluster(t, 1)
	c.sourcePassword = redisPassword
	c.runCommands([]any{"SET", "foreign", "kept"})
	source.runCommand("MSET", "stock", 99, "seat", "sold")
	source.runCommand("HSET", "changed-type", "field", "value")
	process := c.startFollowing(source.Options().Addr).waitUntilFollowing()
	source.runCommand("SET", "hold", "held", "PX", 300)
	source.runCommand("SET", "followed", "sold")
	c.expectReply("sold", "GET", "followed")
	process.killProcess()

	source.runCommand("DEL", "seat", "followed", "hold")
	source.runCommand("INCR", "stock")
	source.runCommand("SET", "changed-type", "string")
	for index := range 100 {
		source.runCommand("SET", "filler", strings.Repeat("x", 10_000+index))
	}
	process = c.startFollowing(source.Options().Addr).waitUntilFollowing()
	requireContains(t, process.readOutput(), "copies the source again")
	source.runCommand("APPEND", "hold", "new")
	process.runCutover()
	c.expectReply("kept", "GET", "foreign")

	// A restart by a supervisor must not undo the writes after the cutover.
	requireContains(t, c.startFollowing(source.Options().Addr).waitForExit(1), `key "stock": the cluster has it too`, "--overwrite")
	requireContains(t, c.startFollowing(source.Options().Addr, "--overwrite=true").waitForExit(1), `key "foreign"`, "--stale-keys keep")
	c.runCommands([]any{"DEL", "foreign"})
	c.requireEqualContents(4, source)
}

func TestCopyOfFollowingImportKeepsWritesOfClients(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	source, c := startRedis(t, prepareRedis(t)), startCluster(t, 1)
	address := "redis://" + source.Options().Addr
	source.runCommand("MSET", "{s}stock", 100, "copied", 1)
	source.runCommand("COPY", "{s}stock", "second", "DB", 1)
	c.runCommands([]any{"SET", "{s}stock", 97}, []any{"SET", "{s}hold", "held", "EX", 3600}, []any{"ONEXPIRE", "{s}hold", "{s}stock", 3})
	requireContains(t, c.startFollowing(address+"/0", "--overwrite=true", "--stale-keys=keep").waitForExit(1), `key "{s}hold": it has a pending refund`)
	c.runCommands([]any{"DEL", "{s}stock", "{s}hold"})

	process := c.startFollowing(address + "/0").waitUntilFollowing()
	c.runCommands([]any{"SET", "client", "written"})
	source.runCommand("FLUSHDB")
	requireContains(t, process.waitForExit(1), "1 keys of the cluster", `key "client"`, "--stale-keys keep")
	c.startFollowing(address+"/0", "--stale-keys=keep").waitUntilFollowing().killProcess()
	c.expectReply("[written <nil>]", "MGET", "client", "copied")

	requireContains(t, c.startFollowing(address+"/1").waitForExit(1), "unfinished import that follows")
	c.startFollowing(address+"/1", "--overwrite=true").waitUntilFollowing().runCutover()
	c.expectReply("[written 100]", "MGET", "client", "second")
}

func TestFollowingNeverSkipsWhatOnetripLacks(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	certificates := prepareRedis(t)
	source, c := startRedis(t, certificates), startCluster(t, 1)
	address := source.Options().Addr
	requireContains(t, c.startFollowing(startRedis(t, certificates, "--rename-command", "PSYNC", "OTHER").Options().Addr).waitForExit(1), "it forbids replication", "PSYNC")

	source.runCommand("HSET", "seats", "12", "held")
	source.runCommand("HEXPIRE", "seats", 3600, "FIELDS", 1, "12")
	source.runCommand("COPY", "seats", "elsewhere", "DB", 3)
	source.runCommand("SET", "large", make([]byte, rowformat.MaxValueBytes+1))
	requireContains(t, c.startFollowing(address).waitForExit(1), `key "seats": a field`, `key "elsewhere"`, `key "large": the value has`, "no key was copied")

	source.runCommand("FLUSHALL")
	process := c.startFollowing(address).waitUntilFollowing()
	source.runCommand("PFADD", "visitors", "ann")
	requireContains(t, process.waitForExit(1), `"PFADD visitors": Onetrip lacks this command`, "expiry and refunds stay suspended")
	c.sourcePassword = redisPassword
	requireContains(t, c.runExecutable(1, "import", "--from-redis", address, "--overwrite"), "unfinished import that follows", "--stop-following")

	process = c.startFollowing(address).waitUntilFollowing()
	source.runCommand("SET", "large", make([]byte, rowformat.MaxValueBytes))
	source.runCommand("EVAL", "redis.call('SET', 'half', 'written') redis.call('APPEND', 'large', 'x') return 1", 0)
	requireContains(t, process.waitForExit(1), `a transaction of 2 commands that starts with "SET half"`, "exceeds")
	c.expectReply("1", "EXISTS", "half", "visitors")
	requireContains(t, c.runExecutable(1, "import", "--stop-following"), "deadlines now take effect", "any key may be missing")
	requireContains(t, c.runExecutable(1, "import", "--stop-following"), "no unfinished")
}

func TestFollowingReplicaThatLagsOrIsPromoted(t *testing.T) {
	testutil.SkipIfShort(t)
	runInParallel(t)
	certificates := prepareRedis(t)
	primary, c := startRedis(t, certificates), startCluster(t, 1)
	replica := startReplica(t, certificates, primary)
	primary.runCommand("SET", "stock", 100)
	process := c.startFollowing(replica.Options().Addr).waitUntilFollowing()
	replica.runCommand("CLIENT", "PAUSE", 2000, "WRITE") // The cutover must wait for a replica that lags.
	primary.runCommand("DECR", "stock")
	process.runCutover()
	c.requireEqualContents(1, primary)

	primary.runCommand("INCR", "stock")
	process = c.startFollowing(primary.Options().Addr, "--overwrite=true").waitUntilFollowing()
	replica.waitForReply("100", "GET", "stock")
	replica.runCommand("REPLICAOF", "NO", "ONE")
	primary.runCommand("SET", "seat", "sold")
	primary.runCommand("WAIT", 1, 0)
	process.killProcess()
	replica.runCommand("SET", "other", strings.Repeat("x", 1000))

	requireContains(t, c.startFollowing(replica.Options().Addr).waitForExit(1), "unfinished import that follows", "--overwrite")
	process = c.startFollowing(replica.Options().Addr, "--overwrite=true").waitUntilFollowing()
	c.requireEqualContents(2, replica)
	later := c.startFollowing(replica.Options().Addr).waitUntilFollowing()
	replica.runCommand("INCR", "stock")
	requireContains(t, process.waitForExit(1), "has started meanwhile")
	c.expectReply("101", "GET", "stock")
	replica.runCommand("FLUSHALL")
	replica.runCommand("SET", "after", "flush")
	requireContains(t, later.runCutover(), "FLUSHALL")
	c.requireEqualContents(1, replica)
}

func TestLiveMigrationRunbook(t *testing.T) {
	runInParallel(t)
	source, c := startRedis(t, prepareRedis(t)), startCluster(t, 1)
	manual, err := os.ReadFile("../../docs/import-export.md")
	testutil.RequireNoError(t, err)
	runbook := regexp.MustCompile("(?s)## Live migration from Redis.*?```sh\n(.*?)```").FindSubmatch(manual)
	const functions = `
redis-cli -u "redis://$REDIS" -r -1 -i 0.002 INCR sold > /dev/null &
writer_pid=$!
trap 'kill $(jobs -p) 2> /dev/null' EXIT
stop_writers() { kill "$writer_pid"; wait "$writer_pid"; }
start_writers() { echo "the writers have moved"; }
`
	shell := exec.CommandContext(t.Context(), "bash", "-c", functions+string(runbook[1]))
	shell.Dir, shell.Env = t.TempDir(), append(shell.Environ(), "REDISCLI_AUTH="+redisPassword, "REDIS="+source.Options().Addr,
		"ADMIN="+c.getOptions(0).Client.Address, "PATH="+filepath.Dir(c.executable)+":"+os.Getenv("PATH"))
	output, err := shell.CombinedOutput()
	if requireContains(t, string(output), "the writers have moved"); err != nil {
		t.Fatalf("the runbook ended with %v:\n%s", err, output)
	}
	c.requireEqualContents(1, source)
}
