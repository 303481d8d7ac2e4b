package backup

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func importRedis(ctx context.Context, options Options, address string, rejections io.Writer) (ImportCounts, error) {
	source, err := OpenRedisSource(ctx, &redis.Options{Addr: address, Password: redisPassword}, false)
	if err != nil {
		return ImportCounts{}, err
	}
	return Import(ctx, ImportOptions{Options: options, Rejections: rejections}, source)
}

// importWithChange calls change after the first scan of the source, and before the second.
func (c *testCluster) importWithChange(address string, change func()) error {
	var once sync.Once
	_, err := importRedis(c.t.Context(), c.interceptResponses("/data/write", func(*http.Response) { once.Do(change) }), address, io.Discard)
	return err
}

// callbackWriter calls itself for each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestRedisImportDetectsAnotherProcess(t *testing.T) {
	runInParallel(t)
	directory, shared := prepareRedis(t), startCluster(t, 1)
	shared.sourcePassword = redisPassword
	for _, fault := range []string{"failover", "restart"} {
		shared.runSubtest(fault, func(t *testing.T, c *testCluster) {
			primary := startRedis(t, directory)
			expected := storeStrings(t, primary.Client, "{process}"+fault, 2*redisScanCount)
			replica := startReplica(t, directory, primary)
			var proxy redisProxy
			proxy.onSecondScan = func() {
				if fault == "failover" {
					replica.runCommand("REPLICAOF", "NO", "ONE")
					proxy.backend.Store(replica)
					return
				}
				primary.runCommand("SAVE")
				primary.killProcess()
				primary.startProcess()
			}
			address := proxy.startProxy(t, primary)
			_, err := importRedis(t.Context(), c.getOptions(0), address, io.Discard)
			testutil.RequireError(t, err, "no key was imported: source "+address+": its run_id changed")
			c.runExecutable(0, "import", "--from-redis", address)
			requireEqualLines(t, c.exportLines("{process}"+fault), expected)
		})
	}
}

func TestRedisImportDetectsChanges(t *testing.T) {
	runInParallel(t)
	directory, shared := prepareRedis(t), startCluster(t, 1)
	shared.sourcePassword = redisPassword
	for _, test := range []struct {
		change   []any
		expected string
	}{
		{[]any{"SET", "live1", "new"}, `key "live1" was changed or deleted`},
		{[]any{"DEL", "live2"}, `key "live2" was changed or deleted`},
		{[]any{"PERSIST", "live2"}, `key "live2" was changed or deleted`},
		{[]any{"PEXPIREAT", "live2", int64(4e12) + 3}, `key "live2" was changed or deleted`},
		{[]any{"SWAPDB", 0, 1}, "database 1: it has keys=10"},
		{[]any{"INCR", "added"}, "1 keys were added"},
		{[]any{"ARSET", "cart", 0, "seat"}, `key "cart": its type is array`},
	} {
		shared.runSubtest(fmt.Sprint(test.change[0], " during a run"), func(t *testing.T, c *testCluster) {
			server := startRedis(t, directory)
			storeStrings(t, server.Client, "live", 10)
			testutil.RequireError(t, c.importWithChange(server.Options().Addr, func() { server.runCommand(test.change...) }), test.expected)
			server.runCommand("FLUSHALL")
			c.runExecutable(0, "import", "--from-redis", server.Options().Addr, "--stale-keys", "delete")
			requireEqualLines(t, c.exportLines("live"), nil)
		})
	}

	shared.runSubtest("an expiry is no change", func(t *testing.T, c *testCluster) {
		server := startRedis(t, directory)
		server.runCommand("SET", "expiring", "value", "PX", 1500)
		testutil.RequireNoError(t, c.importWithChange(server.Options().Addr, func() { server.waitForReply("none", "TYPE", "expiring") }))
	})

	for _, policy := range []string{"delete", "keep"} {
		shared.runSubtest("between runs, with the policy "+policy, func(t *testing.T, c *testCluster) {
			server, client := startRedis(t, directory), c.connectClient()
			changed, deleted, added := policy+":changed", policy+":deleted", policy+":added"
			c.runCommands([]any{"SET", "unrelated", "own"})
			server.runCommand("MSET", changed, "old", deleted, "old")
			c.interruptTransfer(func() bool { return client.Exists(t.Context(), changed, deleted).Val() == 2 }, func(ctx context.Context, options Options) error {
				_, err := importRedis(ctx, options, server.Options().Addr, io.Discard)
				return err
			})
			expected := "[new old new own]"
			if policy == "delete" { // This run also follows a failover to another address.
				server, expected = startReplica(t, directory, server), "[new <nil> new own]"
				server.runCommand("REPLICAOF", "NO", "ONE")
			}
			server.runCommand("MSET", changed, "new", added, "new")
			server.runCommand("DEL", deleted)
			arguments, output := []string{"import", "--from-redis", server.Options().Addr}, ""
			for range 2 {
				output = c.runExecutable(1, arguments...)
				requireContains(t, output, fmt.Sprintf("key %q: it is stale", deleted), "--stale-keys delete")
			}
			if policy == "delete" {
				arguments = append(arguments, "--continues", findContinuedID(t, output))
			}
			c.runExecutable(0, append(arguments, "--stale-keys", policy)...)
			c.expectReply(expected, "MGET", changed, deleted, added, "unrelated")
		})
	}
}

func TestRedisImportChecksTheServer(t *testing.T) {
	runInParallel(t)
	directory, shared := prepareRedis(t), startCluster(t, 1)
	shared.sourcePassword = redisPassword

	shared.runSubtest("replicas", func(t *testing.T, c *testCluster) {
		primary := startRedis(t, directory)
		expected := storeStrings(t, primary.Client, "replicated", 100)
		replica := startReplica(t, directory, primary)
		chained := startReplica(t, directory, replica)
		c.runExecutable(0, "import", "--from-redis", replica.Options().Addr)
		requireEqualLines(t, c.exportLines("replicated"), expected)

		primary.killProcess()
		replica.waitForReply("master_link_status:down", "INFO")
		requireContains(t, c.runExecutable(1, "import", "--from-redis", replica.Options().Addr), "link to its primary "+primary.Options().Addr+" is down")

		chained.waitForReply("slave_repl_offset:"+replica.InfoMap(t.Context()).Item("Replication", "slave_repl_offset"), "INFO")
		source, err := OpenRedisSource(t.Context(), &redis.Options{Addr: chained.Options().Addr, Password: redisPassword}, false)
		testutil.RequireNoError(t, err)
		source.(*redisSource).primaryTimeout = retryDelay
		_, err = Import(t.Context(), ImportOptions{Options: c.getOptions(0)}, source)
		testutil.RequireError(t, err, "has received nothing from its primary")
	})

	shared.runSubtest("a replica that hears nothing after the first scan", func(t *testing.T, c *testCluster) {
		primary := startRedis(t, directory, "--repl-ping-replica-period", "3600")
		replica := startReplica(t, directory, primary)
		source, err := OpenRedisSource(t.Context(), &redis.Options{Addr: replica.Options().Addr, Password: redisPassword}, false)
		testutil.RequireNoError(t, err)
		primary.runCommand("SET", "silent", "last message")
		replica.waitForReply("last message", "GET", "silent")
		source.(*redisSource).primaryTimeout = retryDelay
		_, err = Import(t.Context(), ImportOptions{Options: c.getOptions(0)}, source)
		testutil.RequireError(t, err, "the imported keys may differ")
		testutil.RequireError(t, err, "has received nothing from its primary")
	})

	shared.runSubtest("a password without TLS beyond loopback", func(t *testing.T, c *testCluster) {
		address := fmt.Sprint("0.0.0.0:", startRedis(t, directory).port) // Linux delivers it to the server on loopback.
		requireContains(t, c.runExecutable(1, "import", "--from-redis", address), "refusing to send the Redis password without TLS")
		c.runExecutable(0, "import", "--from-redis", address, "--insecure")
	})

	shared.runSubtest("a wrong clock", func(t *testing.T, c *testCluster) {
		server := startRedis(t, directory)
		leadingDigit := fmt.Sprint(time.Now().Unix())[:1]
		address := (&redisProxy{oldText: "server_time_usec:" + leadingDigit, newText: "server_time_usec:0"}).startProxy(t, server)
		server.runCommand("SET", "clock", "value")
		c.runExecutable(0, "import", "--from-redis", address)
		server.runCommand("EXPIRE", "clock", 3600)
		requireContains(t, c.runExecutable(1, "import", "--from-redis", address), "its clock differs from the cluster's")
	})

	shared.runSubtest("a version without PEXPIRETIME", func(t *testing.T, c *testCluster) {
		const deadline = int64(4e12)
		server := startRedis(t, directory, "--rename-command", "PEXPIRETIME", "")
		majorVersion := server.InfoMap(t.Context()).Item("Server", "redis_version")[:1]
		server.runCommand("SET", "relative", "value", "PXAT", deadline)
		c.runExecutable(0, "import", "--from-redis", (&redisProxy{oldText: "redis_version:" + majorVersion, newText: "redis_version:6"}).startProxy(t, server))
		if actual, err := readReply(t, c.connectClient(), "PEXPIRETIME", "relative").Int64(); err != nil || actual < deadline || actual > deadline+maxDeadlineError.Milliseconds() {
			t.Fatalf("PEXPIRETIME replied %d, %v; expected %d or slightly more", actual, err, deadline)
		}
	})

	shared.runSubtest("a Onetrip node", func(t *testing.T, c *testCluster) {
		c.sourcePassword = ""
		requireContains(t, c.runExecutable(1, "import", "--from-redis", c.GetFile().Nodes[0].ClientAddress), "use 'onetrip export'")
	})
}

func TestRedisClusterImportDetectsChanges(t *testing.T) {
	runInParallel(t)
	directory, c := prepareRedis(t), startCluster(t, 1)
	c.sourcePassword = redisPassword
	servers, client := startRedisCluster(t, directory, 1)
	owner, seed, spare := servers[0], servers[1], servers[2]
	address, slot := seed.Options().Addr, slotmap.GetSlot([]byte("{b}")) // in the first half

	storeStrings(t, client, "{b}", 2)
	spare.runCommand("CLUSTER", "SETSLOT", slot, "IMPORTING", owner.getNodeID())
	owner.runCommand("CLUSTER", "SETSLOT", slot, "MIGRATING", spare.getNodeID())
	migrateKey := func(name string) {
		owner.runCommand("MIGRATE", "127.0.0.1", spare.port, name, 0, waitTimeout.Milliseconds(), "AUTH", redisPassword)
	}
	assignSlot := func(slot uint16, destination *testRedis) {
		for _, server := range append([]*testRedis{destination}, servers...) {
			server.runCommand("CLUSTER", "SETSLOT", slot, "NODE", destination.getNodeID())
		}
	}
	migrateKey("{b}0")
	requireContains(t, c.runExecutable(1, "import", "--from-redis", address), "a slot of the Redis cluster is migrating")
	migrateKey("{b}1")
	assignSlot(slot, spare)
	expected := storeStrings(t, spare.Client, "{b}", 2) // MIGRATE sends a relative TTL, so it delayed the deadline by its own duration.

	// The rejection of the array is listed during the first scan.
	testutil.RequireNoError(t, client.Do(t.Context(), "ARSET", "cart", 0, "seat").Err())
	_, err := importRedis(t.Context(), c.getOptions(0), address, callbackWriter(func() { assignSlot(slot+1, spare) }))
	testutil.RequireError(t, err, "slots of the Redis cluster moved")
	testutil.RequireNoError(t, client.Del(t.Context(), "cart").Err())

	// A failover between the scans that loses no key is no change.
	replica := startRedis(t, directory, "--cluster-enabled", "yes")
	for _, server := range servers {
		replica.runCommand("CLUSTER", "MEET", "127.0.0.1", server.port, server.port+1)
	}
	replica.waitForReply("OK", "CLUSTER", "REPLICATE", spare.getNodeID())
	replica.waitForReply("master_link_status:up", "INFO")
	testutil.RequireNoError(t, c.importWithChange(address, func() {
		spare.killProcess()
		replica.runCommand("CLUSTER", "FAILOVER", "TAKEOVER")
		for _, server := range []*testRedis{owner, seed} {
			server.waitForReply(fmt.Sprintf("[%d %d [127.0.0.1 %d ", slot, slot+1, replica.port), "CLUSTER", "SLOTS")
		}
	}))
	requireEqualLines(t, c.exportLines(""), expected)

	// Only Valkey 9 has several databases in a cluster, so a proxy reports the keys of one primary as in database 1.
	_, proxyPort, err := net.SplitHostPort((&redisProxy{oldText: "db0:keys", newText: "db1:keys"}).startProxy(t, owner))
	testutil.RequireNoError(t, err)
	owner.runCommand("SET", "", "in slot 0")
	owner.runCommand("CONFIG", "SET", "cluster-announce-port", proxyPort)
	seed.waitForReply("127.0.0.1 "+proxyPort, "CLUSTER", "SLOTS")
	requireContains(t, c.runExecutable(1, "import", "--from-redis", address), "database 1: it has keys=1", proxyPort)
}
